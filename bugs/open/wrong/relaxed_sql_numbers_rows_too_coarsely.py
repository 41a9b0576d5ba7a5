'''Relaxed SQL numbers two rows apart that we take for tied, and so puts their partners in a join in another order.

Promise (docs/sql.md): relax the named operators, and a rerun gives the missing row.

Cause: crates/language/src/relaxable/numbering.rs. A sorted subquery's hidden keys are named by `row_number()`, which also
orders the rows that those keys leave tied.
'''
from lab import Cluster, must, postgres, verdict

TABLES = """CREATE TABLE calls (id int, day int, paid boolean); INSERT INTO calls VALUES (1, 1, true), (7, 2, false), (7, 2, false);
CREATE TABLE shops (shop int); INSERT INTO shops VALUES (1), (2)"""
QUERY = "SELECT id, shop, row_number() OVER () AS n FROM (SELECT id FROM calls WHERE paid ORDER BY day) sorted CROSS JOIN shops"

shows = False
with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    must(ours, f"CREATE CAPTURE c AS {QUERY} ALLOW (WHY NOT)")
    for _, _, relaxed, row, _ in must(ours, "WHY NOT c WHERE id = 7 AND n = 4"):
        right = must(oracle, f"SELECT shop FROM ({relaxed}) r WHERE n = 4")
        print(f"we explain {row}, and the rerun has shop in {right}")
        shows |= (row["shop"],) not in right
    verdict(shows, "an explained row is not in PostgreSQL's rerun of the relaxed SQL")
