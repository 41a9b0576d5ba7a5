# A node that restarts during a slow commit can take a snapshot without it, just after it was acknowledged

State: mended
Class: wrong
Found by: the simulation `no_node_answers_the_old_way_whatever_its_delegates_do`, at seeds 79 and 461

**How it showed.** At the instant of an acknowledgement, one of 26 nodes would have given all names from its cache, without the change. It takes two placement groups, and lasts
until that node's next heartbeat. A statement that names the changed table was not affected. It was not shown on real nodes.

**Cause.** A bystander is spared the second notice, since it remembers that it stood by. A new process at its address did not know that.

**Fix.** A process that gets a lease after having none counts as a bystander of every proposal that it then finds.

**Test.** `a_bystander_that_restarts_during_a_commit…` in `simulation/delegates.rs`.

**Cost.** None.
