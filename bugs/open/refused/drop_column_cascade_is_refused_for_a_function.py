"""`DROP COLUMN … CASCADE` gets 2BP01 if a function's body reads the column, and calls the function a view. PostgreSQL drops the function.

Promise: P12, and docs/sql.md: such a body "depends on what it names, as a view does", and `CASCADE` drops the views that need the column.
Cause: `drop_broken_views` (crates/session/src/alter.rs) judges each dependant by binding `SELECT * FROM` its name, which fails for a function.
"""

import lab

TABLE = "CREATE TABLE plans (id integer, rate integer); "
DROP = ["ALTER TABLE plans DROP rate CASCADE"]

assert not lab.differences(TABLE + "CREATE VIEW rates AS SELECT rate FROM plans", DROP), "the control fails"
shows = lab.differences(
    TABLE
    + "CREATE FUNCTION rate_of(plan integer) RETURNS integer STABLE RETURN (SELECT rate FROM plans WHERE id = plan)",
    DROP,
)
lab.verdict(shows, "CASCADE does not drop a function that needs the column")
