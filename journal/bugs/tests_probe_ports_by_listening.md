# A test could take a port's probe for its node, and fail

State: mended
Class: faults
Found by: a test that failed

**How it showed.** `http::statements_run_and_numbers_come_back_as_text` once found its port closed. Whether this race
was the reason is not known.

**Cause.** `Service` probed a port by listening on it. A process that another test started at that moment held the
listener until its `exec`. `free_ports` also let its reservation go.

**Fix.** A probe connects instead, a reservation lasts as long as the process, and a test waits for the node's own
answer.

**Test.** `service::tests::a_port_stays_reserved_and_a_listener_that_does_not_answer_is_no_node`.

**Cost.** None.
