# A client could not cancel its statement on a node that drained

State: mended
Class: faults
Found by: a tester (a model) of the promises

**How it showed.** After `SIGTERM`, or as a node retired, a cancel request's connection was refused. The write that its user had tried to take back went on, and committed.

**Cause.** `Server::drain` closed the listener first, and a cancel request has no other way in.

**Fix.** The listener for SQL stays until the last statement has ended. It takes cancel requests, and turns clients away with `57P03`, as PostgreSQL does.
At first it served 64 sockets at a time, and a tester (a model) kept a cancel out with 70 silent ones. They now go through the usual lobby.

**Test.** `operations::a_node_that_drains_takes_a_cancel_request_and_no_client`.

**Cost.** A load balancer that only tries to connect to that port takes a draining node for ready. `/readyz` is as before.
