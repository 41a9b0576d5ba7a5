"""Under DateStyle DMY, CAST(day || ' ' || interval '…' AS timestamp) beside a view reads the month first.

Promise: 12: a query gives PostgreSQL's answer, or is refused by name.
What happens: 01/04/2026 becomes January 4. With `::timestamp` the statement gets 0A000.
Cause: `casts_to_date` (language/src/parse/dates.rs) holds that "an interval or a zone ends no text".
After `||` it does.
"""
import lab

TABLES = "CREATE TABLE t AS SELECT '01/04/2026' AS written; CREATE VIEW v AS TABLE t; SET DateStyle = 'ISO, DMY'"
TEXT = "written || ' ' || interval '8 hours'"


def is_wrong(value):
    got, right = lab.run(ours, f"SELECT {value} FROM v"), lab.must(oracle, f"SELECT {value} FROM v")
    print(f"{value}\n  we give {got}\n  right   {right}")
    return not lab.failed(got) and got != right


with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    lab.must(ours := cluster.connect(), TABLES), lab.must(oracle, TABLES)
    assert not is_wrong(f"({TEXT})::timestamp"), "the control fails"
    shows = is_wrong(f"CAST({TEXT} AS timestamp)")
lab.verdict(shows, "a day-first date is read with the month first")
