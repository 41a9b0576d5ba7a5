# After the upgrade from 0.4, a capture over pandas' periods fails with an error that names no remedy

State: mended
Class: refused
Found by: a tester (a model) of upgrades

**How it showed.** Each question got `0A000` about the column's type, where a capture in doubt should be rerun or get `WI001`.

**Cause.** Its pin has the `bigint` that 0.4 took a period for. The migration reads no file, and so does not mark the pin.

**Fix.** A folder's pin whose file does not have a column's type gets `WI001`, with the two statements that mend it. A rerun would give the ordinals again.

**Test.** `a_column_that_was_pinned_with_another_type_has_a_remedy` in `lake/src/columns.rs`.

**Cost.** None.
