# A query that shuffles was refused because two other nodes could not reach each other

State: mended
Class: faults
Found by: the readers of version 0.2

**How it showed.** `WI002` on a node that reached everyone.

**Cause.** The roll call saw only the coordinator's links.

**Fix.** After a failed attempt each node pings the others, and one end of every cut link is left out
(`dataflow/src/roll.rs`).

**Test.** `bugs/mended/query_refused_for_one_cut_link.py`.

**Cost.** The answer comes only after the first attempt has timed out, in about 12 s.
