# A line with a `WHERE` lets a grantee pick any row by its `BY`

State: mended
Class: security
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** The owner allowed `BY (id)` only `WHERE region = 'test'`. Beside `ALL`, or beside a line without a `BY`, a grantee read every customer's fee by id.

**Cause.** One line admitted the statement, and another was taken to give its columns, whatever its scope.

**Fix.** A `BY` counts if its line has no scope. That of a line with one counts only for a statement's own rows, and only if every line that can read the column names it: then whichever admits the statement holds it to a scope that the owner wrote.

**Test.** `rights::the_by_of_a_line_with_a_scope_picks_no_row_outside_it`.

**Cost.** Beside a wider line, the limited one no longer serves such a grantee even inside its scope. It gives no column to a constraint.
