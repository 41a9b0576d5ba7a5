"""Where a filter guards a cast, WHY NOT does not tell that a customer is missing because she has no usage.

Promise: P45, and docs/sql.md: the `detail` of `no_source` names "any table whose rows fit it but have no partner in their join".
What happens: a left join gives the row only if the guard is dropped too, and then another customer's 'n/a' fails the cast. The whole detail is
"No relaxed query that runs has such a row". On larger tables it was "There is data for each of id = 19, but no row has them together".
Neither names the join or the failure. Without the cast the join is named, and `trace()` names it in both cases.
Cause: crates/whynot/src/report.rs, `no_source`, is given no sentence on partners when the relaxed query fails.
"""

import lab

TABLES = """CREATE TABLE customers (id integer); INSERT INTO customers VALUES (1), (2);
CREATE TABLE events (customer integer, properties jsonb); INSERT INTO events VALUES (1, '{"q": 3}'), (1, '{"q": "n/a"}')"""
QUERY = "SELECT c.id, {} AS used FROM customers c JOIN events e ON e.customer = c.id WHERE e.properties ->> 'q' ~ '^[0-9]+$' GROUP BY 1"

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES)

    def tells_of_the_join(value):
        lab.must(sql, f"CREATE OR REPLACE CAPTURE usage AS {QUERY.format(value)} ALLOW (WHY NOT)")
        print(value, *(rows := lab.must(sql, "WHY NOT usage WHERE id = 2")), sep="\n  ")
        return any(word in row[4] for row in rows for word in ("e.customer = c.id", "partner", "customers"))

    assert tells_of_the_join("count(*)"), "the control fails"
    shows = not tells_of_the_join("sum((e.properties ->> 'q')::numeric)")
lab.verdict(shows, "WHY NOT does not tell that the customer has no partner in the join")
