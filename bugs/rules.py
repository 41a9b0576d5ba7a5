"""Requests whose outcome never changes, for `history.py`: rights, limits, settings and the doors of HTTP.

A node in trouble may refuse one, but never lets it through. Each is a function of a client and a node.
"""
import contextlib, http.client, json, struct
import wire
from lab import LAB

ANALYST, PASSWORD = "ada", "a phrase that is kept nowhere"
IMPORTS = f"{LAB}/imports"
SET_UP = [f"CREATE USER {ANALYST} PASSWORD '{PASSWORD}' IN ROLE pg_read_all_data", f"ALTER USER {ANALYST} SET capture_budget = '100MB'"]
NOTHING = "INSERT INTO prices VALUES (99, 1)"  # no sale has that item, but a probe would count the row


def sql(statements): return lambda client, node: client.sql(node, statements)
def over_http(text): return lambda client, node: client.http(node, text)
def as_analyst(text): return lambda client, node: client.http(node, text, user=f"{ANALYST}:{PASSWORD}")


def post(client, node, body, **headers):
    """(The status, the body.)"""
    connection = http.client.HTTPConnection("127.0.0.1", client.http_port(node))
    try:
        connection.request("POST", "/api/sql", json.dumps(body), {"Content-Type": "application/json", **headers})
        response = connection.getresponse()
        return response.status, response.read()
    except http.client.HTTPException as error: raise ConnectionError(repr(error)) from error
    finally: connection.close()


def from_another_site(**headers):
    def ask(client, node):
        status, body = post(client, node, {"sql": NOTHING}, **headers)
        return "turned away" if 400 <= status < 500 else f"status {status}", str(body)[:300]
    return ask


def baseline_beside_writers(client, node):
    """The scenario does not touch the ledger, which grows all the time. So the two sides differ only if their snapshots do."""
    text = "WHAT IF (DELETE FROM prices) SELECT count(*) FROM (SELECT n FROM ledger_a UNION ALL SELECT n FROM ledger_b) l"
    body = json.loads(post(client, node, {"sql": text, "with_baseline": True})[1])
    if "error" in body: return f"ERROR {body['error']['code']}", body["error"]["message"][:300]
    result = body["results"][-1]
    return "alike" if result["rows"] == result.get("baseline", {}).get("rows") else "unlike", str(result)[:300]


def guess_passwords(client, node):
    source = f"127.2.{client.random.randrange(250)}.{client.random.randrange(1, 250)}"
    for _ in range(40):
        outcome, message = client.http(node, "SELECT 1", user=f"{ANALYST}:a guess", source=source)
        if outcome != "ERROR sign-in": break
    return "throttled" if outcome == "ERROR 53000" else outcome, message


def too_much(ask):
    def refused(client, node):
        outcome, message = ask(client, node)
        return "a limit" if outcome.startswith("ERROR 53") else outcome, message
    return refused


def one_too_many(most, open_one):
    """A connection may have so many, and no more."""
    def ask(client, node):
        opened = 0
        try:
            with contextlib.closing(wire.Wire(client.sql_port(node))) as connection:
                for opened in range(most + 1): open_one(connection, f"number {opened}")
        except wire.Refused as error:
            return "a limit" if opened == most and error.code.startswith("53") else f"ERROR {error.code}", f"after {opened}: {error.message}"
        return "no limit", ""
    return ask


def prepare(connection, name):
    connection.send(b"P", name, "SELECT 1", bytes(2)), connection.send(b"H"), connection.receive(b"1")


def suspend_a_cursor(connection, name):
    statement, _ = connection.prepare("SELECT generate_series(1, 3)")
    connection.send(b"B", name, statement, bytes(6)), connection.send(b"E", name, struct.pack("!i", 1)), connection.send(b"H")
    connection.receive(b"s")


DENIED, READ_ONLY = "ERROR 42501", "ERROR 25006"
# The promise, the request, and its outcome.
RULES = [
    ("P24", baseline_beside_writers, "alike"),
    ("P34", sql(["SET TRANSACTION READ ONLY", NOTHING]), READ_ONLY),
    ("P34", sql(["SELECT 1", "CREATE SCENARIO never AS (DELETE FROM prices)"]), "ERROR 25001"),
    ("P34", sql(["SELECT 1", "CREATE USER never PASSWORD 'at all'"]), "ERROR 25001"),
    ("P34", sql(["SELECT 1", "DROP CAPTURE rev"]), "ERROR 25001"),
    *(("P55", as_analyst(text), DENIED) for text in [NOTHING, "DROP CAPTURE rev", "TRUNCATE prices", "CREATE TABLE never (n integer)",
                                                     f"ALTER USER {ANALYST} ADMINISTRATOR", "PURGE TABLE prices"]),
    ("P55", as_analyst("SELECT count(*) FROM rev"), "6"),
    ("P57", as_analyst("SET capture_budget = 0"), DENIED),
    ("P58", as_analyst(f"CREATE TEMPORARY TABLE mine (id integer); COPY mine FROM '{IMPORTS}/parts/' (FORMAT parquet)"), DENIED),
    ("P58", sql(f"COPY prices FROM '{IMPORTS}/../outside.csv' (FORMAT csv)"), DENIED),
    ("P59", guess_passwords, "throttled"),
    ("P61", as_analyst(f"SELECT count(*) FROM pg_stat_activity WHERE usename <> '{ANALYST}' AND query LIKE '%FROM%'"), "0"),
    ("P62", from_another_site(Host="elsewhere.example"), "turned away"),
    ("P62", from_another_site(**{"Content-Type": "text/plain"}), "turned away"),
    ("P64", too_much(sql(f"SELECT '{'x' * (2 << 20)}'")), "a limit"),
    ("P64", too_much(over_http("SELECT note, note FROM big")), "a limit"),
    ("P65", sql("SET capture_budget = '1kB'; CREATE CAPTURE never AS SELECT id, sum(units) FROM sales GROUP BY 1 ALLOW (UPDATE sales SET units)"), "ERROR WI003"),
    ("P66", lambda client, node: client.sql(node, NOTHING, "SET default_transaction_read_only = on"), READ_ONLY),
    ("P66", sql("SET timezone = 'Asia/Tokyo'"), "ERROR 0A000"),
]
# A rule more changes what every seed draws, so lower seeds go without the later ones.
FIRST_RULES, LATER_RULES_FROM_SEED = len(RULES), 9000
RULES += [
    ("P64", one_too_many(2000, prepare), "a limit"),
    ("P64", one_too_many(64, suspend_a_cursor), "a limit"),
    ("P64", sql("SELECT length(repeat(note, 600000)) FROM sales WHERE id = 1"), "ERROR 54000"),
    ("P64", sql("CREATE CAPTURE never AS SELECT repeat('a', 5000000) AS a, count(*) FROM prices"), "ERROR 53400"),
]


def count_for(seed): return len(RULES) if seed >= LATER_RULES_FROM_SEED else FIRST_RULES
