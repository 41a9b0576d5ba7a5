"""A view that makes JSON of a table's whole row keeps the columns and names of the day when it was made. PostgreSQL gives those of today.

Promise: P12 and P119. docs/sql.md does not list this among the differences of views.
What happens: after `RENAME fee TO price` and `ADD note`, the view's `card->>'price'` is NULL, and the note is missing.
Cause: a view's table is written out as a subquery of the columns that it had (crates/tables/src/views.rs and write_out.rs). That is right for a `*`,
which PostgreSQL expands once, but a whole row is expanded at each reading.
"""

import lab

TABLES = """CREATE TABLE t (id integer, fee integer); INSERT INTO t VALUES (1, 10);
CREATE VIEW whole AS SELECT to_jsonb(t) AS card FROM t; CREATE VIEW starred AS SELECT to_jsonb(s) AS card FROM (SELECT * FROM t) s;
ALTER TABLE t RENAME fee TO price; ALTER TABLE t ADD note text DEFAULT 'new'"""

assert not lab.differences(TABLES, ["SELECT card::text FROM starred"]), "the control fails"
lab.verdict(
    lab.differences(TABLES, ["SELECT card::text, card->>'price' FROM whole"]),
    "a view's whole row has other keys than in PostgreSQL",
)
