"""Trailing spaces that meet a `character` in a choice or a union that is read further are refused, even where they change nothing.

Promise: "PostgreSQL defines every answer" (docs/sql.md). Version 0.2 answered these rightly.

Cause: crates/language/src/bind/character.rs holds that no `character` ends in a space.
"""
from lab import differences, verdict

TABLES = "CREATE TABLE t (v varchar); INSERT INTO t VALUES ('ab ')"
STATEMENTS = [
    "SELECT CASE WHEN v > '' THEN v ELSE N'x' END FROM t ORDER BY 1",
    "SELECT N'all' UNION SELECT v FROM t",
]

bad = differences(TABLES, STATEMENTS)
verdict(bad, f"{bad} of {len(STATEMENTS)} are wrongly refused")
