# Two keys of a `ROLLUP` become one if their parameters happen to be equal, and the subtotals pass for rows of detail

State: open
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** With 60 for both parameters, the subtotals of `ROLLUP (seconds / $1, seconds / $2)` show the second key. PostgreSQL has NULL there.

**Cause.** `Typing::placeholder` in `language/src/bind/typing.rs` turns each parameter into a literal before keys are compared.

**Fix.** None yet. Type a parameter once, and put its value in after binding.

**Way round.** Compute the keys in a subquery.

**Test.** `bugs/open/wrong/equal_parameters_merge_two_keys_of_a_rollup.py`.

**Cost.** None.
