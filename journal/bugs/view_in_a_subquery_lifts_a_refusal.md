# A change to a reloaded table gave a capture's baseline if it read a view of the old one

State: mended
Class: wrong
Found by: [the model test](../histories.md), seed 1545

**How it showed.** `t` was put aside and made anew. `WHAT IF (UPDATE t SET c = (SELECT … FROM v))` gave the baseline of a capture of the old `t`, if `v` read that.

**Cause.** A scenario that names both tables was trusted to tell them apart. Writing the view out had brought the second name.

**Fix.** Only a scenario that changes both is trusted. Others get `42P09`.

**Test.** `crates/whatif/tests/golden/reloads_with_other_columns.slt`.

**Cost.** One that changes the new table and itself reads the old is refused too.
