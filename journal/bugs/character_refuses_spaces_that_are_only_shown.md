# Trailing spaces beside a `character` were refused where they were only shown

State: mended
Class: refused
Found by: not recorded

**How it showed.** `CASE WHEN … THEN v ELSE N'x' END`, `SELECT N'all' UNION ALL SELECT v …` and `v IN (SELECT N'zz')` got `0A000` if some `v` ended in a space. Version 0.2 answered them rightly.

**Cause.** The fix of `character_compares_with_trailing_spaces` held that no `character` ends in a space, and forgot that a subquery's column is one.

**Fix.** The refusal is lifted from a `CASE`, a `coalesce` or a branch of `UNION ALL` that goes to the client and that nothing else reads (`allow_padding` in `bind/character.rs`).
The binder is told who takes the rows, so one that is stored, or read by another statement, keeps it. So does one that is cast to `text`, also by a `UNION`, which cuts the spaces. A subquery's column that is a `character` is compared as one.

**Test.** `golden/trailing_spaces_that_are_only_shown.slt` and `dialect/characters.sql`. A query of `golden/trailing_spaces_beside_a_character.slt` that expected the refusal now expects PostgreSQL's answer.

**Cost.** An older capture that compares with such a subquery's column is bound to another plan, and so is rerun until it is refreshed.
