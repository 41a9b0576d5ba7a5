# A node on a disk from the cluster's early days brings back the old catalog beside the living one

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** The first node of six was restored from when it was alone. It answered without the later loads, and took writes.

**Cause.** A single voter is a quorum, and resumed in its first round, before any call could arrive.

**Fix.** No voter resumes in its node's first six seconds. One that was cut off for longer stops when it hears of a mark that its history
lacks (`voters/history.rs`), or of a later membership with a leader and without it.

**Test.** `bugs/mended/clusters/first_node_resumes_alone_from_an_old_disk.py`, and the tests of `voters/witness.rs`.

**Cost.** After all nodes have stopped, the cluster serves about 5 s later.
