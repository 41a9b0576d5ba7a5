"""Tables in an Iceberg REST catalog. PyIceberg writes them, and a stand-in serves them. `with_seaweedfs.py` has a real one."""

import json
import os
import time
from pathlib import Path
from urllib.parse import quote

import pyarrow as pa
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from gateway import CLIENT, SECRET, Answer, Gateway, Request
from lake import FOLDER, NODES, S3, Iceberg, LakeTest, connect

CREDENTIALS = Path(os.environ["ICEBERG_CREDENTIALS"])
WAREHOUSE = "arn:aws:s3tables:eu-west-1:1:bucket/a b"
PREFIX = f"catalogs/{quote(WAREHOUSE, safe='')}"
PATIENCE_S = 120


def calls(*seconds: int) -> pa.Table:
    return pa.table({"seconds": pa.array(seconds, pa.int64())})


def is_signed(request: Request) -> bool:
    """By botocore's reckoning."""
    given = request.headers.get("Authorization", "")
    if "SignedHeaders=" not in given:
        return False
    names = given.split("SignedHeaders=")[1].split(",")[0].split(";")
    url = f"http://{request.headers['Host']}{request.path}"
    same = AWSRequest("GET", url, {name: request.headers[name] for name in names})
    same.context["timestamp"] = request.headers["x-amz-date"]
    signer = SigV4Auth(Credentials("test", "test"), "s3tables", "eu-west-1")
    return given.endswith(signer.signature(signer.string_to_sign(same, signer.canonical_request(same)), same))


class CatalogTest(LakeTest):
    def setUp(self) -> None:
        super().setUp()
        self.table, self.prefix = Iceberg(S3, calls(1, 2)), PREFIX
        # In place of the table's latest metadata.
        self.current: str | None = None
        self.catalog = self.serve()
        self.sign_in({"oauth": CLIENT})

    def serve(self) -> Gateway:
        gateway = Gateway(self.answer)
        self.addCleanup(gateway.server_close)
        self.addCleanup(gateway.shutdown)
        return gateway

    def answer(self, path: str) -> Answer:
        if path == f"/v1/config?warehouse={quote(WAREHOUSE, safe='')}":
            return 200, {"defaults": {"prefix": "overridden"}, "overrides": {"prefix": self.prefix}}
        if path == "/v1/config":
            return 200, {"defaults": {}, "overrides": {}}
        if path in (f"/v1/{PREFIX}/namespaces/eu%1Fsales/tables/calls%2F1", "/v1/namespaces/sales/tables/calls"):
            return 200, {"metadata-location": self.current or self.table.table.metadata_location, "metadata": {}}
        return 404, {}

    def sign_in(self, how: object) -> None:
        CREDENTIALS.write_text(json.dumps({f"{self.catalog.address}/": how}))

    def clause(self, address: str | None = None) -> str:
        return f"CATALOG '{address or self.catalog.address}' TABLE 'eu.sales.calls/1' WAREHOUSE '{WAREHOUSE}'"

    def create(self, clause: str | None = None) -> str:
        return f"CREATE EXTERNAL TABLE calls STORED AS iceberg {clause or self.clause()}"

    def total(self) -> int:
        return self.rows("SELECT sum(seconds) FROM calls")[0][0]

    def assert_fails(self, sql: str, sqlstate: str, mentioning: str = "") -> str:
        told = super().assert_fails(sql, sqlstate, mentioning)
        self.assertNotIn(SECRET, told)
        return told


