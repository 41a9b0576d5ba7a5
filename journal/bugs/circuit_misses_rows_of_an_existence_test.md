# A circuit misses rows of an `EXISTS` whose key is cast

State: mended
Class: wrong
Found by: a tester (a model) who wrote none of the code, on real processes

**How it showed.** With a `bigint` outside and an `integer` inside, a scenario counted 2,894 rows where 2,797 is right. It was never released.

**Cause.** The executor takes names for its own values from after the plan's last. A circuit hands it frames that may have further columns, such as their rows' numbers. The cast key got that name, and rows were marked by a join to row numbers.

**Fix.** Its names begin after those of all frames that it is given, in the one place where a run is made.

**Test.** `golden/circuit_with_a_narrower_key.slt`. The property test had drawn no casts in keys. It does now, but 1,500 seeds of it did not meet the clash, which needs the numbers to fall just so.

**Cost.** None.
