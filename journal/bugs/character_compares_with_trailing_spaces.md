# Trailing spaces count when a `varchar` is compared with a `character`

State: open
Class: wrong

**How it showed.** `code = N'ab'` misses a `varchar` that holds `'ab '`, as does a parameter of type `bpchar`. `N'a' = 'a  '` is false. PostgreSQL ignores the spaces there, though not those of a `text`.

**Cause.** There is no type `character`, so both are read as text.

**Fix.** None yet. Trimming the other side needs to tell a `varchar` from a `text`, and a table does not record that unless the column has a length. To refuse would stop comparisons that are right for every value without trailing spaces.

**Test.** `bugs/open/wrong/character_compares_with_trailing_spaces.py`.

**Cost.** None.
