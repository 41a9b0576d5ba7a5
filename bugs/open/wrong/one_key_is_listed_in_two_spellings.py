"""Grouping sets that list one key in two spellings can differ in their subtotals.

Promise: "PostgreSQL defines every answer" (docs/sql.md).

Cause: crates/language/src/bind/group.rs tells keys apart as they are bound, and PostgreSQL as they are parsed.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE t (f float8, d timestamp); INSERT INTO t VALUES (1, '2026-01-01')"
STATEMENTS = [
    "SELECT f + 2.00 FROM t GROUP BY f, ROLLUP (f + 2.0, f + 2.00)",
    "SELECT d AT TIME ZONE 'UTC' IS NULL FROM t GROUP BY d, CUBE (d AT TIME ZONE 'UTC', timezone('UTC', d))",
]

bad = differences(TABLES, STATEMENTS)
verdict(bad, f"{bad} of {len(STATEMENTS)} subtotals differ")