class Asking(CatalogTest):
    def test_only_what_the_catalog_calls_current_is_read(self) -> None:
        self.run_sql(self.create())
        self.current = self.table.table.metadata_location
        self.table.append(calls(4))
        self.assertEqual(self.total(), 3)
        committed, self.current = self.current, None
        self.assertEqual(self.total(), 7)
        self.current = committed.replace("s3://", "s3a://")
        self.assertEqual(self.total(), 3)
        self.assertEqual(self.notices, [])
        shown = self.rows(f"SELECT location FROM whatif.tables WHERE name = '{self.schema}.calls'")
        self.assertEqual(shown, [(self.clause(),)])

    def test_a_transaction_asks_once(self) -> None:
        self.run_sql(self.create())
        with self.reader.transaction():
            self.assertEqual(self.total(), 3)
            self.catalog.outage = 503
            self.assertEqual(self.total(), 3)

    def test_a_table_is_moved_into_a_catalog_and_out_of_it(self) -> None:
        first = f"LOCATION '{self.table.table.metadata_location}'"
        self.run_sql(self.create(first))
        self.table.append(calls(4))
        self.run_sql(f"ALTER TABLE calls SET CATALOG '{self.catalog.address}' TABLE 'sales.calls'")
        self.assertEqual(self.total(), 7)
        self.run_sql(f"ALTER TABLE calls SET {first}")
        self.assertEqual(self.total(), 3)

    def test_a_token_is_kept_until_it_is_refused(self) -> None:
        self.run_sql(self.create())
        for granted, refusal in enumerate([401, 403, 419], 1):
            self.assertEqual((self.total(), self.catalog.granted), (3, granted))
            self.catalog.refusal = refusal
            self.catalog.tokens.clear()
            self.assertEqual((self.total(), self.catalog.granted), (3, granted + 1))
        self.catalog.admits = lambda _: False
        self.assert_fails("TABLE calls", "58P01", "419")
        self.assertEqual(self.catalog.granted, 5)

    def test_tokens_come_from_another_server_or_from_the_file(self) -> None:
        issuer = self.serve()
        self.catalog.admits = issuer.has_token
        self.sign_in({"oauth": {**CLIENT, "token_url": f"{issuer.address}/oauth/tokens"}})
        self.run_sql(self.create())
        self.sign_in({"token": next(iter(issuer.tokens))})
        self.assertEqual((self.total(), issuer.granted, self.catalog.granted), (3, 1, 0))
        issuer.tokens.clear()
        self.assert_fails("TABLE calls", "58P01", "401")

    def test_requests_are_signed(self) -> None:
        self.catalog.admits, self.catalog.refusal = is_signed, 403
        self.sign_in({"sigv4": {"service": "s3tables", "region": "eu-west-1"}})
        self.run_sql(self.create())
        self.assertEqual(self.total(), 3)
        self.sign_in({"sigv4": {"service": "glue", "region": "eu-west-1"}})
        self.assert_fails("TABLE calls", "58P01", "403")

    def test_an_outage_is_an_error(self) -> None:
        self.run_sql(self.create())
        self.run_sql("CREATE CAPTURE total AS SELECT sum(seconds) FROM calls ALLOW (DELETE FROM calls)")
        for self.catalog.outage, told in (503, "503"), (0, "cannot be reached"):
            self.assert_fails("TABLE calls", "58P01", told)
        self.assert_fails("REFRESH CAPTURE total", "58P01", self.catalog.address)
        self.assertTrue(self.is_stale("total"))
        self.assertEqual(self.rows("WHAT IF (DELETE FROM calls WHERE seconds = 1) TABLE total"), [(2,)])
        self.catalog.outage = None
        self.assertEqual(self.total(), 3)

    def test_credentials_go_only_to_the_address_that_is_listed(self) -> None:
        stranger, ours = self.serve(), self.catalog.address
        for how in {"oauth": CLIENT}, {"token": SECRET}, {"sigv4": {"service": "glue", "region": "eu-west-1"}}:
            self.sign_in(how)
            for address in stranger.address, f"{ours}/more", f"{ours}x", f"{ours}/..":
                self.assert_fails(self.create(self.clause(address)), "58P01", "No credentials were sent")
        self.assertEqual((len(stranger.seen), len(self.catalog.seen)), (3, 9))
        for seen in stranger.seen + self.catalog.seen:
            self.assertNotRegex(seen, "(?i)authorization|x-amz|secret")
        stranger.admits = lambda _: True
        self.run_sql(self.create(self.clause(stranger.address)))

    def test_credentials_follow_no_redirect_and_no_prefix(self) -> None:
        self.prefix = "../../elsewhere"
        self.assert_fails(self.create(), "58P01", "leads elsewhere")
        stranger = self.serve()
        self.catalog.redirect = stranger.address
        self.assert_fails(self.create(), "58P01")
        self.assertTrue(stranger.seen)
        self.assertNotIn(SECRET, str(stranger.seen))

    def test_no_error_has_a_secret(self) -> None:
        self.sign_in({"oauth": {**CLIENT, "client_id": "nobody"}})
        self.assert_fails(self.create(), "58P01", "token server")
        for how in SECRET, {SECRET: 1}, {"oauth": SECRET}:
            self.sign_in(how)
            self.assert_fails(self.create(), "F0000", "line 1")
        host = self.catalog.address.removeprefix("http://")
        for address in f"http://ann:{SECRET}@{host}", f"http://{host}?token={SECRET}":
            self.assert_fails(self.create(self.clause(address)), "0A000", "credentials")
        self.assert_fails(f"{self.create()} TOKEN '{SECRET}'", "42601")

    def test_what_is_no_table_in_a_catalog_is_refused(self) -> None:
        catalog = f"CATALOG '{self.catalog.address}'"
        self.assert_fails(self.create(f"{catalog} TABLE 'sales.absent'"), "58P01", "404 for the table")
        self.assert_fails(self.create(f"{catalog} TABLE 'sales.calls' WAREHOUSE 'x'"), "58P01", "404 for the warehouse")
        for name in "calls", "sales.", "../calls":
            self.assert_fails(self.create(f"{catalog} TABLE '{name}'"), "22023", "namespace.name")
        self.assert_fails(self.create(self.clause("s3://lake/calls")), "22023", "https://")
        self.assert_fails(self.create().replace("iceberg", "delta"), "0A000", "Delta")
        self.current = "gs://lake/calls/metadata/1.metadata.json"
        self.assert_fails(self.create(), "0A000", "gs://")

    def test_local_files_must_be_under_an_import_folder(self) -> None:
        self.table = Iceberg(FOLDER, calls(5))
        self.run_sql(self.create())
        self.assertEqual(self.total(), 5)
        self.current = f"file://{CREDENTIALS}"
        self.assert_fails("TABLE calls", "42501")

    def test_only_an_administrator_names_a_catalog(self) -> None:
        self.run_sql(f"CREATE USER {self.schema} PASSWORD 'made-up-password'")
        self.run_sql(self.create())
        login = {"user": self.schema, "password": "made-up-password"}
        self.reader = self.enterContext(connect(NODES[0], **login))
        asked = len(self.catalog.seen)
        for statement in self.create(), f"ALTER TABLE {self.schema}.calls SET {self.clause()}":
            self.assert_fails(statement, "42501")
        self.assertEqual(len(self.catalog.seen), asked)


class Following(CatalogTest):
    def await_rows(self, query: str, expected: object) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while (found := self.rows(query)) != [(expected,)]:
            self.assertLess(time.monotonic(), deadline, f"{query} gives {found}")
            time.sleep(0.1)

    def test_a_schedule_outlasts_a_token_and_an_outage(self) -> None:
        self.run_sql(f"{self.create()} DISTRIBUTED BY (seconds)")
        self.run_sql("CREATE CAPTURE total AS SELECT sum(seconds) FROM calls ALLOW (DELETE FROM calls)")
        self.run_sql("ALTER CAPTURE total REFRESH EVERY '1 second'")
        has_failed = f"SELECT refresh_error IS NOT NULL FROM whatif.captures WHERE name = '{self.schema}.total'"
        self.table.append(calls(4, 8))
        self.await_rows("TABLE total", 15)
        self.catalog.tokens.clear()
        self.table.delete("seconds", 4)
        self.await_rows("TABLE total", 11)
        self.catalog.outage = 503
        self.await_rows(has_failed, True)
        self.table.append(calls(16))
        self.assert_fails("TABLE calls", "58P01")
        self.catalog.outage = None
        self.await_rows("TABLE total", 27)
        self.await_rows(has_failed, False)
