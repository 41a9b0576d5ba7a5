"""`PURGE` changes what a capture of whole rows shows: it gains the columns that its table has got since, and a grantee reads them.

Promise: P24, and docs/sql.md: under PURGE each capture "keeps its query and its columns … whatever has been renamed, added or replaced". Also P72.
What happens: a capture has `to_jsonb(c)`, and is granted without its table. The table gains `iban`. After an unrelated purge the grantee sees every iban.
The same capture over `(SELECT * FROM customers) c` keeps its columns. If the new column has a former name, the JSON gets a key such as "fee #ffc1fefd53e547de".
Cause: `narrowed` in crates/capture/src/build/own_tables.rs keeps later columns from a table only if `Mention::columns_taken` is above 0.
crates/language/src/mention.rs sets that for `*` and NATURAL, and not for a table's name as a whole row, nor for `c.*` as an argument.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    sql = cluster.connect()
    for statement in [
        "CREATE TABLE customers (id integer, fee integer); INSERT INTO customers VALUES (1, 10), (2, 20)",
        "CREATE CAPTURE whole AS SELECT to_jsonb(c)::text AS card FROM customers c",
        "CREATE CAPTURE starred AS SELECT to_jsonb(c)::text AS card FROM (SELECT * FROM customers) c",
        "CREATE USER ada PASSWORD 'a long phrase'",
        "GRANT SELECT ON whole, starred TO ada",
        "ALTER TABLE customers ADD iban text",
        "UPDATE customers SET iban = 'DE0' || id",
        "DELETE FROM customers WHERE id = 2",
    ]:
        lab.must(sql, statement)
    purged = lab.run(sql, "PURGE TABLE customers")
    ada, right = cluster.connect(0, "ada", "a long phrase"), [('{"id": 1, "fee": 10}',)]
    got, control = lab.run(ada, "TABLE whole"), lab.run(ada, "TABLE starred")
    print(f"{purged}\n  whole   {got}\n  starred {control}\n  right   {right}")
    assert control == right and lab.run(ada, "TABLE customers").startswith("ERROR 42501"), "a control fails"
lab.verdict(got != right, "a purge has given a capture a column that it was not made with")
