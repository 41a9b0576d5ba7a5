# Clients that stop reading the rows of their committed RETURNING hold a node's memory for good, and other statements get no answer, or 53200

State: open
Class: faults
Found by: a tester of 0.6 (a model)

**How it showed.** 45 programs each delete 9 MB of rows with RETURNING, and stall. A query of a second then waits until its timeout of 40 s. Beside the same in
open blocks, it is answered.

**Cause.** crates/scheduler/src/memory.rs, `relieve`, passes over an account that `is_committing`, and a lone write's stays so until its last row is sent. A
mend must not give those clients an error that says that nothing was written: spill the rows, or end their connections.

**Fix.** None yet.

**Test.** `bugs/long/faults/unread_returning_keeps_other_statements_out.py`, which is expected to fail.
