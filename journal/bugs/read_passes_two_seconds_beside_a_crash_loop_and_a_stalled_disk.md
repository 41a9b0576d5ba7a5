# Among 26 nodes, a read took 2.03 s beside a node that keeps crashing and one whose writes stall

State: open
Class: faults
Found by: the simulation, at seed 95, once the format was raised to 5

**How it showed.** The bound is 2 s with two nodes in trouble. The seed runs to its end and keeps every other promise, since the wait is judged last.

**Cause.** Not isolated. The seed passed in format 4, and nothing that the simulation runs has changed but the format's number. That is in every record, and so in the hashes that name files and place them. So it probably draws another case, and
0.6 has the same fault. The old number was not put back to prove that.

**Fix.** None yet.

**Test.** The two tests of `SLOW_READ` in `cluster/src/simulation/assortment.rs`, which are expected to fail.
