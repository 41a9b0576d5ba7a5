# Two processes of one address could both hold its lease

State: mended
Class: wrong
Found by: a reader of the code

**How it showed.** From reading, and then in the simulation: a heartbeat renewed the lease by a map that it had read
after a twin had taken its place.

**Cause.** A heartbeat takes up to three transactions, and only the first looked at whose it was. A twin may take over
at once while the member is down. If the member was then marked up, both took that for their own lease, and only one was
told of changes.

**Fix.** Each of them checks that the heartbeat is still this process's.

**Test.** `simulation::catalogs::a_twin_that_takes_over_in_the_midst_of_a_heartbeat_leaves_it_without_a_lease`.

**Cost.** None.
