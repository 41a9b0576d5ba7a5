# A statement that only a later subquery's capture needs fails on today's rows

State: open
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** `WHAT IF (UPDATE o SET x = 70 / x; UPDATE p SET fee = (TABLE of_o)) TABLE of_p` gets `22012` once `o` has a zero that `of_o` never pinned. So it is with a question in the subquery, and in version 0.4.
In about 150 such scenarios, after updates, new types, renames, drops and reloads, no answer had today's rows or types.

**Cause.** A statement that no capture of the `SELECT` knows is also run on today's table, for the sake of its errors (`capture/src/ask/database.rs`, `question.rs`).

**Fix.** None was built. `leave_dropped_tables` leaves such a statement to the question if the table is gone. But a statement that is left so is not described, so its `$1` would get no type, and its dates no check.

**Way round.** Put the statement into the subquery's own `WHAT IF`.

**Test.** `bugs/open/refused/statement_for_a_subquerys_capture_fails_on_todays_rows.py`.

**Cost.** None.
