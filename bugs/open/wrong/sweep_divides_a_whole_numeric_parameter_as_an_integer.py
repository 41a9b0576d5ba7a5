"""A sweep describes a parameter as numeric, and divides a whole value of it as an integer.

Promise: 88. Version 0.4 gives 2.5, as PostgreSQL does for a numeric.
Cause: `arguments` (server/src/wire/parameters.rs) leaves a whole value for each point to type.
Control: the same with a cast.
"""
import struct

import lab

FIVE = struct.pack(">5h", 1, 0, 0, 0, 5)


def half(parameter: str) -> float:
    db.pgconn.prepare(b"", f"SWEEP $f IN (1.5, 2) SELECT {parameter} / $f".encode())
    assert db.pgconn.describe_prepared(b"").param_type(0) == 1700, "it is not described as numeric"
    return float(db.pgconn.exec_prepared(b"", [FIVE], [1]).get_value(1, 1))


with lab.Cluster(flags=["--memory-mib", "512"]) as cluster, cluster.connect() as db:
    assert half("$1::numeric") == 2.5, "the control fails"
    got = half("$1")
lab.verdict(got != 2.5, f"a numeric 5 divided by 2 is {got}")
