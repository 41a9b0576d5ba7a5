"""INSERT … SELECT 1, 0 ON CONFLICT DO NOTHING gets 42601, if the SELECT ends with its list.

Promise: `INSERT INTO name … SELECT … [ON CONFLICT …]` (docs/sql.md, Tables).
Cause: probably the parser takes ON for the last item's alias, and then meets CONFLICT.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE prices (plan integer PRIMARY KEY, price integer)"
assert not differences(TABLES, ["INSERT INTO prices SELECT 1, 0 WHERE true ON CONFLICT DO NOTHING"]), "the control"
STATEMENTS = ["INSERT INTO prices SELECT 1, 0 ON CONFLICT DO NOTHING", "INSERT INTO prices SELECT 2, 0 RETURNING plan"]
verdict(differences(TABLES, STATEMENTS), "a clause after a bare select list is refused")
