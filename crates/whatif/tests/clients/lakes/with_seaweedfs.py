"""Scheduled captures on three nodes follow a table in SeaweedFS's Iceberg REST catalog, which PyIceberg writes.

`make seaweedfs` runs this through `bugs/run`, with the path of `weed`. One table is attached directly, by SigV4. SeaweedFS
gives out no OAuth tokens, so the other goes through a gateway whose tokens expire. The nodes' catalog is a process of its
own, which checks signatures. So S3 and the writer's catalog stay up while it is killed.
"""

import json
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import lab
import pyarrow as pa
import requests
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from gateway import CLIENT, SECRET, Answer, Gateway
from pyiceberg.catalog.rest import RestCatalog

WEED, HOME = sys.argv[1], Path(lab.LAB)
S3, CATALOG, REGION = "http://127.0.0.1:8333", "http://127.0.0.1:8181", "us-east-1"
KEY_ID, KEY = "made-up", f"made-up-{SECRET}"
CAPTURES = ["signed", "by_token"]

for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
    del os.environ[name]
os.environ.update(AWS_ENDPOINT_URL=S3, AWS_ALLOW_HTTP="true", AWS_REGION=REGION, AWS_EC2_METADATA_DISABLED="true")
os.environ.update(AWS_ACCESS_KEY_ID=KEY_ID, AWS_SECRET_ACCESS_KEY=KEY)


def await_that(what: str, holds: Callable[[], bool]) -> None:
    began = time.monotonic()
    while not holds():
        assert time.monotonic() < began + 120, what
        time.sleep(0.1)
    print(f"{time.monotonic() - began:5.1f} s  {what}")


def weed(arguments: str, port: int) -> subprocess.Popen[bytes]:
    with open(HOME / "weed.log", "a") as log:
        process = subprocess.Popen([WEED, *arguments.split()], cwd=HOME, stdout=log, stderr=log)
    await_that(f"SeaweedFS listens at {port}", lambda: not socket.socket().connect_ex(("127.0.0.1", port)))
    return process


def start_catalog() -> subprocess.Popen[bytes]:
    flags = "-port=8334 -config=s3.json -iam.config=iam.json -localSocket=catalog.sock"
    return weed(f"s3 -filer=127.0.0.1:8888 -ip.bind=127.0.0.1 {flags}", 8181)


def forward(path: str) -> Answer:
    request = AWSRequest("GET", CATALOG + path)
    SigV4Auth(Credentials(KEY_ID, KEY), "s3", REGION).add_auth(request)
    try:
        response = requests.get(CATALOG + path, headers=dict(request.headers), timeout=30)
    except requests.ConnectionError:
        return 502, {}
    return response.status_code, response.json()


keys = [{"accessKey": KEY_ID, "secretKey": KEY}]
identity = {"name": "admin", "account": {"id": "admin"}, "credentials": keys, "actions": ["Admin"]}
# Or the catalog would also answer requests whose signatures are wrong.
(HOME / "iam.json").write_text(json.dumps({"policy": {"defaultEffect": "Deny"}}))
(HOME / "s3.json").write_text(json.dumps({"identities": [identity], "accounts": [{"id": "admin"}]}))
weed(
    "server -dir=. -ip=127.0.0.1 -master.volumeSizeLimitMB=64 -volume.max=64 -filer.localSocket=filer.sock "
    "-s3 -s3.config=s3.json -s3.port.iceberg=8182 -s3.localSocket=s3.sock",
    8333,
)
create = b"s3tables.bucket -create -name warehouse -account admin\n"
subprocess.run([WEED, "shell", "-master=127.0.0.1:9333"], input=create, cwd=HOME, check=True, timeout=120)
server, gateway = start_catalog(), Gateway(forward)

writer = RestCatalog("lake", uri="http://127.0.0.1:8182", **{"s3.endpoint": S3, "s3.region": REGION})
writer.create_namespace("sales")
schema = pa.schema([("customer", pa.int64()), ("seconds", pa.int64())])
table, draws = writer.create_table("sales.calls", schema), random.Random(1)


def append() -> None:
    rows = [{"customer": draws.randrange(20), "seconds": draws.randrange(1, 900)} for _ in range(1000)]
    table.append(pa.Table.from_pylist(rows, schema))


def total() -> int:
    """By PyIceberg, and under the scenario that the captures are asked."""
    return sum(row["seconds"] * (1 + (row["customer"] < 5)) for row in table.scan().to_arrow().to_pylist())


credentials = HOME / "credentials.json"
sigv4 = {"sigv4": {"service": "s3", "region": REGION}}
credentials.write_text(json.dumps({CATALOG: sigv4, gateway.address: {"oauth": CLIENT}}))
with lab.Cluster(n=3, flags=["--memory-mib", "1024", "--iceberg-credentials", str(credentials)]) as cluster:

    def answers(right: int) -> bool:
        scenario = "WHAT IF (UPDATE {0}_calls SET seconds = seconds * 2 WHERE customer < 5) TABLE {0}"
        return all(cluster.sql(node, scenario.format(name)) == [(right,)] for node in range(3) for name in CAPTURES)

    def follow(what: str) -> None:
        right = total()
        await_that(f"both captures follow {what}", lambda: answers(right))

    def failing() -> object:
        return cluster.sql(0, "SELECT count(refresh_error) FROM whatif.captures")

    append()
    assert cluster.whole() is not None
    db = cluster.connect()
    clause = "STORED AS iceberg CATALOG '{}' TABLE 'sales.calls' WAREHOUSE 's3://warehouse/' DISTRIBUTED BY (customer)"
    print(unsigned := lab.run(db, "CREATE EXTERNAL TABLE t " + clause.format("http://localhost:8181")))
    assert lab.failed(unsigned), "the catalog does not check signatures"
    for name, address in zip(CAPTURES, [CATALOG, gateway.address], strict=True):
        lab.must(db, f"CREATE EXTERNAL TABLE {name}_calls {clause.format(address)}")
        allow = f"ALLOW (UPDATE {name}_calls SET seconds BY (customer))"
        lab.must(db, f"CREATE CAPTURE {name} AS SELECT sum(seconds) FROM {name}_calls {allow}")
        lab.must(db, f"ALTER CAPTURE {name} REFRESH EVERY '1 second'")
    follow("the first rows")
    append()
    follow("an append")
    table.delete("customer = 3")
    follow("a delete")

    granted = gateway.granted
    gateway.tokens.clear()
    append()
    follow("an append, once the tokens have expired")
    assert gateway.granted > granted and failing() == [(0,)]

    before = total()
    server.kill(), server.wait()
    append()
    await_that("both schedules tell of the outage", lambda: failing() == [(2,)])
    for name in CAPTURES:
        print(refused := cluster.sql(1, f"SELECT count(*) FROM {name}_calls"))
        assert refused.startswith("ERROR 58P01")
    assert answers(before) and cluster.sql(2, "SELECT stale FROM whatif.captures") == [(True,), (True,)]
    server = start_catalog()
    gateway.tokens.clear()
    table.delete("customer = 4 OR seconds < 100")
    append()
    follow("a delete and an append, after the outage")
    await_that("the schedules are well", lambda: failing() == [(0,)])
    assert not any(SECRET in Path(f"{cluster.data(node)}.log").read_text() for node in range(3)), "a log has a secret"
print("passed")
