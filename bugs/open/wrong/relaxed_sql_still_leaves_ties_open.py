'''Relaxed SQL leaves a window's ties open where it cannot name their order, and PostgreSQL's rerun lacks the explained row.

Promise (docs/sql.md): relax the named operators, and a rerun gives the missing row.

What happens: WHY NOT says `explained`, and PostgreSQL runs `relaxed_sql` to rows that are numbered otherwise.

Cause: crates/language/src/bind/peers.rs, `tie_breakers`, ends the order at the first key without a name. A subquery's
hidden sort key gets one (relaxable/ties.rs), but not in a join in parentheses, on the right of a RIGHT JOIN, or under a
`*` with two columns of one name. Another window's result never does.
'''
from lab import Cluster, must, postgres, verdict

TABLES = """CREATE TABLE calls (id int, paid boolean); INSERT INTO calls VALUES (1, true), (9, false), (8, false), (7, false);
CREATE TABLE shops (shop int); INSERT INTO shops VALUES (1)"""
ROWS = "id * 100 + i AS id, i % 3 AS customer FROM calls, generate_series(1, 20) i WHERE paid"
SORTED = f"(SELECT {ROWS} ORDER BY (id + i) * 37 % 101) sorted"
NUMBER = "row_number() OVER (PARTITION BY customer) AS n"
QUERIES = {
    "a join in parentheses": f"SELECT id, {NUMBER} FROM ({SORTED} JOIN shops ON shop = 1)",
    "a RIGHT JOIN": f"SELECT id, {NUMBER} FROM shops RIGHT JOIN {SORTED} ON shop = 1",
    "two columns of one name": f"SELECT id, n FROM (SELECT *, {NUMBER} FROM (SELECT 0 AS x, 1 AS x, {ROWS} ORDER BY (id + i) * 37 % 101) sorted) s",
    "another window's result": f"SELECT row_number() OVER (ORDER BY customer DESC) + 700 AS id, {NUMBER} FROM (SELECT {ROWS}) s",
}

shows = False
with postgres() as oracle, Cluster() as cluster:
    ours = cluster.connect()
    must(ours, TABLES), must(oracle, TABLES)
    for shape, query in QUERIES.items():
        must(ours, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (WHY NOT)")
        for id in range(701, 781):
            for kind, _, relaxed, row, _ in must(ours, f"WHY NOT c WHERE id = {id} AND n > 7"):
                if kind != "explained": continue
                right = must(oracle, f"SELECT n FROM ({relaxed}) r WHERE id = {id}")
                if any(n > 7 for n, in right): continue
                print(f"{shape}: we explain {row}, and the rerun has n in {right}")
                shows = True
    verdict(shows, "an explained row is not in PostgreSQL's rerun of the relaxed SQL")
