'''A SERIALIZABLE transaction commits although a system view that it read has changed.

Promise (docs/sql.md): "Under SERIALIZABLE, a transaction that writes also gets 40001 if anything that it read has changed."

What happens: each of two transactions counts the tables, finds none, and stores that in a new one. Both commit, which no
order of the two explains.

Cause: reads are noted by the name of a stored relation, view or scenario. A system view lists names, and notes none.
'''
from lab import Cluster, failed, must, run, verdict

COUNT = "SELECT count(*) FROM whatif.tables"

with Cluster() as cluster:
    both = cluster.connect(), cluster.connect()
    for ours in both: assert must(ours, f"BEGIN ISOLATION LEVEL SERIALIZABLE; {COUNT}") == [(0,)]
    outcomes = [run(ours, f"CREATE TABLE seen{number} AS SELECT 0 AS tables; COMMIT") for number, ours in enumerate(both)]
    print(f"we give {outcomes}\nright   40001 for one of them")
    verdict(not any(map(failed, outcomes)), "SERIALIZABLE misses a changed system view")
