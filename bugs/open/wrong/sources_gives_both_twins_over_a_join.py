'''sources() gives both of two identical rows where LIMIT 1 is over a join, or under an aggregate.

Promise (docs/sql.md): sources() is "the rows of that table that fed the matching rows". Here one did.

Cause: crates/provenance/src/lineage.rs, `Tracer::carried`, takes a row through a limit only in a plan without joins and
aggregates. Elsewhere rows are traced by their values.
'''
from lab import Cluster, must, verdict

TABLES = """CREATE TABLE sales (shop int, amount int); INSERT INTO sales VALUES (1, 10), (1, 10), (1, 20);
CREATE TABLE shops (shop int); INSERT INTO shops VALUES (1)"""
QUERIES = ["SELECT amount FROM sales JOIN shops USING (shop) ORDER BY amount LIMIT 1",
           "SELECT sum(amount) AS amount FROM (SELECT amount FROM sales ORDER BY amount LIMIT 1) s"]

shows = False
with Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES)
    for query in QUERIES:
        must(ours, f"CREATE OR REPLACE CAPTURE c AS {query}")
        got, right = must(ours, "SELECT * FROM sources('c', 'sales', 'amount = 10')"), [(1, 10)]
        print(f"{query}\n  we give {got}\n  right   {right}")
        shows |= got != right
    verdict(shows, "sources() gives a row that the limit turned away")
