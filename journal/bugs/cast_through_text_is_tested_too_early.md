# A change with a cast from or to text in its `WHERE` failed where PostgreSQL succeeds, or the reverse

State: mended
Class: wrong
Found by: a second reader

**How it showed.** `DELETE … WHERE s::int > 0 AND (id = 9 OR id = 2)` gave `22P02`. A second reader found it beside
`change_skips_a_conjunct_that_fails`.

**Cause.** Conjuncts are tested in PostgreSQL's order of cost, and every cast was counted as one call.

**Fix.** A cast through text is two calls, and a numeric's precision one more (`language/src/bind/qualify.rs`).

**Test.** `golden/cost_of_conjuncts.slt`.

**Cost.** None.
