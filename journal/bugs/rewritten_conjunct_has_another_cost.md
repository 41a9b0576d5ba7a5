# A few conjuncts of a change were tested in another order than in PostgreSQL

State: mended
Class: wrong
Found by: not recorded

**How it showed.** With `CASE x WHEN …`, a comparison of rows, `> ANY` of an array, `IN` over floats, `make_interval` or a unary plus in one conjunct and an error in another, the change could fail where PostgreSQL succeeds, or the reverse.

**Cause.** The binder writes these out as other operators, and costs were counted on the result.

**Fix.** Each notes the cost that it has as written (`WrittenCosts` in `language/src/bind/qualify.rs`), and `ALL` of an array stays one conjunct. Of 700 random pairs of such conjuncts, 165 ended otherwise than in PostgreSQL, and now none does.

**Test.** `crates/whatif/tests/golden/cost_of_conjuncts.slt`.

**Cost.** None.
