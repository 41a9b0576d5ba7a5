"""Any function of a range column gets XX000, once the column has a NULL and its values repeat. So do UPDATE and DELETE by one.

Promises: 123 (ranges are PostgreSQL's, with every listed form) and 12.
What happens: `valid @> date`, `&&`, `lower`, `upper`, `isempty` and a cast to text all panic at exact/src/nested/code.rs:114.
Cause: `tabulated` in exact/src/evaluate.rs computes a function once for each distinct text of a vector. That includes the empty text
which lies under a NULL, and is no range's code.
"""

import lab

TABLE = """CREATE TABLE {0} (id integer, valid daterange);
INSERT INTO {0} SELECT n, CASE WHEN n % 10 >= {1} THEN daterange(date '2025-01-01' + n % 2, '2026-01-01') END FROM generate_series(1, 5000) n"""
STATEMENTS = [
    "SELECT count(*) FROM {} WHERE valid @> date '2025-01-01'",
    "SELECT lower(valid), count(*) FROM {} GROUP BY 1",
    "DELETE FROM {} WHERE valid && '[2024-01-01,2025-01-02)'",
]

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()

    def differences(table, nulls_in_ten):
        lab.must(db, TABLE.format(table, nulls_in_ten)), lab.must(oracle, TABLE.format(table, nulls_in_ten))
        outcomes = [
            (text, lab.run(db, text), lab.must(oracle, text)) for text in (it.format(table) for it in STATEMENTS)
        ]
        for text, got, right in outcomes:
            print(f"{text}\n  we give {got}\n  right   {right}")
        return sum(not lab.same(got, right) for _, got, right in outcomes)

    assert not differences("without_nulls", 0), "the control fails"
    shows = differences("with_nulls", 1)
lab.verdict(shows, "a function of a range column with NULLs fails")
