# USING pads a character that PostgreSQL does not

State: mended
Class: wrong
Found by: a tester who read the new code

**How it showed.** An inner join of a `char(3)` and `N'a'` showed the padded side. It was never released.

**Cause.** PostgreSQL shows the side that needs no cast. The binder knew that only of numerics.

**Fix.** It does the same for `character`.

**Test.** `dialect/characters.sql`.

**Cost.** None.
