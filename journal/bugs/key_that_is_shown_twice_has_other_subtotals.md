# A subquery in two spellings was another key of grouping sets than in PostgreSQL

State: mended
Class: wrong
Found by: a tester of the fixes

**How it showed.** A subquery is a key, and is spelled otherwise in the select list, as `SELECT x` and `SELECT p.x`. Or it is listed twice, with different aliases inside. Another column was then NULL in the subtotals than in PostgreSQL. And `grouping(…)` of a key's subquery got `42803`.

**Cause.** We told subqueries apart by their text, and PostgreSQL does by their parse trees, which have aliases but no qualified names.

**Fix.** Two subqueries are one if their renumbered plans are equal and their texts differ only in qualified names (`Subqueries::are_same`). Under grouping sets, any other two with one normal form get `0A000` (`check_subqueries` in `bind/twin_keys.rs`). [The numbers](../where-we-stop-following-postgresql.md#keys-of-grouping-sets).

**Test.** `golden/key_that_is_shown_twice.slt`.

**Cost.** Some near-twins that had PostgreSQL's answer are refused. With a single set, `grouping(…)` of a near-twin still gets `42803`.
