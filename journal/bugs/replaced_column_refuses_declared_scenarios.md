# Once a column was replaced by another of its name, declared scenarios failed or gave the baseline

State: mended
Class: wrong
Found by: a tester of the main job

**How it showed.** After `ADD p2; DROP price; RENAME p2 TO price`, or `RENAME price TO old_price; ADD price`, a capture's `UPDATE prices SET price = price * 2` got `42703`.
After `DROP price; RENAME next_price TO price` it changed the captured `next_price`, and so gave the baseline.

**Cause.** A captured column gave up its name to any column that had it today, even to one that the capture lacks.

**Fix.** It gives it up only to another captured column. If it was dropped for that one, a scenario that has the name gets `42702` (`with_column_names` in `capture/src/ask/renamed.rs`).

**Test.** `crates/whatif/tests/golden/renames_after_a_capture.slt`.

**Cost.** That refusal lasts until the capture is refreshed, and goes by the name anywhere in a statement that changes or reads the table. At first it went by all statements, and so refused those about other tables.
