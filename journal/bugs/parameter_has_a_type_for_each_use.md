# A bound parameter without a type got a new one at each use

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `id BETWEEN $1 AND $2 AND $1 <= $2` compared 2 with 10 as text.

**Cause.** The type of the first use was only noted for `Describe`.

**Fix.** The first use settles it for the statement, and clauses are bound in PostgreSQL's order. Each statement of a scenario settles its own. `relaxed_sql` casts the value to that type. Where PostgreSQL gives up with `42P08`, as for `$1 IS NULL OR id = $1`, we still answer.

**Test.** `protocol::a_parameter_keeps_the_type_of_its_first_use`. One recorded plan has other column numbers, since aggregates are now numbered before the subqueries of `WHERE`.

**Cost.** None.
