# Grouping sets with `k + 2` beside `k + '2'` are refused

State: open
Class: refused
Found by: not recorded

**How it showed.** Of an `integer`, `GROUP BY GROUPING SETS (k + 2, k + '2')` gets `0A000`, and an older capture of it gets `WI001`. PostgreSQL has one key there, and version 0.2.2 answered rightly.
So it is with `k + 2.0` beside `k + 2.0::numeric`, and with `coalesce(fee, 2)` beside `coalesce(fee, 2::numeric)`. And so it is where [two such keys](implied_cast_of_a_number_makes_two_keys.md) are in every set.

**Cause.** The fix of [`one_key_is_listed_in_two_spellings`](one_key_is_listed_in_two_spellings.md) compares the numbers of two keys as they are written. Of a `bigint` these two are two keys in PostgreSQL, and the text does not tell the type.

**Fix.** Only for [the spellings that are alike whatever the type](idle_cast_makes_a_twin_key.md). None was built for this one. To undo the other fix would bring back wrong answers in place of refusals. Write the key alike each time.

**Test.** `bugs/open/refused/quoted_number_makes_a_twin_key.py`.

**Cost.** None.
