"""A reader of a view lifts its filter on `to_jsonb(s)`, by having a column named `s` in the query around it.

Promise: P73, P12. A view lends its owner's rights only for being read as it is.
What happens: she gets the board's pay. PostgreSQL gives only her own row.
Cause: `Writer::item_of_from` (crates/tables/src/write_out.rs) puts a view's text in its name's place, where it sees the columns of the query around
it. The binder takes any column before a whole row.
"""

import lab

QUESTION = """SELECT v.* FROM (SELECT '{{"dept": "sales"}}'::jsonb AS {}) x, LATERAL (TABLE sales_pay) v"""

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    admin = cluster.connect()
    lab.must(
        admin,
        """CREATE TABLE salaries (name text, dept text, pay integer);
        INSERT INTO salaries VALUES ('boss', 'board', 987654), ('ann', 'sales', 1);
        CREATE VIEW sales_pay AS SELECT name, pay FROM salaries s WHERE to_jsonb(s) @> '{"dept": "sales"}'""",
    )
    lab.must(admin, "CREATE USER ann PASSWORD 'a long phrase'"), lab.must(admin, "GRANT SELECT ON sales_pay TO ann")
    ann = cluster.connect(user="ann", password="a long phrase")
    assert lab.run(ann, QUESTION.format("other")) == [("ann", 1)], "the control fails"
    got = lab.run(ann, QUESTION.format("s"))
    print(f"we give {got}\nright   [('ann', 1)]")
lab.verdict(got != [("ann", 1)], "the query around a view changes what the view's text means")
