# A view shows its hidden rows to whoever can change its filter

State: mended
Class: security

Found by: a second reader of the grants

**How it showed.** `mine` gave the customers of the regions that the table `allowed` lists. A user with `SELECT` on those two got every customer from
`WHAT IF (INSERT INTO allowed …) TABLE mine`. So she did if the filter read a capture, or `what_if('fees')` once she had a capture of that name in her own schema.

**Cause.** Only the table that a scenario changed needed the asker's own right. The view went on lending its others, though any input may decide which rows of another it shows.

**Fix.** A view lends nothing if the scenario can change anything beneath it, or if it has an answer in its `FROM` (`lent_by` in `session/src/access/needs.rs`).

**Test.** `a_view_lends_nothing_to_whoever_can_steer_it` in `whatif/tests/it/rights.rs`.

**Cost.** A view that joins an answer to a table needs a grant on that table too.
