'''One analyst's connections can take all the memory that sessions may keep, and other users then keep only 32 KiB each.

Promise: "No statement stops the others" (docs/promises.md).

What happens: an administrator's small temporary table gets 53400 for as long as the analyst stays connected.

Cause: crates/scheduler/src/kept.rs bounds each session and all of them together, but not those of one user.
'''
from lab import Cluster, failed, must, run, verdict


def keep(connection, name, size): return run(connection, f"CREATE TEMPORARY TABLE {name} (a text DEFAULT repeat('x', {size}))")


with Cluster(flags=["--memory-mib", "512"]) as cluster:
    ours = cluster.connect()
    must(ours, "CREATE USER ada PASSWORD 'a long phrase'")
    assert not failed(keep(ours, "before", 100_000))
    analysts = [cluster.connect(user="ada", password="a long phrase") for _ in range(6)]
    for analyst in analysts:
        for size in 1_000_000, 20_000:
            for number in range(100):
                if failed(keep(analyst, f"t{size}_{number}", size)): break
    got = keep(cluster.connect(), "after", 100_000)
    print(f"we give {got}\nright   CREATE TABLE")
    verdict(failed(got), "one user's sessions leave no room for another's")
