"""Calls are rated by their longest prefix. Repricing one prefix, which five calls have, takes a circuit three to five times as long as the whole query takes.

Promises: P100 (a scenario costs what it changes), P47 (under two seconds). The class is the narrowest there is, so E33's wide classes do not cover it.
What happens: with 400,000 calls the scenario takes 2 to 3.7 s and the query 0.7 s. EXPLAIN ANALYZE says "5 recomputed". With 100,000 calls it takes 2 ms.
Cause: a join to prefixes is a series of lengths and a join on `left(number, length)`. A series fans out, so the circuit keeps no first match and no link, and
  past COPIED_TERMS_MAX rows of it `Wirer::inner_join` (crates/circuit/src/joins.rs) keeps no pairs either. `Pass::matching` (partners.rs) then makes every
  prefix of every call again to find the five. Since LIKE can fail, a side check does all that a second time.
"""

import lab

TABLES = """DROP TABLE IF EXISTS calls, deck;
CREATE TABLE calls (id integer, dialled text, seconds integer) DISTRIBUTED BY (id);
INSERT INTO calls SELECT g, (1000000 + g::bigint * 7919 % 8999999)::text, g % 600 FROM generate_series(1, {}) g;
CREATE TABLE deck (prefix text, rate numeric(8,4)) DISTRIBUTED REPLICATED; INSERT INTO deck SELECT g::text, g % 7 FROM generate_series(1, 20000) g"""
QUERY = """SELECT sum(seconds * rate) FROM (SELECT DISTINCT ON (id) seconds, rate
  FROM calls JOIN deck ON dialled LIKE prefix || '%' ORDER BY id, length(prefix) DESC) rated"""
SCENARIO = "WHAT IF (UPDATE deck SET rate = 9 WHERE prefix = '12345')"

with lab.Cluster(flags=["--memory-mib", "2400"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "SET level_cache = wait")

    def share_of_the_rerun(calls):
        (
            lab.must(sql, TABLES.format(calls)),
            lab.must(sql, f"CREATE OR REPLACE CAPTURE revenue AS {QUERY} ALLOW (UPDATE deck SET rate)"),
        )
        assert lab.must(sql, f"{SCENARIO} TABLE revenue") == lab.must(sql, f"{SCENARIO} {QUERY}")
        scenario, rerun = [
            min(lab.timed(lab.must, sql, f"{SCENARIO} {text}")[1] for _ in range(3))
            for text in ("TABLE revenue", QUERY)
        ]
        print(f"{calls} calls: the scenario takes {scenario} s, and its rerun {rerun} s")
        return scenario / rerun

    assert share_of_the_rerun(100_000) < 0.25, "the control fails"
    shows = share_of_the_rerun(400_000) > 0.5
lab.verdict(shows, "a scenario that changes five calls costs as much as its rerun, or more")
