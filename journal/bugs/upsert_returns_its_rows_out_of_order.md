# INSERT … VALUES … ON CONFLICT DO UPDATE … RETURNING gives its rows in another order than VALUES, and in a different one from run to run

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** The updated rows came first, in the order of a hash map and a join. A subquery in `RETURNING` could reorder those of a plain `INSERT` too.

**Fix.** Each proposed row carries its place through the conflicts and the update, and `RETURNING` is sorted by it.

**Test.** `upserts::an_insert_returns_its_rows_in_the_order_proposed` in `session`, which is seeded.

**Cost.** A sort of the returned rows.
