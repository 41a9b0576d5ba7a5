"""A `SELECT` with neither columns nor `FROM` is a syntax error.

Promise: statements are PostgreSQL's, and what is not supported says so.

Cause: the parser takes an empty select list only before `FROM`.
"""
from lab import differences, verdict

STATEMENTS = ["SELECT EXISTS (SELECT)", "SELECT EXISTS (SELECT WHERE true)", "SELECT count(*) FROM (SELECT) q"]

bad = differences("CREATE TABLE t (k integer)", STATEMENTS)
verdict(bad, f"{bad} of {len(STATEMENTS)} are wrongly refused")
