# A STRICT function of a set gives its rows sorted by value, whatever its ORDER BY says

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** So LIMIT 1 takes the oldest price, and not the latest. SELECT * FROM prices_of('gb') LIMIT 1 gives 5, and PostgreSQL 9. array_agg over it is
in the wrong order too. Control: the same function without STRICT.

**Cause.** rows_of in language/src/bind/inline.rs joins the body to one row that holds the arguments. ordering_input in build/inherit.rs takes a join's order
from its left side alone, which is that row.

**Fix.** The body is the inner side of a nested loop, whose order [the join hands on](../runs-of-rows.md).

**Test.** `golden/order_of_a_function.slt`, and `whatif-bench fuzz --orders`.

**Cost.** A sort where the order shows.
