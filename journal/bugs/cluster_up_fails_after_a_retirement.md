# `whatif cluster up` never started its cluster again once a node had been retired

State: mended
Class: refused

Found by: a tester of the operator's commands

**How it showed.** `up` with four nodes, `retire`, `down`, `up`: it said that a node had ended with status 0, and killed the others.

**Cause.** A retired node exits at once on its old folder, and `up` took any exit for a failure.

**Fix.** It waits for no node whose folder says that it has retired, and counts and names only the others (`whatif/src/clustering/local.rs`).

**Test.** `bugs/mended/cluster_up_fails_after_a_retirement.py`.

**Cost.** None.
