"""Holds an answer to DuckDB's rerun on the changed data.

DuckDB divides in floating point, so a value that it gives as a float is compared to nine digits. All others must be
equal. That the last digit of a quotient is PostgreSQL's is for the fuzzer and `whatif-bench tpch` to show.
"""

import datetime
import math
import re
from contextlib import contextmanager

from .workload import edits

#: Where a float would be rounded afterwards, the check spells the division so that DuckDB stays in decimals.
WITHOUT_FLOATS = {
    "ceil(c.seconds / 60.0)": "((c.seconds + 59) // 60)",
    "l_discount / 2": "l_discount * 0.5",
}


@contextmanager
def changed(duck, statements):
    duck.execute("BEGIN")
    try:
        for statement in edits(statements):
            duck.execute(without_floats(statement))
        yield
    finally:
        duck.execute("ROLLBACK")


def without_floats(sql):
    for inexact, exact in WITHOUT_FLOATS.items():
        sql = sql.replace(inexact, exact)
    return sql


def rerun(duck, capture, statements):
    query = without_floats(capture.fill(capture.query, statements))
    width = len(duck.execute(f"DESCRIBE {query}").fetchall())
    # whatif breaks ties by the other output columns.
    query = re.sub(r"\nLIMIT", "".join(f", {column + 1}" for column in range(width)) + "\nLIMIT", query)
    with changed(duck, statements):
        return duck.execute(query).fetchall()


def same(rows, expected):
    def plain(value):
        return value.date() if isinstance(value, datetime.datetime) else value

    def in_order(rows):
        return sorted(([plain(value) for value in row] for row in rows), key=lambda row: [(v is None, v) for v in row])

    def equal(a, b):
        return math.isclose(a, b, rel_tol=1e-9) if isinstance(b, float) and a is not None else a == b

    pairs = zip(in_order(rows), in_order(expected))
    return len(rows) == len(expected) and all(equal(*pair) for both in pairs for pair in zip(*both, strict=True))
