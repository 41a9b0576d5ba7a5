# Trailing spaces counted when a `varchar` was compared with a `character`

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `code = N'ab'` missed a `varchar` that holds `'ab '`, as did a parameter of type `bpchar`. `N'a' = 'a  '` was false. PostgreSQL ignores the spaces there, though not those of a `text`.

**Cause.** There is no type `character`, so both were read as text, and a table did not record whether a column without a length is a `varchar`.

**Fix.** A column now records that, and the binder follows it through subqueries (`bind/character.rs`). A `varchar` or a quoted literal that is compared with a `character` is trimmed.
Where the type is not known (an older table, a capture, or a table made of one), a row on which the spaces would matter gets `0A000`. So does a value with trailing spaces that meets a `character`
which a choice, a list, a set operator or a subquery has handed on. A `character` that is stored in a new table or a capture is a `text` there.

**Test.** `golden/trailing_spaces_beside_a_character.slt`, `dialect/characters.sql`, and `an_array_keeps_the_type_of_its_members` in `whatif/tests/it/protocol.rs`.

**Cost.** Those refusals, also for an older `text` column, whose answer was right; `ALTER COLUMN … TYPE` records the type. A parameter of type `character[]` is refused. Such a comparison with a `varchar` skips no files.
An older capture that has such a comparison is now bound to another plan, and so is rerun until it is refreshed.
The format has a new optional field, `is_varchar`, and two new variants, `Function::Unpadded` and `Argument::Character`, which an older node refuses where they occur.
