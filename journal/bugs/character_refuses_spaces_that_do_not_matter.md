# Trailing spaces beside a `character` are refused where they change nothing

State: mended
Class: refused
Found by: not recorded

**How it showed.** `CASE WHEN … THEN v ELSE N'x' END` and `SELECT N'all' UNION ALL SELECT v …` get `0A000` if some `v` ends in a space, and the result is sorted by, grouped by, tested, stored or captured.
Version 0.2 answered rightly where no two values differed only in those spaces.

**Cause.** The fix of `character_compares_with_trailing_spaces`. Such a value is a `character` in PostgreSQL, which shows its spaces but drops them in any comparison, grouping or cast. We have no such type.

**Fix.** [`character` is a type](../characters-and-ranges.md), and the rules that followed such values through the binder are gone.

**Test.** `dialect/characters.sql`, and both `golden/trailing_spaces_…` scripts, whose refusals are now PostgreSQL's answers.

**Cost.** An older capture that shows an `N'…'` has other types than its query now has, and needs a refresh.
