# CREATE TABLE AS over a function of a set gives a column the limit of the function's source

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So later rows are rounded without a word. The function returns a plain numeric, read from a numeric(6,2). 0.004 is then stored as 0.00, and
PostgreSQL keeps it. Control: the table is made from the source itself, where both round.

**Cause.** An inlined function handed on its body's own columns, with their declarations.

**Fix.** A function's results declare no limit. A comparison of 32 kinds of column with PostgreSQL found the opposite mistake too, so the columns of `json_to_record`, a subscript, a slice and `ARRAY[…]` now declare theirs. `ARRAY(SELECT …)` still declares none, nor does a function that merely returns its argument, where PostgreSQL inlines it; such a table rounds less than PostgreSQL's.

**Test.** `definitions::a_new_table_has_the_limits_that_its_columns_declare` in `session`.

**Cost.** None.
