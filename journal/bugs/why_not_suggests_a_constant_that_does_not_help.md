# `WHY NOT` suggested a constant that did not help

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** "a >= 3 would let them through", though one of the two rows had NULL. And the same for a `WITH` query whose second use needed another value.

**Cause.** The clues are a `min` and a `max`, which pass over NULLs, and they come from one use of an operator.

**Fix.** Of several rows, the detail says that it is those without NULL. An operator that is on both sides of a join gets no suggestion. A clue that counts the NULLs
would be more exact, and was not added, since stored terms lack it.

**Test.** `golden/why_not_says_only_what_holds.slt`.

**Cost.** Fewer suggestions, also under some correlated subqueries.
