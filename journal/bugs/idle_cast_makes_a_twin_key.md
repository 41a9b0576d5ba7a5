# Grouping sets with `k + 2` beside `k + 02` or `k + 2::integer` were refused

State: mended
Class: refused
Found by: not recorded

**How it showed.** `GROUP BY GROUPING SETS (k + 2, k + 2::integer)` got `0A000`, and an older capture of it got `WI001`. PostgreSQL has one key there, and version 0.2.2 answered rightly.

**Cause.** The fix of [`one_key_is_listed_in_two_spellings`](one_key_is_listed_in_two_spellings.md) counted every digit of a number, and every cast of one.

**Fix.** Leading zeros do not count, nor does the cast of an `integer` to `integer` (`Wording` in `bind/twin_keys.rs`). A sign or another cast around that one does. [`k + '2'`](quoted_number_makes_a_twin_key.md) was mended later.

**Test.** `golden/keys_that_only_look_alike.slt`.

**Cost.** None.
