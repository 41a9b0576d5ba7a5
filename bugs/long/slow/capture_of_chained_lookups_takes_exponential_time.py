"""A capture of a price waterfall, in which each step looks its rule up by the amount so far, takes about 3.5 times as long with each step.

Promise: 48, under ten times its query, and 135. The tables have 2,000 and 45 rows.
What happens: with eight steps the query takes under a second, and the capture over 20 s. PostgreSQL's time grows in step with the chain.
Cause: not traced. By reading, value_of in language/src/bind/inline.rs makes each call a subquery whose domain is a copy of all the steps before it.
Control: three steps.
"""

import lab

TABLES = """CREATE TABLE usage AS SELECT n AS id, (n % 97)::numeric AS amount FROM generate_series(1, 2000) n;
CREATE TABLE rules (step integer, lowest numeric, factor numeric) DISTRIBUTED REPLICATED;
INSERT INTO rules SELECT step, band * 20, 1 + band / 10.0 FROM generate_series(1, 9) step, generate_series(0, 4) band;
CREATE FUNCTION apply(s integer, v numeric) RETURNS numeric LANGUAGE sql STABLE
AS 'SELECT round(v * factor, 2) FROM rules WHERE step = s AND lowest <= v ORDER BY lowest DESC LIMIT 1'"""

with lab.Cluster(flags=["--memory-mib", "2048"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(sql, "SET statement_timeout = '40s'")

    def is_quick(steps):
        amount = "amount"
        for step in range(1, steps + 1):
            amount = f"apply({step}, {amount})"
        _, query = lab.timed(lab.must, sql, f"SELECT sum({amount}) FROM usage")
        made, capture = lab.timed(
            lab.run,
            sql,
            f"CREATE OR REPLACE CAPTURE c AS SELECT sum({amount}) FROM usage ALLOW (UPDATE rules SET factor)",
        )
        print(f"{steps} steps: the query takes {query} s, and the capture {capture} s: {made}")
        return not lab.failed(made) and capture < max(2, 10 * query)

    assert is_quick(3), "the control fails"
    shows = not is_quick(8)
lab.verdict(shows, "a capture's time multiplies with each step of a chain")
