"""Under DateStyle DMY, a text parameter such as '1.2.3' is refused, though the capture only compares it with a text.

Promise: 11. It was answered before cf78ec3d.
What happens: 0A000, if the capture also casts some other text from the same aggregation to a date.
Cause: `casts_to_date` (capture/src/ask/dated_parameters.rs) takes every text column of an operator that reads the parameter
for a carrier of its text, also where the parameter is only tested.
Control: the same capture, with the cast inside the aggregate.
"""
import lab


def is_refused(latest):
    lab.must(db, f"""CREATE OR REPLACE CAPTURE c AS SELECT {latest}, sum(fee) FILTER (WHERE version = $v) FROM t
                     ALLOW (SET $v text DEFAULT '')""")
    lab.must(db, "SET DateStyle = DMY")
    print(latest, outcome := lab.run(db, "WHAT IF (SET $v = '1.2.3') TABLE c"))
    lab.must(db, "RESET DateStyle")
    return lab.failed(outcome)


with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    db = cluster.connect()
    lab.must(db, "CREATE TABLE t (day, version, fee) AS VALUES ('2026-04-01', '1.2.3', 10)")
    assert not is_refused("max(day::date)"), "the control fails"
    shows = is_refused("max(day)::date")
lab.verdict(shows, "a parameter that is never a date is refused as one")
