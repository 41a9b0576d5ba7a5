"""In one SELECT under one scenario, two captures of the same query and the table itself give different totals.

Promises: 11 and 14. PostgreSQL runs the UPDATE once, so all three agree, whatever last digits its sums of floats have (exception 12).
Cause: `prepare_captures` and `prepare` in capture/src/ask/question.rs give each capture, and the tables, a `Database` that runs the
statement's subquery again (`Earlier::inline` in database.rs). Nothing makes it `repeatable`, and on a cluster each run picks other rows.
"""

import lab

SET_UP = """CREATE TABLE calls (id integer, customer integer, minutes double precision);
INSERT INTO calls SELECT n, n / 3, (1 + n % 3) / 10.0 FROM generate_series(0, 599999) n;
CREATE TABLE customers AS SELECT n AS id, 1 AS fee FROM generate_series(0, 199999) n;
CREATE CAPTURE a AS SELECT sum(fee) AS fees FROM customers ALLOW (ALL); CREATE CAPTURE b AS SELECT sum(fee) AS fees FROM customers ALLOW (ALL)"""
QUESTION = """WHAT IF (UPDATE customers SET fee = 2 WHERE id IN (SELECT customer FROM calls GROUP BY customer HAVING sum({}) > 0.6))
SELECT a.fees, b.fees, (SELECT sum(fee) FROM customers) FROM a, b"""

with lab.Cluster(n=3, flags=["--memory-mib", "800"]) as cluster:
    cluster.whole()
    db = cluster.connect()
    lab.must(db, SET_UP)

    def agree(value):
        rows = lab.run(db, QUESTION.format(value))
        print(f"sum({value}): {rows}")
        return not lab.failed(rows) and len(set(rows[0])) == 1

    assert all(agree("minutes::numeric") for _ in range(3)), "the control fails"
    shows = not all(agree("minutes") for _ in range(20))
lab.verdict(shows, "one scenario has changed the table in several ways")
