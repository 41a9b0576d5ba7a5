# Trailing spaces beside a `character` are refused where they change nothing

State: open
Class: refused
Found by: not recorded

**How it showed.** `CASE WHEN … THEN v ELSE N'x' END` and `SELECT N'all' UNION ALL SELECT v …` get `0A000` if some `v` ends in a space, and the result is sorted by, grouped by, tested, stored or captured.
Version 0.2 answered rightly where no two values differed only in those spaces.

**Cause.** The fix of `character_compares_with_trailing_spaces`. Such a value is a `character` in PostgreSQL, which shows its spaces but drops them in any comparison, grouping or cast. We have no such type.

**Fix.** Only for a value that is [just shown](character_refuses_spaces_that_are_only_shown.md). For the rest none was built: each use of the value would have to know its type.
To undo the other fix would bring back wrong answers in place of refusals. Without the `N`, these are answered.

**Test.** `bugs/open/refused/character_refuses_spaces_that_do_not_matter.py`.

**Cost.** None.
