"""Grouping sets that list one key with a number in two spellings are refused, though PostgreSQL too has one key.

Promise: `SELECT` has grouping sets (docs/sql.md).

Cause: `Wording` in crates/language/src/bind/twin_keys.rs compares the numbers as they are written, without their types.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE t (k integer); INSERT INTO t VALUES (1)"
STATEMENTS = ["SELECT k + 2, k + '2' FROM t GROUP BY GROUPING SETS (k + 2, k + '2')",
              "SELECT k + 2.0, k + 2.0::numeric FROM t GROUP BY GROUPING SETS (k + 2.0, k + 2.0::numeric)",
              "SELECT k * 1.5 + 2 FROM t GROUP BY k * 1.5 + 2, k * 1.5 + 2::numeric, ROLLUP (k)"]

verdict(differences(TABLES, STATEMENTS), "k + '2' is refused beside k + 2")
