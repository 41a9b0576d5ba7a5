"""S3's own passing errors, 400 RequestTimeout and 409 OperationAborted, end an export or a backup at the first or second try.

Promise: 149. Other passing errors than 429, 500 and 503 are tried ten more times.
What happens: S3 gives RequestTimeout to an upload that has stalled, and AWS's clients repeat both errors. Here two of them in a row fail the
statement: an export gets 40003, or 58000 with "already exists". Two of a proxy's 502 do no harm.
Cause: crates/lake/src/files/requests.rs, `Patient`, and `object_store` go by the status alone, and never by the <Code>.
"""

import lab
import s3

store = s3.Store()

with lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()
    lab.must(sql, "CREATE TABLE calls AS SELECT i FROM generate_series(1, 1000) i")

    def rides_out(status, code):
        outcomes = []
        for statement in f"COPY calls TO 's3://lake/{code}.csv'", f"BACKUP TO 's3://lake/{code}'":
            faults = [status] * 2
            store.before = lambda request, faults=faults: (
                request.command == "PUT" and faults and request.refuse(faults.pop(), code)
            )
            outcomes.append(lab.run(sql, statement))
            print(f"{status} {code}: {statement}: {str(outcomes[-1])[:130]}")
        return not any(map(lab.failed, outcomes))

    assert rides_out(502, "BadGateway"), "the control fails"
    shows = not all([rides_out(400, "RequestTimeout"), rides_out(409, "OperationAborted")])
lab.verdict(shows, "two passing errors of S3 fail a statement")
