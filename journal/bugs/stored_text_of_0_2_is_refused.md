# A view, capture or scenario that version 0.2 stored failed if its text was now refused

State: mended
Class: refused
Found by: not recorded

**How it showed.** 0.2 stored a view and a capture with `SELECT 10k`. Reading the view got `42601`, as did `REFRESH`. Worse, a view of `day + INTERVAL '3' days` silently added three seconds.

**Cause.** Definitions are stored as text, and read again by a parser that now refuses what PostgreSQL does.

**Fix.** When a manifest is decoded, the spellings that only 0.2 can have stored are written as what they meant to it (`parse/stored.rs`). A manifest that is written now is marked, and left alone. An older one does not tell its version, so a text that PostgreSQL takes too, such as `(… LIMIT 2) ORDER BY day`, has PostgreSQL's meaning. Not respelled, and so still refused, are a negative constant in `ORDER BY`, `substr` with a pattern, a time after a hyphen, and a wrong schema before a column in a named scenario.

**Test.** `formats::texts_that_version_0_2_stored_keep_their_meaning`, on a folder that 0.2 wrote.

**Cost.** Each text that is not marked is tokenised once more on each node. `whatif.captures` shows the new spelling.
