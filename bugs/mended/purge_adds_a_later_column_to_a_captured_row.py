"""PURGE puts a column that was added later into a capture's to_jsonb(a). So whoever was granted only the capture reads that column.

Promise: 24 and 72. docs/sql.md, Erasing a customer: each capture "keeps its query and its columns … whatever has been renamed, added or replaced".
What happens: the table gets an iban, and some other customer is erased. The analyst, who may not read the table, now sees every iban in the capture.
Cause: narrowed in capture/src/build/own_tables.rs narrows a table to its pinned columns only for a * (Mention::columns_taken). A whole row does not count.
Control: a capture with a *, which keeps its columns.
"""

import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    for text in [
        "CREATE TABLE accounts (id integer, fee integer); INSERT INTO accounts VALUES (1, 10), (2, 20)",
        "CREATE CAPTURE star AS SELECT to_jsonb(a) AS account FROM (SELECT * FROM accounts) a",
        "CREATE CAPTURE whole AS SELECT to_jsonb(a) AS account FROM accounts a",
        "CREATE USER ada PASSWORD 'a long secret'",
        "GRANT SELECT ON star, whole TO ada",
        "ALTER TABLE accounts ADD COLUMN iban text",
        "UPDATE accounts SET iban = 'DE89 3704'",
        "DELETE FROM accounts WHERE id = 2",
        "PURGE TABLE accounts",
    ]:
        lab.must(sql, text)
    ada = cluster.connect(user="ada", password="a long secret")
    table, star, whole = [lab.run(ada, f"TABLE {name}") for name in ("accounts", "star", "whole")]
    print(f"accounts {table}\nstar     {star}\nwhole    {whole}")
    assert table.startswith("ERROR 42501") and star == [({"id": 1, "fee": 10},)], "the control fails"
lab.verdict(whole != star, "a purge changes what a capture shows")
