"""A grantee can no longer set a whole amount or a date, if a `*` hands it to a row_number() without an order.

Promise: docs/access.md takes from ALLOW (ALL) only keys. She could set both in 0.4.
What happens: 42501, under the common way of dropping duplicates.
Cause: `is_inherited_id` in `search_window` (capture/src/exposure/hidden_keys.rs) holds for every tie breaker, not only for
those that an ORDER BY below has given.
Control: the same query, with an order in the window.
"""
import lab


def is_refused(window):
    lab.must(db, f"""CREATE OR REPLACE CAPTURE c AS SELECT sum(fee), count(units)
        FROM (SELECT *, row_number() OVER ({window}) AS n FROM t) s WHERE n = 1 ALLOW (ALL); GRANT SELECT ON c TO ann""")
    print(window, outcome := cluster.sql(0, "WHAT IF (UPDATE t SET units = units * 2) TABLE c", user="ann", password="x"))
    return lab.failed(outcome)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t (id, day, fee, units) AS VALUES (1, date '2026-01-01', 1.5, 2); CREATE USER ann PASSWORD 'x'")
    assert not is_refused("PARTITION BY id ORDER BY day"), "the control fails"
    shows = is_refused("PARTITION BY id")
lab.verdict(shows, "an amount is taken for a key")
