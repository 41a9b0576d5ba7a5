"""The default of a varchar[] column is listed as `'{}'::character varying`, so a tool that copies the table makes a statement that fails.

Promise: 88. `pg_catalog` and `information_schema` are PostgreSQL's.
What happens: SQLAlchemy reflects `ARRAY(String)` with that default. A column that is made with it gets 42804. That of a text[] is right.
Cause: crates/pg_catalog/src/given/relations.rs names a default's type `character varying` for any column that is declared so, and drops the `[]`.
"""

import lab

TABLES = "CREATE TABLE a (tags text[] DEFAULT '{}'); CREATE TABLE b (tags varchar(5)[] DEFAULT '{}')"
DEFAULT = "SELECT column_default FROM information_schema.columns WHERE table_name = '{}'"
assert not lab.differences(TABLES, [DEFAULT.format("a")]), "the control fails"
lab.verdict(lab.differences(TABLES, [DEFAULT.format("b")]), "an array's default is listed with its member's type")
