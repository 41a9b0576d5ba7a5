"""Beside a table, a bare pg_class is said not to exist.

Promise: what is not supported gets 0A000, with a message that says what it is.

Cause: `mention` in crates/pg_catalog gives `Both` only for a name that has its schema.
"""

from lab import Cluster, failed, must, run, verdict

with Cluster() as cluster:
    ours = cluster.connect()
    must(ours, "CREATE TABLE t (k integer)")
    given = run(ours, "SELECT * FROM pg_class, t")
print(given)
verdict(failed(given) and not given.startswith("ERROR 0A000"), "the error names a false cause")
