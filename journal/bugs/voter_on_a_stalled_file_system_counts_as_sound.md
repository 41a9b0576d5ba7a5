# A voter whose own file system stalls counts as sound

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** With `voter` on a frozen file system of its own, health said that two losses would be survived, each write took 10 s, and two losses stopped reads.

**Cause.** A voter counts as working if its etcd knows a leader, which takes no write. The watchdog probes only `store`.

**Fix.** A voter whose log has not reached in 5 s an index that another has told of counts as out of touch (`Known::check_pace`). That is judged as calls come in, so no disk holds it up. Health stops counting it, and a spare node takes its seat.

**Test.** `no_write_waits_for_a_node_that_is_up_and_cannot_vote` in `simulation/voting.rs`.

**Cost.** None.
