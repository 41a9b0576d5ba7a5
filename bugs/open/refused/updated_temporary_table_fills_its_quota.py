"""An analyst with a quota of 1 MB cannot go on updating a temporary table of 200 kB.

Promise: capture_budget is "for all temporary tables on a node" (docs/operating.md). Version 0.2 and PostgreSQL take these statements.
What happens: the fifth UPDATE gives 53400, though the table is no larger than it was.
Cause: tables/src/temporary.rs gives space back only when none of the session's temporary tables has a file left. Files that an
UPDATE has replaced stay on the disk, and count.
"""
from lab import Cluster, failed, must, run, verdict

FILL = "INSERT INTO mine SELECT g, md5(g::text) FROM generate_series(1, 5000) g"

with Cluster(flags=["--memory-mib", "1024"]) as cluster:
    must(cluster.connect(), "CREATE USER ada PASSWORD 'p'"), must(cluster.connect(), "ALTER USER ada SET capture_budget = '1MB'")
    ada = cluster.connect(user="ada", password="p")
    must(ada, "CREATE TEMPORARY TABLE mine (id int, note text)"), must(ada, FILL)
    refused = sum(failed(run(ada, "UPDATE mine SET id = id + 1")) for _ in range(20))
    print(f"{refused} of 20 UPDATEs were refused (right: 0)")
    verdict(refused, "files that no temporary table has any more count against the quota")
