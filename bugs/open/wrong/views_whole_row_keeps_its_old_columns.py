"""A view's to_jsonb(p) lacks a column that is added later, and has a renamed one under its old key. In PostgreSQL a whole row is the table's row of today.

Promise: 119 and 12. docs/sql.md says that views are PostgreSQL's, and does not list this among the differences. To list it would do.
What happens: {"id": 1, "fee": 10} for {"id": 1, "price": 10, "tax": 2}.
Cause: tables/src/write_out.rs writes a view's table out with the columns that it had, which is right for a * and not for a whole row.
Control: the view before the table is altered.
"""

import lab

TABLES = "CREATE TABLE plans (id integer, fee integer); INSERT INTO plans VALUES (1, 10); CREATE VIEW export AS SELECT to_jsonb(p)::text FROM plans p"
CHANGES = "; ALTER TABLE plans ADD COLUMN tax integer DEFAULT 2; ALTER TABLE plans RENAME fee TO price"

assert not lab.differences(TABLES, ["TABLE export"]), "the control fails"
lab.verdict(lab.differences(TABLES + CHANGES, ["TABLE export"]) > 0, "a view's whole row is not the table's")
