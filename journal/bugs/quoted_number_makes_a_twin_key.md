# Grouping sets with `k + 2` beside `k + '2'` were refused

State: mended
Class: refused
Found by: not recorded

**How it showed.** Of an `integer`, `GROUP BY GROUPING SETS (k + 2, k + '2')` gets `0A000`, and an older capture of it gets `WI001`. PostgreSQL has one key there, and version 0.2.2 answered rightly.
So it is with `k + 2.0` beside `k + 2.0::numeric`, and with `coalesce(fee, 2)` beside `coalesce(fee, 2::numeric)`. And so it is where [two such keys](implied_cast_of_a_number_makes_two_keys.md) are in every set.

**Cause.** The fix of [`one_key_is_listed_in_two_spellings`](one_key_is_listed_in_two_spellings.md) compares the numbers of two keys as they are written. Of a `bigint` these two are two keys in PostgreSQL, and the text does not tell the type.

**Fix.** Two keys that would be refused as twins are taken for one if they are planned alike, and their texts are the same once each number has one spelling (`as_parsed` in `bind/twin_keys.rs`). A quoted integer is respelt only in a key whose numbers are all of type `integer`, and a cast to `numeric` only in one without floats. Of 1,400 generated queries with such pairs, none is answered otherwise than by PostgreSQL.

**Test.** `golden/keys_that_only_look_alike.slt`.

**Cost.** None.
