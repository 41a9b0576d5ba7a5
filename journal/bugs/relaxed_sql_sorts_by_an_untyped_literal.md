# relaxed_sql did not run in PostgreSQL if a sorted branch of a UNION had NULL as a column

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `UNION types text and bigint cannot be matched`.

**Cause.** Ties were broken by every column, and to sort by a literal makes it text.

**Fix.** Such columns are left out, which loses nothing, since they are constant.

**Test.** `limits_are_told_apart_and_literals_stay_untyped` in `crates/whatif/tests/it/relaxed_sql.rs`.

**Cost.** None.
