# A read-only transaction could not write to temporary tables

State: mended
Class: refused
Found by: a second reader

**How it showed.** `BEGIN READ ONLY; INSERT INTO a_temporary_table …` got `25006`. PostgreSQL allows it.

**Cause.** Every write was refused before its names were resolved.

**Fix.** `INSERT`, `UPDATE`, `DELETE` and `COPY FROM` are judged once their table is known. Creating, altering, emptying and dropping are still refused, as in PostgreSQL.

**Test.** `sessions::read_only_allows_changes_to_the_rows_of_temporary_tables_alone`.

**Cost.** None.
