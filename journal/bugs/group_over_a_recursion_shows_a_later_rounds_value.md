# Of equal values from a recursion, a group shows a later round's

State: open
Class: wrong
Found by: the fuzzer's seed 25095, with `--recursive`

**How it showed.** A group's key was 3009.61960000 where PostgreSQL shows 3009.619600. The values are equal, and came from different rounds.

**Cause.** A recursion's rows count as having no order, so the spelling with the most places is shown. Every plan of PostgreSQL's gives them round by round.

**Fix.** None has been tried. The recursion could hand on its round's number as the key of an inherited order (`build/inherit.rs`), though not as part of what `UNION` compares. Until then, group over a subquery that is sorted by the depth.

**Test.** `bugs/open/wrong/group_over_a_recursion_shows_a_later_rounds_value.py`.

**Cost.** None.
