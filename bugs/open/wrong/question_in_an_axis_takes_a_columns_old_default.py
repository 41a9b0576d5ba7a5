"""After SET DEFAULT or DROP DEFAULT, a question in an axis still fills in the default of when the capture was made.

Promise: docs/sql.md, Sweep: an axis sees a captured table "with the captured rows and today's columns".
What happens: no row has changed. The question gives 99 alone, and 50 in the axis. Version 0.4 gives 99 in both.
Cause: statement/src/scope.rs, Scope::check_places compares only places and types. The default is the pinned table's.
"""
import lab

CHANGES = ["INSERT INTO offers (id) VALUES (2)", "UPDATE offers SET price = DEFAULT"]

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE offers (id integer, price integer DEFAULT 50); INSERT INTO offers VALUES (1, 20)")
    lab.must(db, "CREATE CAPTURE offered AS SELECT count(*) AS n FROM offers ALLOW (ALL)")
    lab.must(db, "ALTER TABLE offers ALTER price SET DEFAULT 99")

    def is_wrong(change):
        question = f"WHAT IF ({change}) SELECT max(price) FROM offers"
        got = lab.run(db, f"SWEEP $x IN (SELECT * FROM ({question}) q) SELECT n * $x FROM offered")
        [(right,)] = lab.must(db, question)
        print(f"{change}\n  we give {got}\n  right   {[(right, right)]}")
        return not lab.failed(got) and got != [(right, right)]

    wrong = sum(map(is_wrong, CHANGES))
    lab.must(db, "REFRESH CAPTURE offered")
    assert not any(map(is_wrong, CHANGES)), "the control, with the same rows"
    lab.verdict(wrong, f"{wrong} of {len(CHANGES)} questions take the old default")
