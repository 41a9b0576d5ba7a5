# Of a numeric, `fee + 2` and `fee + 2::numeric` are two keys of grouping sets

State: open
Class: wrong

**How it showed.** Under `GROUP BY GROUPING SETS (fee + 2, fee + 2::numeric)` each set gives NULL for the other's column. PostgreSQL has one key, and gives both columns in both sets. Version 0.2.2 was wrong too.

**Cause.** PostgreSQL casts the `2` itself, and takes a cast that is implied for one that is written. We need no cast there, so the two are bound differently, and are not [refused as twins](one_key_is_listed_in_two_spellings.md).

**Fix.** None was tried: it was found last, in a comparison of pairs of spellings of a number. Write the key alike each time.

**Test.** `bugs/open/wrong/implied_cast_of_a_number_makes_two_keys.py`.

**Cost.** None.
