"""PURGE succeeds, and turns a capture's 5.00 into 0.05: it applies a function's former definition to a column that has been converted since.

Promise: P11, P24 and P77. 0.05 is the query's answer at no time. docs/sql.md, Erasing a customer: a capture that cannot be refreshed with its meaning gives WI004.
P136 has a capture keep its function, as it does a view, and this one is listed as stale, before and after. But over a view the same steps are refused.
What happens: a column goes from cents to euros, and in the same transaction the function that divided by 100 is replaced by one that does not. Then a purge runs.
Cause: `check_views_still_fit` (crates/capture/src/build/refresh.rs) asks whether the definitions have changed only if the written-out text reads the table more often
than the capture's own. A function that is given the column as an argument reads no table, so it is never looked at.
Control: the same conversion under a view, and under a function that reads the table. Both keep their 5.00, with WI004.
"""

from decimal import Decimal
import lab

CONVERT = "ALTER TABLE {t} ALTER amount TYPE numeric(8,2) USING amount / 100.0"


def total_after_purge(t, before, query, after):
    lab.must(sql, f"CREATE TABLE {t} (id integer, amount integer); INSERT INTO {t} VALUES (1, 200), (2, 300); {before}")
    lab.must(sql, f"CREATE CAPTURE {t}_total AS {query} ALLOW (ALL)")
    lab.must(sql, after.format(convert=CONVERT.format(t=t)))
    assert lab.must(sql, query) == lab.must(sql, f"TABLE {t}_total") == [(Decimal(5),)]
    print(t, lab.run(sql, f"PURGE TABLE {t}"), total := lab.must(sql, f"TABLE {t}_total")[0][0])
    return total


with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    assert (
        total_after_purge(
            "a",
            "CREATE VIEW v AS SELECT amount / 100.0 AS e FROM a",
            "SELECT sum(e) FROM v",
            "DROP VIEW v; {convert}; CREATE VIEW v AS SELECT amount AS e FROM a",
        )
        == 5
    ), "a control fails"
    assert (
        total_after_purge(
            "b",
            "CREATE FUNCTION f() RETURNS TABLE (e numeric) LANGUAGE sql AS 'SELECT amount / 100.0 FROM b'",
            "SELECT sum(e) FROM f()",
            "{convert}; CREATE OR REPLACE FUNCTION f() RETURNS TABLE (e numeric) LANGUAGE sql AS 'SELECT amount FROM b'",
        )
        == 5
    ), "a control fails"
    total = total_after_purge(
        "c",
        "CREATE FUNCTION euros(amount numeric) RETURNS numeric RETURN amount / 100.0",
        "SELECT sum(euros(amount)) FROM c",
        "{convert}; CREATE OR REPLACE FUNCTION euros(amount numeric) RETURNS numeric RETURN amount",
    )
lab.verdict(total != 5, "a purge has divided a capture's figures by 100")
