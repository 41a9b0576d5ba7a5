"""A scenario, a view and a capture that an earlier version stored go on giving that version's wrong answers, without a notice.

Promise: an answer equals PostgreSQL's rerun.

Cause: their records lack what the fixes go by: a table's former name, the columns that a view read, and the terms of an operand.
"""
import pathlib
from lab import *

# Version 0.2.2 made it, from the statements beside it.
FOLDER = pathlib.Path(__file__).resolve().parents[3] / "crates/whatif/tests/formats/incomplete-records.tar.gz"

cluster = Cluster()
os.makedirs(cluster.data(0), 0o700)
subprocess.run(["tar", "--extract", "--file", FOLDER, "--directory", cluster.data(0)], check=True)
with cluster, cluster.connect() as db:
    must(db, "CREATE OR REPLACE CAPTURE sums AS SELECT sum(k) AS revenue, sum(f) AS cost FROM gaps ALLOW (UPDATE gaps SET f)")
    print("doubled takings, which are 20:", takings := run(db, "SELECT * FROM doubled.takings"))
    print("the dearer cost, which is 30:", cost := run(db, "SELECT max(cost) FROM both_sums"))
    print("a count that divides by zero:", count := run(db, "WHAT IF (UPDATE gaps SET f = 2) SELECT * FROM counted"))
verdict(takings == [(10,)] or cost == [(4,)] or not failed(count), "what an earlier version stored is answered wrongly")
