"""A chain of shops: the tables, captures and questions that the clients use.

Loads race with captures, and replacements with questions, so the judge cannot know beforehand
which data an answer is about. Every answer therefore says so itself. A capture selects its own
`version` as a constant. Load number n of a table holds one row whose `mark` is 2**n and which no
scenario removes, so the `marks` of an answer add up to the set of loads that it saw. The judge
checks that this version and this set were allowed, and then reruns on exactly that set.
"""

from .record import Call

LOADS_PER_TABLE = 60
SHOPS, PRODUCTS = 40, 30
REGIONS = ["north", "south", "east", "west", "isles"]
KINDS = ["food", "tools", "books", "toys"]

SALES = (
    "load integer, sale_id bigint, shop_id integer, product_id integer, quantity integer, "
    "discount numeric(3,2), mark bigint"
)
DIMENSIONS = {
    "shops": "shop_id integer, region text, trading boolean",
    "products": "product_id integer, kind text, price numeric(9,2), listed boolean",
}

# The operators that a why-not answer may name.
JOIN = "USING (product_id)"
CONDITIONS = ["sh.trading", "p.listed", "s.quantity >= $least"]
OPERATORS = [JOIN, *CONDITIONS]
DEFAULT_LEAST = 2

MEASURES = [
    "avg(s.quantity * p.price)",
    "max(s.quantity * p.price)",
    "count(DISTINCT s.shop_id)",
    "sum(round(p.price * (1 - s.discount), 1))",
]

# How often each setting sends these small tables down a route that is meant for large ones.
ROUTES = [("long_scan_terms", 0, 0.3), ("gather_limit_rows", 0, 0.1), ("fast_paths", "off", 0.1)]


def route(rng):
    return {setting: value for setting, value, share in ROUTES if rng.random() < share}


def create_table(name, columns, placement):
    sql = f"CREATE TABLE {name} ({columns}) DISTRIBUTED {placement}"
    return Call("create table", name, sql, {"columns": columns})


def drop_table(name):
    return Call("drop table", name, f"DROP TABLE IF EXISTS {name}")


def dimension_rows(name, rng):
    """Shop 0 and product 0 pass every condition, for the marked rows' sake."""
    if name == "shops":
        return [(0, "office", True)] + [
            (shop, REGIONS[shop % 5], shop % 5 != 4 and rng.random() < 0.9)
            for shop in range(1, SHOPS)
        ]
    return [(0, "stamps", 1, True)] + [
        (product, KINDS[product % 4], rng.randrange(50, 9999) / 100, product % 4 != 3)
        for product in range(1, PRODUCTS)
    ]


def sales_rows(number, count, rng):
    """A few rows name a product that does not exist, or have no discount."""
    return [(number, number * 10_000, 0, 0, 100, 0, 2**number)] + [
        (
            number,
            number * 10_000 + row,
            rng.randrange(1, SHOPS),
            rng.randrange(1, PRODUCTS + 2),
            rng.randrange(1, 10),
            None if rng.random() < 0.03 else rng.randrange(0, 40) / 100,
            0,
        )
        for row in range(1, count)
    ]


def load(table, number, rows, by_insert=False):
    csv = "".join(",".join("" if v is None else str(v) for v in row) + "\n" for row in rows)
    sql = f"COPY {table} FROM STDIN (FORMAT csv)"
    if by_insert:
        sql = f"INSERT INTO {table} VALUES {', '.join(map(str, rows))}".replace("None", "NULL")
    return Call("load", table, sql, {"number": number, "csv": csv})


def scan(table):
    sql = (
        "SELECT load, count(*) AS sales, sum(mark) AS marks, "
        f"sum(sale_id * quantity + shop_id * product_id * discount) AS total FROM {table} GROUP BY 1"
    )
    return Call("scan", table, sql)


def shuffled_join(table):
    """A join off the distribution key. No sale has two partners, so each mark still counts once."""
    sql = (
        "SELECT a.load, sum(a.mark) AS marks, sum(b.shop_id) AS shops "
        f"FROM {table} a LEFT JOIN {table} b ON b.sale_id = a.sale_id + a.quantity GROUP BY 1"
    )
    return Call("scan", table, sql, {"settings": {"gather_limit_rows": 0}})


def regrouped_join(table, rng):
    """Joins and groups off the key. A row that is lost or doubled changes its group's total."""
    key = f"sale_id % {rng.choice([5003, 70_001])}"
    groups = f"SELECT {key} AS k, count(*) AS n, sum(quantity) AS units FROM {table} GROUP BY 1"
    sql = (
        "SELECT s.load, count(*) AS sales, sum(s.mark) AS marks, "
        f"sum(s.sale_id * g.n + g.units) AS total FROM {table} s "
        f"JOIN ({groups}) g ON g.k = s.{key} GROUP BY 1"
    )
    return Call("scan", table, sql, {"settings": {"gather_limit_rows": 0}})


def query(capture, least="$least", relaxed=()):
    """The query of the capture with these facts, with the `relaxed` operators relaxed."""
    conditions = [condition for condition in CONDITIONS if condition not in relaxed] or ["true"]
    return (
        f"SELECT {capture['version']} AS version, sh.region, p.kind, count(*) AS sales, "
        "sum(s.mark) AS marks, sum(s.quantity * p.price * (1 - s.discount)) AS takings, "
        f"{capture['measure']} AS measure "
        f"FROM {capture['table']} s LEFT JOIN shops sh USING (shop_id) "
        f"{'LEFT JOIN' if JOIN in relaxed else 'JOIN'} products p {JOIN} "
        f"WHERE {' AND '.join(conditions)} GROUP BY sh.region, p.kind"
    ).replace("$least", str(least))


