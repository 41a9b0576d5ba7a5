# A LIMIT over an endless recursion joined to unnest gets 53400

State: mended
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 and PostgreSQL answer.

**Cause.** `order_of_runs` numbers alike rows by a window between the recursion and the sort. A window waits for its last row, so the sort never told the recursion that it had enough.

**Fix.** Under a limit that counts a recursion's rounds, the window numbers its rows as they come (`numbered_as_they_come`). The same commit had made `FROM t, generate_series(…) LIMIT 5` sort the whole product. That now takes only five rows of `t` that have a partner (`inherit/first_rows.rs`), and a series after a join streams again.

**Test.** `golden/limits_over_runs.slt`, and the limits in `dialect/runs.sql`.

**Cost.** That window holds a count for each different row, and cannot spill. A list that is joined to a further table under a client's `LIMIT` is still sorted whole.
