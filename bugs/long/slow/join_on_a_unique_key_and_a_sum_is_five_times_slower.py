"""A join on a unique key, with one more equality that has a sum in it, takes about five times as long as it did.

Promise: none names this time. The page of c88d9780 admits two copies of each row "in vain", and gives no figure.
What happens: `a.id = b.id AND a.x + a.y = b.x + b.y` over a million rows a side makes one pair a row. It takes 1.2 s,
and took 0.3 s. With two million rows on 512 MiB it takes 4.8 s, and took 0.46 s. A regression.
Cause: `has_many_pairs` in algebra/src/stage/failing_keys.rs now holds for any two sides of 2,000 rows, also where the
statistics show that the safe key is unique. Each row is then put into two lanes, so both sides are doubled.
Control: the same pairs, with `>=` for the second `=`.
"""
import lab

TABLES = """CREATE TABLE a AS SELECT i AS id, i % 1000 AS x, i % 7 AS y, md5(i::text) || md5((-i)::text) AS note
FROM generate_series(1, 1000000) i; CREATE TABLE b AS TABLE a"""
QUERY = "SELECT count(*), max(least(a.note, b.note)) FROM a JOIN b ON a.id = b.id AND a.x + a.y {} b.x + b.y"

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster, cluster.connect() as db:
    lab.must(db, TABLES)
    runs = [min(lab.timed(lab.must, db, QUERY.format(sign)) for _ in range(3)) for sign in (">=", "=")]
    print(*runs, sep="\n")
    (right, control), (rows, seconds) = runs
    assert rows == right
lab.verdict(seconds > 2.5 * control, "a join on a unique key pays for lanes that save no pair")
