"""Under ALLOW (ALL), a grantee may no longer scale a numeric price that the result shows whole in every row.

Promise: 72. docs/access.md: "An amount that ranks rows may still be set, if … the result has it row by row."
What happens: `SET price = price * 2` gets 42501 as soon as a GROUP BY, DISTINCT or UNION has the price. The same
capture over an integer price allows it. So did these, before 88f02cda and in version 0.4.
Cause: `Uses::new` (capture/src/exposure/uses.rs) takes every computed key of a group from the amounts, as it may be
coarse. But every numeric key is computed, for its canonical spelling. `copied` (hidden_keys.rs) knows such a one.
"""
import lab

QUERIES = [
    "SELECT id, price, price > (SELECT avg(price) FROM t) AS dear, sum(units) FROM t GROUP BY 1, 2",
    "SELECT DISTINCT id, price, price > avg(price) OVER () AS dear FROM t",
    "SELECT id, price, sum(units) FROM (SELECT * FROM t ORDER BY price DESC LIMIT 2) s GROUP BY 1, 2",
    "(SELECT id, price FROM t ORDER BY 2 LIMIT 1) UNION (SELECT id, price FROM t ORDER BY 2 DESC LIMIT 1)",
]


def refusals(ty):
    lab.must(db, f"DROP TABLE IF EXISTS t; CREATE TABLE t (id integer, price {ty}, units integer)")
    lab.must(db, "INSERT INTO t VALUES (1, 11, 3), (2, 23, 4), (3, 47, 5)")
    count = 0
    for query in QUERIES:
        lab.must(db, f"CREATE OR REPLACE CAPTURE c AS {query} ALLOW (ALL); GRANT SELECT ON c TO ann")
        print(ty, query, got := lab.run(ann, "WHAT IF (UPDATE t SET price = price * 2) TABLE c"), sep="\n  ")
        count += lab.failed(got)
    return count


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(db := cluster.connect(), "CREATE USER ann PASSWORD 'a long phrase'")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert not refusals("integer"), "the control fails"
    count = refusals("numeric")
lab.verdict(count, f"{count} of {len(QUERIES)} captures refuse to scale a price that they show whole")
