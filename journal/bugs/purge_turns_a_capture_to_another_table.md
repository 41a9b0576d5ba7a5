# PURGE turned a capture to the table or the column that had taken a name

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `c` captured `SELECT a FROM t`, and then `t` and `u` swapped names. `PURGE TABLE u` succeeded, and `c` gave the other table's rows from then on. Two columns that swap names did the same.

**Cause.** A capture follows a rename, but `PURGE` refreshed it as `REFRESH CAPTURE` does, by the names in its definition.

**Fix.** `PURGE` does not refresh a capture if one of its tables or columns is still there and its name has come to mean another (`check_same_meaning` in `capture/src/ask/renamed.rs`).
The error is `WI004`, and names both. A table that was dropped and made again is still read as it is today. For views, see [`purge_follows_a_renamed_view`](purge_follows_a_renamed_view.md).

**Test.** `a_purge_turns_no_capture_to_what_has_taken_a_name` in `crates/session/tests/it/versions.rs`.

**Cost.** Such a capture stays `unpurged` until it is refreshed, replaced or dropped, as one whose table has only been renamed did already. A column counts if its old name occurs anywhere in the definition.
