"""A MERGE whose clauses cover every source row inserts thousands of customers twice, and thousands not at all.

Promises: 116 and 12. PostgreSQL computes the source once, so whatever a sum's last digit is, each of its rows meets exactly one clause.
What happens: on three nodes, `MERGE 200191` for 200,000 customers, of whom 185,291 get a row. Exception 12 lets a sum vary, not a row vanish.
Cause: `Binder::merge` (language/src/bind/merge.rs) makes one plan for the matches and one for each WHEN NOT MATCHED, and `merge` in
session/src/change.rs runs each by itself. A sum of floats comes out otherwise in each. Nothing makes them `repeatable`, as it does a WITH
query that is used twice, or asks whether they are `is_steady`, as RETURNING does.
"""

import lab

CALLS = """CREATE TABLE calls (id integer, customer integer, minutes double precision);
INSERT INTO calls SELECT n, n / 3, (1 + n % 3) / 10.0 FROM generate_series(0, 599999) n; CREATE TABLE bills (customer integer, band text)"""
MERGE = """MERGE INTO bills USING (SELECT customer, sum({}) AS total FROM calls GROUP BY customer) used ON bills.customer = used.customer
WHEN NOT MATCHED AND total > 0.6 THEN INSERT VALUES (used.customer, 'over') WHEN NOT MATCHED THEN INSERT VALUES (used.customer, 'within')"""

with lab.Cluster(n=3, flags=["--memory-mib", "800"]) as cluster:
    cluster.whole()
    db = cluster.connect()
    lab.must(db, CALLS)

    def bills_each_once(value):
        lab.must(db, "TRUNCATE bills")
        outcome, counts = (
            lab.run(db, MERGE.format(value)),
            lab.must(db, "SELECT count(*), count(DISTINCT customer) FROM bills"),
        )
        print(f"sum({value}): {outcome}, rows and customers {counts}")
        return counts == [(200000, 200000)]

    assert all(bills_each_once("minutes::numeric") for _ in range(3)), "the control fails"
    shows = not all(bills_each_once("minutes") for _ in range(20))
lab.verdict(shows, "a MERGE leaves out some source rows, and inserts others twice")
