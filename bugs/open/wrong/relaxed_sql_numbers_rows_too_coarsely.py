'''Relaxed SQL numbers the rows of a whole join, and PostgreSQL's join has lost their order by then.

Promise (docs/sql.md): relax the named operators, and a rerun gives the missing row.

Cause: crates/language/src/bind/items.rs, `names_by_place`. A join under an alias that has two columns of one name gets a
list of names, which a number among its columns would shift.
'''
from lab import Cluster, must, postgres, verdict

TABLES = "CREATE TABLE calls (id int, paid boolean); INSERT INTO calls VALUES (1, true), (9, false), (8, false), (7, false)"
SORTED = "(SELECT id * 100 + i AS id, 0 AS g FROM calls, generate_series(1, 20) i WHERE paid ORDER BY (id + i) * 37 % 101) sorted"
QUERY = f"SELECT id, row_number() OVER () AS n FROM ({SORTED} JOIN generate_series(1, 99999) g ON g.g = sorted.id) j"

shows = False
with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    must(ours, f"CREATE CAPTURE c AS {QUERY} ALLOW (WHY NOT)")
    for _, _, relaxed, row, _ in must(ours, "WHY NOT c WHERE id = 715"):
        right = must(oracle, f"SELECT n FROM ({relaxed}) r WHERE id = 715")
        print(f"we explain {row}, and the rerun has n in {right}")
        shows |= (row["n"],) not in right
    verdict(shows, "an explained row is not in PostgreSQL's rerun of the relaxed SQL")
