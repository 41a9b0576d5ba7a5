"""After a table is renamed and replaced, relaxed_sql reads the new one through a function with a quoted body, and lacks the row. A lead in journal/leads.md.

Promise: 44. docs/sql.md: a call carries its captured definition if "its tables have other names".
What happens: the explanation has the fee 20, and its SQL gives 99, here as on PostgreSQL. Two columns that swap names do the same.
Cause: with_plain_calls in capture/src/why_not/written.rs compares the definitions' texts with those captured, and not what their names stand for.
Control: the table is left as it is.
"""

import lab

TABLES = """CREATE TABLE accounts (id integer, live boolean); INSERT INTO accounts VALUES (2, false);
CREATE TABLE fees (id integer, fee integer, next_fee integer); INSERT INTO fees VALUES (2, 20, 99);
CREATE FUNCTION fee_of(account integer) RETURNS integer LANGUAGE sql STABLE AS 'SELECT fee FROM fees WHERE id = account'"""


def holds(change):
    with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
        sql = cluster.connect()
        for text in [
            TABLES,
            "CREATE CAPTURE c AS SELECT id, fee_of(id) AS fee FROM accounts WHERE live ALLOW (WHY NOT)",
            *change,
        ]:
            lab.must(sql, text)
        verdict, _, relaxed, *_ = lab.must(sql, "WHY NOT c WHERE fee = 20")[0]
        given = lab.run(sql, relaxed)
        print(f"{change}\n  {verdict}: {relaxed}\n  gives {given}")
        return given == [(2, 20)]


assert holds([]), "the control fails"
shows = not all(
    [
        holds(
            [
                "ALTER TABLE fees RENAME TO old_fees",
                "CREATE TABLE fees AS SELECT id, next_fee AS fee, next_fee FROM old_fees",
            ]
        ),
        holds(["ALTER TABLE fees RENAME fee TO old_fee", "ALTER TABLE fees RENAME next_fee TO fee"]),
    ]
)
lab.verdict(shows, "relaxed_sql reads other data than the capture")
