"""A member of a varchar[] is taken for a text beside a char(n), so its trailing spaces count and rows are lost without a word.

Promise: 125: "Where it is unknown whether trailing spaces count, the value is refused". So either the row or 0A000 is right.
What happens: currency = accepted[1] finds nothing for 'EU ', and so does IN (SELECT unnest(accepted)).
Cause: text_type in language/src/bind/character.rs ends in TextType::common of no choices, which is Text, for a subscript and for unnest.
Control: the same value in a varchar column.
"""

import lab

TABLES = """CREATE TABLE rates (currency char(3), rate integer); INSERT INTO rates VALUES ('EU', 2);
CREATE TABLE accounts (main varchar(3), accepted varchar(3)[]); INSERT INTO accounts VALUES ('EU ', '{"EU "}')"""

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, TABLES), lab.must(oracle, TABLES)

    def agrees(query):
        got, right = lab.run(sql, query), lab.must(oracle, query)
        print(f"{query}\n  we give {got}\n  right   {right}")
        return got == right or str(got).startswith("ERROR 0A000")

    assert agrees("SELECT rate FROM rates JOIN accounts ON currency = main"), "the control fails"
    shows = not all(
        [
            agrees("SELECT rate FROM rates JOIN accounts ON currency = accepted[1]"),
            agrees("SELECT rate FROM rates WHERE currency IN (SELECT unnest(accepted) FROM accounts)"),
        ]
    )
lab.verdict(shows, "a varchar's spaces count once it is in an array")
