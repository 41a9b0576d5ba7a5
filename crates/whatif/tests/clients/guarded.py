"""A node that is open to the network, whose first password is "first". The argument is its HTTP address."""

import json
import os
import ssl
import sys
from base64 import b64encode
from unittest import TestCase, main
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import psycopg

HTTP = sys.argv.pop()
TLS = ssl.create_default_context(cafile=os.environ["PGSSLROOTCERT"])


def status(path, login=None, sql=None, scheme="https"):
    request = Request(f"{scheme}://{HTTP}{path}", sql and json.dumps({"sql": sql}).encode())
    request.add_header("Content-Type", "application/json")
    if login:
        request.add_header("Authorization", "Basic " + b64encode(login.encode()).decode())
    try:
        return build_opener(ProxyHandler({}), HTTPSHandler(context=TLS)).open(request).status
    except HTTPError as error:
        return error.code


def connect(password, **options):
    return psycopg.connect(password=password, autocommit=True, **{"sslmode": "verify-full"} | options)


class Guarded(TestCase):
    def refused(self, why, *arguments, **options):
        self.assertRaisesRegex(psycopg.OperationalError, why, connect, *arguments, **options)

    def test_sql_and_http(self):
        self.refused("demands TLS", "first", sslmode="disable")
        self.refused("no password supplied", None)
        self.refused("authentication failed", "wrong")
        with connect("first", channel_binding="require") as db:
            verifier = db.pgconn.encrypt_password(b"lovelace", b"ada", b"scram-sha-256").decode()
            db.execute(f"CREATE USER ada PASSWORD '{verifier}'; ALTER USER whatif PASSWORD 'second'")
        self.refused("authentication failed", "first")
        connect("second", channel_binding="disable").close()
        connect("lovelace", user="ada").close()

        self.assertRaises(Exception, status, "/healthz", scheme="http")
        self.assertEqual([status("/healthz"), status("/metrics"), status("/metrics", "ada:lovelace")], [200, 401, 200])
        logins = (None, "whatif:", "whatif:first", "ada:lovelace", "whatif:second")
        self.assertEqual([status("/api/sql", login, "DROP TABLE calls") for login in logins], [401, 401, 401, 403, 200])


main()
