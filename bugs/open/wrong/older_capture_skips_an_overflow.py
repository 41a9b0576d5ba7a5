"""A capture of 0.2.2 whose tables are gone counts on, where PostgreSQL fails because an operand beside a NULL overflows.

Promise (promises/list.md, P10): an answer is PostgreSQL's, and so is its error.

Cause: its terms leave out the row for its NULL, and keep nothing of the other operand.
"""
from lab import *

ARCHIVE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../crates/whatif/tests/formats/older-sums.tar.gz")
cluster = Cluster()
os.makedirs(cluster.data(0))
subprocess.run(["tar", "--extract", "--file", ARCHIVE, "--directory", cluster.data(0)], check=True)
with cluster:
    must(cluster.connect(), "TABLE voice")
    print(got := cluster.sql(0, "TABLE over_dropped"))
verdict(not failed(got), "a count is given in place of 22003")
