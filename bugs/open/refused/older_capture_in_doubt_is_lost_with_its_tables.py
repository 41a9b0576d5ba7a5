"""A capture of 0.2.2 that may skip an operand's error cannot be read once its tables are dropped, even where no row fails.

Promise (promises/list.md, P13): a capture answers its declared scenarios without its tables.

Cause: its terms do not tell whether a row would have failed, so they are not trusted, and there is nothing to rerun.
"""
from lab import *

ARCHIVE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../crates/whatif/tests/formats/incomplete-records.tar.gz")
cluster = Cluster()
os.makedirs(cluster.data(0))
subprocess.run(["tar", "--extract", "--file", ARCHIVE, "--directory", cluster.data(0)], check=True)
with cluster:
    must(cluster.connect(), "TABLE sound")
    print(got := cluster.sql(0, "TABLE branched"))
verdict(failed(got), "a capture whose rows are right is refused")
