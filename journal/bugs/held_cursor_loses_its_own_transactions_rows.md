# A held cursor over its own transaction's rows gets `WI002` once they are deleted

State: mended
Class: refused
Found by: a tester (a model) of changing data

**How it showed.** A transaction fills a table, declares the cursor and commits. Seconds after a `TRUNCATE`, the cursor gets "no intact copy of segment" on a healthy node.

**Cause.** A query keeps its files through its `Snapshot`. A transaction's own version has none, nor has a temporary table.
A first fix kept the manifests that the tables' names had before and after the commit. That missed the rows which the same transaction deleted, and a table that it renamed.

**Fix.** The cursor holds its versions, and not their names (`tables/src/holds.rs`). The commit lists their new files in a manifest that has no name, and records that as superseded, so the usual rules keep and release it.
Earlier files are kept by the table's earlier manifest, found by id, and only if the cursor reads any. A temporary table's write goes on while a cursor reads it.
To compute all rows at the `DECLARE` would refuse large exports that work today.

**Test.** `cursors::a_held_cursor_keeps_its_files_whatever_becomes_of_their_table`.

**Cost.** One more small file and one more key in the commit for each such cursor. If that file cannot be staged, the commit fails.
A dropped temporary table counts against its user's quota until the cursor is closed.
