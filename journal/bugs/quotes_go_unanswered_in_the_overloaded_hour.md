# At four times the capacity of 26 nodes, some quotes get no reply within a minute

State: open
Class: faults
Found by: `bugs/checks/overloaded_hour.py`, seed 7201

**How it showed.** One run of 120 s, on 8aef51dd. The nodes had nine cores and the clients three, on a machine that other work kept at a load of 60 to 130. They were sent 2.37 times the hour's traffic, and a zone was killed after 54 s.

| Of 82,943 requests | |
|---|--:|
| Answered | 56,171 |
| Refused with `53000` | 25,888 |
| Without a reply for a minute, all of them quotes | 884 |

The rest of the check held. All eight batches were committed, though after up to 114 s. No everyday scenario was missed, 200 quotes equalled DuckDB's, no node passed 961 of its 1,024 MiB, and the nodes were whole and idle when the driver ended.

**Cause.** Not known. The one process that sends quotes fell behind by more than a minute, and clients changed their node 75,550 times. So the fault may be the sender's or the busy machine's.

**Fix.** None was tried. The check has yet to run on an idle machine.

**Test.** That check.

**Cost.** None.