def create_capture(name, version, table, replace, rng):
    """Most captures keep every level beside its shards, so that a scenario asks every node."""
    facts = {"version": version, "table": table, "measure": rng.choice(MEASURES)}
    facts["settings"] = {"merge_limit_terms": 0 if rng.random() < 0.7 else "DEFAULT", **route(rng)}
    sql = (
        f"CREATE {'OR REPLACE ' * replace}CAPTURE {name} AS {query(facts)} ALLOW ("
        "UPDATE products SET price; INSERT INTO products; UPDATE shops SET region; "
        f"UPDATE {table} SET discount; DELETE FROM {table} BY (quantity); "
        f"SET $least integer DEFAULT {DEFAULT_LEAST} BETWEEN 1 AND 9; WHY NOT)"
    )
    return Call("create capture", name, sql, facts)


def drop_capture(name):
    return Call("drop capture", name, f"DROP CAPTURE IF EXISTS {name}")


def scenario(table, count, rng):
    """Facts and a `WHAT IF` prefix for `count` changes, each of another class."""
    factor, kind = rng.randrange(500, 1500) / 1000, rng.choice(KINDS)
    region, shop = rng.choice(REGIONS), rng.randrange(1, SHOPS)
    discount, remainder = rng.randrange(99) / 100, rng.randrange(7)
    changes = [
        f"UPDATE products SET price = price * {factor} WHERE kind = '{kind}'",
        f"INSERT INTO products VALUES ({PRODUCTS}, 'maps', {rng.randrange(9999) / 100}, true)",
        f"UPDATE shops SET region = '{region}' WHERE shop_id = {shop}",
        f"UPDATE {table} SET discount = {discount} WHERE sale_id % 7 = {remainder}",
        f"DELETE FROM {table} WHERE quantity = {rng.randrange(1, 10)}",
        None,
    ]
    chosen = rng.sample(changes, count)
    facts = {"changes": [change for change in chosen if change], "least": DEFAULT_LEAST}
    facts["settings"] = route(rng)
    if any(table in change for change in facts["changes"]):
        facts["table"] = table
    statements = list(facts["changes"])
    if None in chosen:
        facts["least"] = rng.randrange(1, 10)
        statements.append(f"SET $least = {facts['least']}")
    return facts, f"WHAT IF ({'; '.join(statements)}) " if statements else ""


def is_aside(call, capture):
    """Whether a scenario changes a sales table that the capture does not read.

    That happens when the capture was replaced by one of another table.
    """
    return call.facts.get("table", capture.facts["table"]) != capture.facts["table"]


def changes_felt(call, capture):
    """A statement on a table that the capture does not read is run, and has no effect on it."""
    changes = call.facts["changes"]
    if is_aside(call, capture):
        return [change for change in changes if call.facts["table"] not in change.split()]
    return changes


def what_if(name, table, rng):
    facts, prefix = scenario(table, rng.choice([0, 1, 1, 1, 2, 3]), rng)
    return Call("what if", name, f"{prefix}SELECT * FROM {name}", facts)


def what_if_with_subquery(name, table, rng):
    """It is declared, and its statement reads every shard of the capture's own table."""
    facts, _ = scenario(table, 0, rng)
    sold = f"SELECT product_id FROM {table} WHERE sale_id % 99991 = {rng.randrange(1, 99991)}"
    facts["changes"] = [f"UPDATE products SET price = price * 2 WHERE product_id IN ({sold})"]
    return Call("what if", name, f"WHAT IF ({facts['changes'][0]}) SELECT * FROM {name}", facts)


def rerun(name, table, rng):
    """No class admits its statement, so it is answered from the versions that are pinned."""
    facts, _ = scenario(table, 0, rng)
    changes = [f"UPDATE {table} SET quantity = quantity + 1 WHERE shop_id = {rng.randrange(SHOPS)}"]
    facts.update(changes=changes, table=table)
    return Call("rerun", name, f"WHAT IF ({changes[0]}) SELECT * FROM {name}", facts)


def explain(name, table, rng):
    """Tells on how many nodes such a scenario is read, and so whether the gather is being tested."""
    facts, prefix = scenario(table, rng.choice([1, 2]), rng)
    return Call("explain", name, f"EXPLAIN {prefix}SELECT * FROM {name}", facts)


def why_not(name, table, rng):
    facts, prefix = scenario(table, rng.choice([0, 1]), rng)
    region = f"region = '{rng.choice(REGIONS)}'"
    facts["question"] = rng.choice(
        [
            f"{region} AND kind = '{rng.choice(KINDS)}'",
            f"{region} AND kind IS NULL",
            f"{region} AND sales > {rng.randrange(200)}",
            f"kind = '{rng.choice(KINDS)}' AND takings > {rng.randrange(40_000)}",
        ]
    )
    return Call("why not", name, f"{prefix}WHY NOT {name} WHERE {facts['question']}", facts)


def list_captures():
    return Call("list", "", "SELECT name, state, reason FROM whatif.captures")


def health():
    return Call("health", "", "SELECT under_replicated, nodes_up FROM whatif.health")
