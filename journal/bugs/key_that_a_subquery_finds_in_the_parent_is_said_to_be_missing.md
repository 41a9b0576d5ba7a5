# A scenario that takes its new key from the parent table gets 23503, "is not present in table", if that row is younger than the capture

State: mended
Class: refused
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** the subquery reads today's parent, but `Supposed::linked` in capture/src/ask/constraints.rs gives the pinned version whenever the changed table is
the capture's own. Only `note_for_constraints` asks whether a subquery reads a table, and only of the table that is changed.

**Fix.** A check reads a linked table in the version that the scenario's subqueries see: today's, or the one that a capture which they read pins.

**Test.** `golden/key_between_two_captures.slt`.

**Cost.** None.
