# A literal that was the subject of a `CASE` lost its trailing spaces beside a `character`

State: mended
Class: wrong
Found by: random queries

**How it showed.** `CASE 'ab ' WHEN N'ab' THEN 1 ELSE 0 END` gave 1, and PostgreSQL gives 0. Random queries of `character`s showed it.

**Cause.** The literal took the type of what it met, as in `'ab ' = N'ab'`. But PostgreSQL makes a `text` of the subject before it looks at any `WHEN`.

**Fix.** So do we (`TextType::settled`).

**Test.** `golden/trailing_spaces_beside_a_character.slt`.

**Cost.** None.
