# `COMPARE SELECT DISTINCT total … LIMIT 1` took the total for a key

State: mended
Class: wrong
Found by: a tester (a model) of questions

**How it showed.** Its row vanished and another appeared. Version 0.4 paired them.

**Cause.** Sums under `DISTINCT` are keys where nothing else tells several rows apart, and the limit was overlooked.

**Fix.** Above `LIMIT 1` they are figures again (`capture/src/grain/trace.rs`).

**Test.** `golden/only_sum_under_distinct.slt`.

**Cost.** None.
