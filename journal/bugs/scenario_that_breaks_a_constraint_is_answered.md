# A scenario that broke a constraint got a figure

State: mended
Class: wrong
Found by: a tester (a model)

**How it showed.** A scenario that inserted a plan whose primary key was taken doubled the revenue, from 60 to 120. One that broke `CHECK (rate >= 0)` made it −90. PostgreSQL gives `23505` and `23514`. Writes broke them too.

**Cause.** The parser read a constraint, gave a notice, and kept nothing of it.

**Fix.** Constraints are stored with a table's version, and [one query for each](../constraints.md) checks writes, commits and scenarios.

**Test.** `random_constraints::`, which holds random writes and scenarios to PostgreSQL; `constraints::`; `golden/constraints_in_scenarios.slt` and `constraints_follow_their_tables.slt`.

**Cost.** None for a table without constraints, or a statement that sets no constrained column. Scripts that declare constraints have to keep them, or say `NOT ENFORCED`.
