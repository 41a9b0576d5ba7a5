"""CREATE TABLE AS over a function of a set gives a column the limit of the function's source. So later rows are rounded without a word.

Promise: 12: every write stores what PostgreSQL would, or fails.
What happens: the function returns a plain numeric, read from a numeric(6,2). 0.004 is then stored as 0.00, and PostgreSQL keeps it.
Cause: rows_of in language/src/bind/inline.rs hands on the body's own columns, which keep their entries in bind/declared.rs.
Control: the table is made from the source itself, where both round.
"""

import lab

TABLES = """CREATE TABLE prices (price numeric(6,2)); INSERT INTO prices VALUES (5);
CREATE FUNCTION all_prices() RETURNS TABLE (price numeric) LANGUAGE sql AS 'SELECT price FROM prices'"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def agrees(rows):
        text = f"DROP TABLE IF EXISTS sheet; CREATE TABLE sheet AS SELECT price FROM {rows}; INSERT INTO sheet VALUES (0.004); SELECT price::text FROM sheet"
        got, right = lab.run(sql, text), lab.must(oracle, text)
        print(f"{rows}\n  we give {got}\n  right   {right}")
        return lab.same(got, right)

    assert agrees("prices"), "the control fails"
    shows = not agrees("all_prices()")
lab.verdict(shows, "a new table rounds what PostgreSQL keeps")
