# A view does not keep the columns and tables that a question in its `FROM` had

State: open
Class: wrong

**How it showed.** `CREATE VIEW v (m, n) AS SELECT * FROM (WHAT IF (…) SELECT * FROM sums) q`. After `CREATE OR REPLACE CAPTURE sums` with its columns in another order, `m` and `n` had each other's values.
After a rename of a table that such a question reads, the view gets `42P01`.

**Cause.** A question in parentheses is read as `answer('its text')`. What stands in a string is read anew each time, and is not among a view's inputs. docs/sql.md says that of strings, but here none is written.

**Fix.** None was built. A view would have to record the names inside its questions, and rewrite those. Naming the columns in the place of `*` avoids the wrong values.

**Test.** `bugs/open/wrong/some_definitions_are_settled_at_another_time.py`.

**Cost.** None.
