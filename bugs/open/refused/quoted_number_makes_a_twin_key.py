"""Grouping sets that list one key with a number in two spellings are refused, though PostgreSQL too has one key.

Promise: `SELECT` has grouping sets (docs/sql.md).

Cause: `Wording` in crates/language/src/bind/twin_keys.rs compares the numbers as they are written, without their types.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE t (k integer); INSERT INTO t VALUES (1)"
STATEMENTS = ["SELECT k + 2, k + '2' FROM t GROUP BY GROUPING SETS (k + 2, k + '2')"]

verdict(differences(TABLES, STATEMENTS), "k + '2' is refused beside k + 2")
