# A machine that woke after it had been replaced shared its successor's lease, and missed writes

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Two processes ran under one `--peer`, and notices reached only one.

**Cause.** A heartbeat named only an address.

**Fix.** A heartbeat names its process and is a compare-and-swap (`catalog/tenure.rs`). A process takes another's place
only if that is dead for certain, marked down, or silent for a lease. If the other goes on, it exits with an error. Only
the holder confirms notices.

**Test.** `simulation::leases::a_machine_that_wakes_after_it_was_replaced_never_answers_the_old_way` and
`a_second_process_under_a_living_ones_address_gets_no_lease`.

**Cost.** A node that returns after a reboot, on another disk or from 0.2, while the map still has it as up, waits up to
a lease (7 s) before it serves.
