"""Fifteen calls of a STRICT function `x + 1` inside one another get 54001, as do eight of a CASE that reads its parameter five times.

Promises: 64 (200 calls inside one another are accepted; no limit on "parts" is listed) and 135 (a call costs what its words would).
Cause: Binder::value_of (language/src/bind/inline.rs) copies an argument's whole expression for each use of its parameter, and STRICT
adds a use. So the plan doubles with each level, until `MAX_COPIED_PARTS` (language/src/build/mod.rs). PostgreSQL computes an argument once.
"""

import lab

TABLES = """CREATE TABLE amounts AS SELECT g::numeric AS x FROM generate_series(1, 99) g;
CREATE FUNCTION plus_one(x numeric) RETURNS numeric STRICT IMMUTABLE RETURN x + 1;
CREATE FUNCTION stepped(x numeric) RETURNS numeric IMMUTABLE RETURN CASE WHEN x > 10 THEN x - 1 WHEN x < 0 THEN -x ELSE x END"""


def nested(name, depth):
    return f"SELECT sum({(name + '(') * depth}x{')' * depth}) FROM amounts"


assert not lab.differences(TABLES, [nested("plus_one", 5), nested("stepped", 3)]), "the control fails"
lab.verdict(
    lab.differences(TABLES, [nested("plus_one", 15), nested("stepped", 8)]),
    "a few nested calls are refused as too complex",
)
