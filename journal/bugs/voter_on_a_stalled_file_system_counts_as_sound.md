# A voter whose own file system stalls counts as sound

State: open
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** With `voter` on a frozen file system of its own, health said that two losses would be survived, each write took 10 s, and two losses stopped reads.

**Cause.** A voter counts as working if its etcd knows a leader, which takes no write. The watchdog probes only `store`.

**Fix.** None yet. A voter whose log does not keep up should lose its seat. Killing the node ends it.

**Test.** `bugs/open/faults/voter_on_a_stalled_file_system_counts_as_sound.py` is expected to fail.

**Cost.** None.
