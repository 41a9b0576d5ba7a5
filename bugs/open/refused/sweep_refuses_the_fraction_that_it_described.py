"""A sweep describes its parameter as numeric, and then refuses 0.05 for it as no integer.

Promise (docs/sql.md): "A bound parameter is described with the widest type that any point gives it". The page
sweep_describes_a_parameter_by_its_one_whole_point says mended.

What happens: with `$f IN (1, 0.9)`, `$f * $1` in the SELECT is described as numeric. asyncpg sends 0.05 as that, and
gets 22P02. In a statement of the scenario the same comes for a value in text format, in either order of the points.

Cause: `widen_parameters` (crates/session/src/outcome.rs) mends only the description. When the statement is bound again
for its values, the parameter's type is inferred anew, and at the point 1 it is an integer. The test never runs it.
Control: the point is written 1.0.
"""
import struct
from lab import Cluster, must, verdict

NUMERIC = 1700
FORMATS = {"text": (b"0.05", 0), "binary": (struct.pack(">hhhhh", 1, -1, 0, 2, 500), 1)}
SWEEPS = [
    "WHAT IF (UPDATE plans SET fee = fee * $f) SWEEP $f IN ({}, 0.9) SELECT total * (1 - $f * $1) FROM fees",
    "WHAT IF (UPDATE plans SET fee = fee * ($f + $1)) SWEEP $f IN ({}, 0.9) TABLE fees",
]


def is_refused(sweep, format):
    (value, code), wire = FORMATS[format], sql.pgconn
    wire.prepare(b"", sweep.encode())
    described = wire.describe_prepared(b"").param_type(0)
    result = wire.exec_prepared(b"", [value], [code])
    print(f"{sweep}\n  described as {described}, sent as {format}: {result.error_message or result.get_value(1, 1)}")
    return described != NUMERIC or bool(result.error_message)


with Cluster() as cluster:
    sql = cluster.connect()
    must(sql, "CREATE TABLE plans (fee numeric(8,2)); INSERT INTO plans VALUES (100), (300)")
    must(sql, "CREATE CAPTURE fees AS SELECT sum(fee) AS total FROM plans ALLOW (ALL)")
    refusals = lambda point: sum(is_refused(sweep.format(point), format) for sweep in SWEEPS for format in FORMATS)
    assert not refusals("1.0"), "the control fails"
    bad = refusals("1")
verdict(bad, f"in {bad} of 4 sweeps, a parameter that is described as numeric cannot have a fraction")
