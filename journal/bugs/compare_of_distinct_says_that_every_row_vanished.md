# `COMPARE` of a `DISTINCT` said that every row vanished

State: mended
Class: wrong
Found by: a tester (a model) of the mended questions, refreshes and types

**How it showed.** After the first fix for the keys of `DISTINCT`, `SELECT DISTINCT plan, total` over a join, a window or a filter took `total` for a key. It was in no release.

**Cause.** A sum became a key as soon as the input's identity was not among the columns, though its own grouping was.

**Fix.** It is a key only if nothing else is selected, from all the groups of one grouping.

**Test.** `questions::a_sum_beside_a_key_under_distinct_is_compared`.

**Cost.** None.
