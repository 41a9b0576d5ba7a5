"""sources() leaves out the rows that reach a cell through a window's frame.

Promise (promises/list.md, P18): it gives the pinned rows that fed the matching rows.
What happens: the running total of day 3 is made of three rows, and sources() gives one.
Cause: it follows a window's row only to its own input row.
"""
import lab

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE sales (day integer, amount integer); INSERT INTO sales VALUES (1, 10), (2, 20), (3, 30), (4, 40)")

    def days_behind(query):
        lab.must(db, f"CREATE OR REPLACE CAPTURE running AS {query}")
        assert lab.must(db, "SELECT total FROM running WHERE day = 3") == [(60,)]
        return lab.run(db, "SELECT day FROM sources('running', 'sales', 'day = 3') ORDER BY 1")

    joined = "SELECT a.day, sum(b.amount) AS total FROM sales a JOIN sales b ON b.day <= a.day GROUP BY 1"
    assert days_behind(joined) == [(1,), (2,), (3,)], "the control fails"
    got = days_behind("SELECT day, sum(amount) OVER (ORDER BY day) AS total FROM sales")
lab.verdict(got != [(1,), (2,), (3,)], f"the total of days 1 to 3 is said to come from {got}")
