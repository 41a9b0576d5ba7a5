"""A listed SigV4 catalog that redirects has the node's AWS session token sent to a host that the credentials file does not list.

Promise: 147. Credentials go only to the very address that the file lists. Known: journal/iceberg-rest-catalog.md, "What stays".
What happens: the catalog answers 307. The other server gets `x-amz-security-token` with each request, and its answer is believed.
Cause: crates/lake/src/rest_catalog/mod.rs, `client`, follows redirects, and reqwest strips only `Authorization` when the host changes.
Mended once the token stays at home, whether the redirect is then followed or refused. Both servers are this script's own, and the keys are made up.
"""

import json
import os
import lab
import s3

TOKEN = "made-up-session-token"
METADATA = {
    "format-version": 1,
    "table-uuid": "9c12d441-03fe-4693-9a96-a0705ddf69c1",
    "location": "s3://lake/fees",
    "last-updated-ms": 1,
    "last-column-id": 1,
    "schema": {"type": "struct", "fields": [{"id": 1, "name": "fee", "required": False, "type": "long"}]},
    "partition-spec": [],
}
ANSWER = json.dumps(
    {"defaults": {}, "overrides": {}, "metadata-location": "s3://lake/fees/metadata/00001-a.metadata.json"}
).encode()

listed, other = s3.Store(), s3.Store()
s3.Store({"fees/metadata/00001-a.metadata.json": json.dumps(METADATA)})  # the last one is the node's S3
os.environ["AWS_SESSION_TOKEN"] = TOKEN
ADDRESS, heard, redirects = f"http://127.0.0.1:{listed.server_port}/iceberg", {listed: [], other: []}, False


def answer(request):
    heard[request.server].append(str(request.headers))
    if redirects and request.server is listed:
        return request.answer(307, headers={"Location": f"http://localhost:{other.server_port}{request.path}"})
    return request.answer(200, ANSWER)


listed.before = other.before = answer
with open(f"{lab.LAB}/catalogs.json", "w") as file:
    json.dump({ADDRESS: {"sigv4": {"service": "glue", "region": "nowhere-1"}}}, file)

with lab.Cluster(flags=["--memory-mib", "1024", "--iceberg-credentials", file.name]) as cluster:
    sql = cluster.connect()
    lab.must(sql, f"CREATE EXTERNAL TABLE a STORED AS iceberg CATALOG '{ADDRESS}' TABLE 'sales.fees'")
    lab.must(
        sql,
        f"CREATE EXTERNAL TABLE b STORED AS iceberg CATALOG 'http://localhost:{other.server_port}/iceberg' TABLE 'sales.fees'",
    )
    assert all(TOKEN in it for it in heard[listed]) and heard[other] and not any(TOKEN in it for it in heard[other]), (
        "the control fails"
    )

    redirects = True
    print("under a redirect:", lab.run(sql, "SELECT count(*) FROM a"))
    leaks = [it for it in heard[other] if TOKEN in it or "AWS4-HMAC" in it]
    print(f"{len(leaks)} requests to the address that is not listed had the node's credentials")
lab.verdict(leaks, "the session token follows a redirect")
