# Some texts were read otherwise than in PostgreSQL, without an error

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** A string that went on in the next line, `1_000`, `@ a - b`, `trim(TRAILING FROM a, b)`, `NOT EXISTS (…) IS NULL` and `INTERVAL(0)`. A comparison of random expressions also found `a ~ b || c`.

**Cause.** The general parser's grammar.

**Fix.** `parse/tokens.rs` and `parse/dialect.rs` read them as PostgreSQL does. `INTERVAL(0)` is refused, as the type is.

**Test.** `dialect/scalars.sql`, and `golden/texts_that_are_easily_misread.slt`.

**Cost.** What 0.2 stored with a text such as `10k` has to be respelled: see `stored_text_of_0_2_is_refused`.
