# Several rare spellings were misread or wrongly refused

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `INTERVAL '3' days` was 3 days. `N'a  '` kept its spaces. `substring(s FROM '(a){0}')` gave the match. `ORDER BY (-1)` and `ORDER BY 4294967296` were read otherwise than in PostgreSQL. `FROM ONLY t`, `TABLE view`, `COLLATE` after a cast and `((SELECT …) LIMIT 1)` as a value were refused. A name of over 1,024 bytes got `XX000`.

**Cause.** The general parser, and a regular expression's engine that drops a group which cannot match.

**Fix.** Each is read as PostgreSQL reads it. `N'…'` with trailing spaces and the repeated group are refused, as `character` and other repeated groups are. A name that is too long is [truncated](long_names_are_not_truncated.md).

**Test.** `dialect/scalars.sql`, `orders.sql` and `relations.sql`, and `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.
