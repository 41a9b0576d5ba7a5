# After a view is reworded and the capture refreshed, `WHY NOT` looks for its operators where they were

State: mended
Class: wrong
Found by: a developer (a model), while mending its neighbours

**How it showed.** A view is replaced by the same query with more spaces, and the capture over it is refreshed. `WHY NOT` then cannot write its relaxed SQL, or relaxes another condition in it.

**Cause.** An operator is known by its position in the written-out text. An incremental refresh compared only plans, so it kept the old operators beside the new text. [Seals](../seals.md) move every position in a capture of 0.6, and would have made this common.

**Fix.** `check_plans_hold` also compares the operators, and the capture is made afresh if they differ.

**Test.** `golden/definitions_are_sealed.slt`.

**Cost.** Such a refresh is a full one.
