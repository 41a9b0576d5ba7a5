# A MERGE stores 1 for floor(sum) of ten floats of 0.1

State: mended
Class: wrong
Found by: a tester of the fixes of overloads and writes (a model)

**How it showed.** PostgreSQL gives 0 in every order of the rows, as do our own SELECT and 0.6. A scenario with that sum answers 0 for a capture asked alone,
and 1 for the same capture asked beside another. Control: a MERGE of one clause.

**Cause.** `exact_sum` (crates/language/src/build/repeatable.rs, 0c317fb7) adds the floats' shortest decimals, which gives a sum that no order of additions
does.

**Fix.** A repeated sum adds its terms as floats, from the least up. Equal terms are counted first, and only a group with some hundred thousand different terms is added in [lots](../one-source.md#sums-that-postgresql-can-give). A `WITH` query that is used twice has the same sum, so there is one way in the place of two.

**Test.** `a_repeated_sum_is_postgresqls_wherever_that_has_only_one` and `a_repeated_sum_takes_every_term_of_small_and_large_lots` in `repeated_sources.rs`.

**Cost.** Each such sum reads its rows once more, and sorts its different terms twice.
