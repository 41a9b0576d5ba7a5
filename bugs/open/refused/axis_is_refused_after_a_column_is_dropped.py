"""A sweep's axis with a * is refused over a captured table that has lost a column since.

Promise: a capture answers the same after its tables change, and an axis sees them as they were captured (docs/sql.md).

Cause: crates/statement/src/scope.rs, Call::turn_to_pinned can rename the pinned version's columns, and neither move nor cast them.
"""
from lab import Cluster, must, run, verdict

SWEEP = "WHAT IF (UPDATE offers SET price = $f) SWEEP $f IN ({}) TABLE offered"

with Cluster() as cluster:
    db = cluster.connect()
    must(db, "CREATE TABLE offers (id integer, price integer); INSERT INTO offers VALUES (1, 20)")
    must(db, "CREATE CAPTURE offered AS SELECT sum(price) AS total FROM offers ALLOW (ALL)")
    right = must(db, SWEEP.format("SELECT price FROM offers"))
    must(db, "ALTER TABLE offers DROP COLUMN id; UPDATE offers SET price = 30")
    got = run(db, SWEEP.format("SELECT * FROM offers"))
    verdict(got != right, f"we give {got}, and {right} is right")
