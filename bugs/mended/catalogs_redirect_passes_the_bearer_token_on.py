"""A catalog's bearer token, which is all that it takes to sign in, follows a redirect to another path of the host, as behind a shared gateway.

Promise: 147. Credentials go only to an address that the file lists, "with the same scheme, host, port and path" (docs/lakes.md).
What happens: /catalog answers 302 with /other-tenant. That gets `Authorization: Bearer …`, which it does not when a statement names it.
Cause: crates/lake/src/rest_catalog/mod.rs, `client`, follows redirects, and reqwest keeps `Authorization` while host and port stay.
Mended once the token stays at home, whether the redirect is then followed or refused. The server is this script's own, and the token is made up.
"""

import json
import lab
import s3

TOKEN = "made-up-bearer-token"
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

gateway = s3.Store()
s3.Store({"fees/metadata/00001-a.metadata.json": json.dumps(METADATA)})  # the last one is the node's S3
HOST, heard, redirects = f"http://127.0.0.1:{gateway.server_port}", {"catalog": [], "other-tenant": []}, False


def answer(request):
    heard[tenant := request.path.split("/")[1]].append(str(request.headers))
    if redirects and tenant == "catalog":
        return request.answer(302, headers={"Location": request.path.replace("/catalog", "/other-tenant", 1)})
    return request.answer(200, ANSWER)


gateway.before = answer
with open(f"{lab.LAB}/catalogs.json", "w") as file:
    json.dump({f"{HOST}/catalog": {"token": TOKEN}}, file)

with lab.Cluster(flags=["--memory-mib", "1024", "--iceberg-credentials", file.name]) as cluster:
    sql = cluster.connect()
    for table, tenant in zip("ab", heard, strict=False):
        lab.must(sql, f"CREATE EXTERNAL TABLE {table} STORED AS iceberg CATALOG '{HOST}/{tenant}' TABLE 'sales.fees'")
    assert [{TOKEN in it for it in requests} for requests in heard.values()] == [{True}, {False}], "the control fails"

    redirects = True
    print("under a redirect:", lab.run(sql, "SELECT count(*) FROM a"))
    print(
        f"{(leaks := sum(TOKEN in it for it in heard['other-tenant']))} requests to the path that is not listed had the token"
    )
lab.verdict(leaks, "a bearer token follows a redirect")
