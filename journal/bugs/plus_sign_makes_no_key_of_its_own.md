# `k + 2` and `k + +2` were one key of grouping sets

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `GROUP BY GROUPING SETS (k + 2, k + +2)` gave both columns in both sets, where PostgreSQL gives NULL for one. So did `s || 'a'` and `s || 'a'::varchar`.

**Cause.** They are bound alike, and what is [compared of their texts](one_key_is_listed_in_two_spellings.md) had neither the sign nor the cast.

**Fix.** It has them (`Wording` in `bind/twin_keys.rs`), so such a pair is refused with `0A000`.

**Test.** `golden/keys_that_only_look_alike.slt`.

**Cost.** `coalesce(code, 'a')` beside `coalesce(code, 'a'::varchar)` is refused too, though that may be one key.
