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

A second run, on cd0d531d and an idle machine, had 33,345 answers and 41,079 refusals. No quote timed out, but four `itemised.retain_those_at_risk` did. Batches again took up to 114 s.

A third, on cd0d531d at a load of 100 to 390, was watched with `pg_stat_activity` and `EXPLAIN ANALYZE`. It failed, and was stopped after eight minutes: 706 quotes, over 3,300 `invoices.every_bill` and four batches had timed out, and 1,402 requests had found the catalog unreachable.

**Cause.** There are two.

- *The four scenarios.* Their shape wants a baseline in slices. After each refresh the first to ask waited for that to be made, without a bound and outside every line. Idle, it takes 0.9 s beside the scenario's own 0.04 s,
  only to prove too large to keep. In the third run the 0.04 s became up to 7 s. The long wait itself was not caught.
- *The quotes* seem to be the sender's. In 55 samples of the third run no node had a quote or an `every_bill` older than 13 s, while those that timed out had changed their node 47 times each.
  The sender gives a node 0.6 s to answer a probe, by the clock of its own crowded event loop. Six minutes after the hour's end it still took a whole core, and the nodes had one statement.

**Fix.** A scenario waits for baselines at most ten times its `queue_timeout`, and for slices not at all while a line is too long. It then does without, and they are made in the background. The sender is unchanged.

**The check still fails on a busy machine.** A fourth run, with that fix and at a load of 110 to 190, sent 2.82 times the traffic. It had 70,687 answers and 26,302 refusals. No `retain_those_at_risk` waited over 27 s, and no analyst over 38 s.
But 1,518 `every_bill` and three quotes timed out, each after changing its node at least 18 times.

**It also fails on sixteen cores of its own.** A fifth run, on 52307c00, sent 3.36 times the traffic. It had 87,627 answers, 25,478 refusals with `53000` and 1,753 with `WI002`.
All batches were committed, after up to 118 s. No node passed 933 MiB, and all were whole and idle when the driver ended.
But 2,219 `every_bill` and 612 quotes timed out, and the sender changed nodes 230,511 times. Whether only the sender is at fault is not proved.

**Since.** All five runs are from before [the gate](../booked-work.md) and circuits, and the check has not been run again. Baselines in slices are gone, and quotes are no longer refused.

**Test.** `evaluator::a_short_baseline_is_waited_for_only_so_long`, and that check. No quicker script shows it: it takes 26 nodes, and a minute's wait under overload.

**Cost.** A scenario that does without reads more terms.
