# A member of a varchar[] is taken for a text beside a char(n), so its trailing spaces count and rows are lost without a word

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** Currency = accepted[1] finds nothing for 'EU ', and so does IN (SELECT unnest(accepted)). Control: the same value in a varchar column.

**Cause.** text_type in language/src/bind/character.rs ends in TextType::common of no choices, which is Text, for a subscript and for unnest.

**Fix.** The binder notes of an array of texts, as of a text, whether it is of `varchar`s. A subscript, `unnest` and `ANY` take that.

**Test.** The last queries of `dialect/characters.sql`.

**Cost.** Of an array column that an earlier version made without a length it is not known. A member whose trailing spaces matter beside a `character` is then
refused, until the column is given its type again.
