# One node showed a write, and after that another answered without it

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** A node missed the notice of a `REFRESH` whose writer then died.

**Cause.** A change was enacted before the other nodes were told, and they trusted their leases.

**Fix.** Every node is warned before a proposal is enacted, or its lease is waited out (`catalog/notice.rs`). A warned
node asks the catalog before it answers for those names. A transaction block, or a statement with a view or a scenario
in it, asks if any name is changing. While a dead node's lease is waited out the proposal is suspended, so that no read
waits with it.

**Test.** `simulation::leases::what_one_node_has_shown_all_do_though_the_writer_dies`. The simulation's judge now
forbids any append to vanish once seen.

**Cost.** One more round of messages for each write. A read of a name in the milliseconds of its commit takes a
heartbeat, and so waits out an election if the catalog loses its leader just then. A write that meets a dead node takes
up to a second longer.
