# A portal that writes looked up its names when it was executed, not when it was bound

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `INSERT INTO k …` was bound, `search_path` was then set to a schema with another `k`, and the portal was executed. The row went to that schema's table. PostgreSQL writes to the first.

**Cause.** A portal that reads keeps a frozen copy of its transaction and settings (`Session::moment`). One that writes has to run in the transaction itself, and kept nothing.

**Fix.** One that changes rows keeps the search path of its `Bind`, and the schemas that this gave its names. If the statements in between have put a name into another schema, as by a temporary table, it gets `55000` (`session/src/session.rs`).

**Test.** `a_portal_that_writes_keeps_the_search_path_of_its_bind` and `a_portal_does_not_write_to_a_table_made_after_its_bind` in `whatif/tests/it/protocol.rs`.

**Cost.** That refusal, where PostgreSQL writes to the first table. A table that is dropped and made again in between is written to, where PostgreSQL refuses the `DROP`.
With a search path or temporary tables, a `Bind` whose `Execute` has not arrived parses the statement once more.
