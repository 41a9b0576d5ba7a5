# After columns were renamed and another dropped, a scenario changed the wrong column

State: mended
Class: wrong
Found by: a second reader

**How it showed.** A second reader renamed `p` to `price` and `q` to `p`, and dropped a third. `SET p = 1` changed the
captured `p`. A new name alone was refused, and after two tables swapped names `ALTER CAPTURE` declared a class on the
other one.

**Cause.** Columns were followed by their places, which a drop moves.

**Fix.** A table's version lists the renames of its columns, and a capture follows those. A new line of `ALLOW` that
names a table otherwise than it was captured gets `0A000`.

**Test.** `crates/whatif/tests/golden/renames_after_a_capture.slt`.

**Cost.** `Version` has a new field, `renames`, which 0.2 ignores and loses. Renames that 0.2 made cannot be followed
past a dropped or retyped column.
