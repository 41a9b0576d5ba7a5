# A scenario gets 23503 for a key that exists today and in the asked capture, if any subquery reads an older capture of the parent

State: mended
Class: refused
Found by: a tester of the fixes of orders and explanations (a model)

**How it showed.** New: 0.6 answers.

**Cause.** Database::seen_by_subqueries (capture/src/ask/constraints.rs) replaces the pinned parent by the other capture's version, though that is older.

**Fix.** A key is looked for in the newest version of its other table that the scenario sees: the pinned one, today's if a subquery reads that, or that of a capture which a subquery reads.

**Test.** `golden/key_between_two_captures.slt`.

**Cost.** None.
