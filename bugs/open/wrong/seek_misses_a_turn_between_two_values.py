"""SEEK says `unreachable` of a target that is reached between two of the values that it tried.

Promise (docs/sql.md, Seek): that verdict means that the result "stays on one side".
What happens: a bonus is paid only at prices of 510 to 515. SEEK from 0 to 1,000 tries none of them.
Cause: crates/capture/src/explore/seek.rs judges the whole range by 33 values.
"""
import lab

SEEK = "WHAT IF (UPDATE plans SET price = $price) SEEK $price FROM {} TO {} SO THAT (SELECT paid FROM bonus) = 100"

with lab.Cluster(flags=["--memory-mib", "512"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE plans (price integer); INSERT INTO plans VALUES (1)")
    lab.must(db, """CREATE CAPTURE bonus AS SELECT sum(CASE WHEN price BETWEEN 510 AND 515 THEN 100 ELSE 0 END) AS paid FROM plans
                    ALLOW (UPDATE plans SET price)""")
    assert lab.must(db, SEEK.format(500, 512))[0][0] == "exact", "the control fails"
    [row] = lab.must(db, SEEK.format(0, 1000))
lab.verdict(row[0] == "unreachable", f"a price of 510 reaches the target, and SEEK gives {row}")
