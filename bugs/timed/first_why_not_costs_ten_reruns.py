"""The first WHY NOT about one account took about ten times as long as the whole query, if the bill prorates by the days of a month.

Promise: a question about one customer reads only her rows. docs/sql.md excepts a relaxed query that "might fail
on some other row", but no row here can: twelve months have 28 to 31 days, and no scenario may change them.
What happened: the query took 0.1 s, the question about 1 s, and the same question again 0.02 s.
Cause: `is_sure_to_run` in whynot/src/safety.rs went by the columns' ranges alone, in which `next_month - month` can be zero. So `findings` in
capture/src/why_not/inquiry.rs read the whole relaxed query, once for each set of operators.
Control: the same bill, with 30 days to each month.
"""
import lab

TABLES = """CREATE TABLE usage AS SELECT i / 12 AS account_id, make_date(2026, 1 + i % 12, 1) AS month, i % 9973 AS units FROM generate_series(0, 479999) i;
CREATE TABLE months DISTRIBUTED REPLICATED AS SELECT DISTINCT month, (month + interval '1 month')::date AS next_month FROM usage;
CREATE TABLE subscriptions AS SELECT i AS account_id, CASE i WHEN 997 THEN 99 ELSE i % 8 END AS plan_id, DATE '2025-12-01' + i % 200 AS began FROM generate_series(0, 39999) i;
CREATE TABLE plans DISTRIBUTED REPLICATED AS SELECT i AS plan_id, (0.01 + i * 0.001)::numeric(8,6) AS price, (40 + i)::numeric(6,2) AS fee FROM generate_series(0, 7) i"""
BILLS = """SELECT s.account_id, m.month, sum(round(p.fee * (m.next_month - greatest(s.began, m.month)) / {days}, 2) + round(u.units * p.price, 2)) AS bill
FROM subscriptions s JOIN months m ON s.began < m.next_month JOIN plans p ON p.plan_id = s.plan_id
JOIN usage u ON u.account_id = s.account_id AND u.month = m.month GROUP BY 1, 2"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster, cluster.connect() as db:
    def reruns(days):
        """What the first question costs, in runs of the query."""
        query = BILLS.format(days=days)
        plain = min(lab.timed(lab.must, db, f"SELECT sum(bill) FROM ({query}) bills")[1] for _ in range(3))
        lab.must(db, f"CREATE OR REPLACE CAPTURE bills AS {query} ALLOW (UPDATE plans SET *; UPDATE subscriptions SET *; WHY NOT)")
        (rows, first), (_, again) = (lab.timed(lab.must, db, "WHY NOT bills WHERE account_id = 997 AND month = '2026-12-01'") for _ in range(2))
        assert [row[:2] for row in rows] == [("explained", ["p.plan_id = s.plan_id"])], rows
        print(f"divided by {days}: the query {plain} s, the question {first} s, again {again} s")
        return first / plain

    lab.must(db, TABLES)
    control, prorated = reruns("30"), reruns("(m.next_month - m.month)")
lab.verdict(prorated > max(1, 3 * control), f"the first question costs {prorated:.1f} reruns, and {control:.1f} in the control")
