"""`jsonb ?|` keeps a core busy for minutes after its statement has timed out.

Promise: P66. A timeout stops a statement on every node within 5 s.
What happens: the client gets 57014 on time, and the node computes on. Any user can so take every core, whatever her quota.
Cause: `apply` (crates/exact/src/nested/document.rs) searches the whole document for each key, with no checkpoint.
"""

import os
import time
import lab

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(
        sql,
        "CREATE TABLE big AS SELECT jsonb_object_agg(g, g) AS doc, array_agg('x' || g) AS keys FROM generate_series(1, 400000) g",
    )
    lab.must(sql, "SET statement_timeout = '500ms'")

    def seconds_used():
        fields = open(f"/proc/{cluster.procs[0].pid}/stat").read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def goes_on(query):
        outcome = lab.run(sql, query)
        assert not lab.failed(outcome) or outcome.startswith("ERROR 57014"), outcome
        time.sleep(6)
        before = seconds_used()
        time.sleep(3)
        used = seconds_used() - before
        print(f"{query}: {outcome}; {used:.2f} s of a core from 6 to 9 s later")
        return used > 0.5

    assert not goes_on("SELECT doc @> doc FROM big"), "the control fails"
    shows = goes_on("SELECT doc ?| keys FROM big")
lab.verdict(shows, "the node computes on after a timeout")
