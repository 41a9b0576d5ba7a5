"""Statements with which one user could stop everyone, and the ways in which they are stopped."""

import threading

from .record import Call, now

TIMEOUT_S = 2
STOPS = ["statement_timeout", "cancel request", "pg_cancel_backend", "pg_terminate_backend"]


def statements(table, rows):
    """Each one's SQL and, if it can end by itself in a small answer, that answer."""
    pairs = (
        f"SELECT a.shop_id, count(*) AS n FROM {table} a, {table} b "
        "WHERE a.sale_id * b.sale_id % 1000003 = a.quantity + b.quantity GROUP BY 1"
    )
    many = f"'{'a' * 1000}'"
    return {
        "forgotten join": (pairs, None),
        "forgotten join in a capture": (f"CREATE CAPTURE runaway AS {pairs}", None),
        "long values": (
            "SELECT sale_id, max(x) FROM (SELECT repeat(kind, 1000000) x FROM products "
            f"WHERE product_id = 1) p, {table} GROUP BY 1 ORDER BY 2 LIMIT 1",
            None,
        ),
        "long values in the catalog": (
            f"SELECT count(DISTINCT replace(replace(replace({many} || relname, 'a', {many}), "
            f"'a', {many}), 'a', {many})) FROM pg_class",
            None,
        ),
        "slow kernel": (
            f"WHAT IF (UPDATE {table} SET discount = 0.5 WHERE translate(repeat('a', 1000) || "
            "sale_id::text, repeat('b', 10000000), 'c') = '') "
            "SELECT sum(takings) > 0 FROM large",
            "t",
        ),
        "slow constant": (
            "SELECT length(translate(repeat('a', 10000000), repeat('b', 1000000), 'c'))",
            "10000000",
        ),
        "large definition": (
            "CREATE CAPTURE bloated AS "
            "SELECT repeat('a', 10000000) a, repeat('b', 10000000) b, count(*) FROM products",
            None,
        ),
        "repeated keys": (
            f"SELECT count(*) FROM {table} WHERE quantity IN (SELECT quantity FROM {table})",
            str(rows),
        ),
    }


def attack(name, sql, answer, tag, sessions, nodes, rng):
    """Sends a statement, and after some seconds stops it, where that can be done from another node."""
    attacker, administrator = sessions
    node, elsewhere = rng.sample(nodes, 2)
    stop = rng.choice(STOPS)
    tagged = sql.replace(" ", f" /* {tag} */ ", 1)
    call = Call("hostile", name, tagged, {"answer": answer, "stop": stop})
    if stop == "statement_timeout":
        call.facts.update(settings={stop: f"'{TIMEOUT_S}s'"}, timeout_s=TIMEOUT_S)
    sender = threading.Thread(target=attacker.send, args=(call, node))
    sender.start()
    sender.join(rng.uniform(3, 8))
    if sender.is_alive() and stop != "statement_timeout":
        call.facts["stopped_at"] = now()
        if stop == "cancel request":
            attacker.cancel(node)
        else:
            search = f"SELECT pid FROM pg_stat_activity WHERE query LIKE '{tagged.split('*/')[0]}%'"
            for (pid,) in administrator.send(Call("stop", name, search), elsewhere).rows:
                administrator.send(Call("stop", name, f"SELECT {stop}({pid})"), elsewhere)
    sender.join()
