# Links that keep breaking nest a gather without bound

State: mended
Class: crash
Found by: not recorded

**How it showed.** In the simulation, a coordinator's links to a group were cut for 12 s in every 13, under a long
`unreachable_timeout`. Its gather took 32 KB more stack at each break. A node's 16 MB would last for some 500 breaks;
the overflow itself was not run. No released version has it.

**Cause.** The attempts that follow a silence run inside the race with that node. Once
[such nodes were asked again](silent_holder_is_never_asked_again.md), their number no longer bounded the races.

**Fix.** A race inside 16 others does not insist. It fails, and the one around it tries again (`NESTED_RACES_MAX` in
`cluster/src/gather/cover.rs`).

**Test.** `simulation::stranded::links_that_keep_breaking_do_not_use_up_the_stack`.

**Cost.** At that depth a request is given up when its node falls silent and no other answers, so its work is repeated.
