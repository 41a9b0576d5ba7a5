"""Stories for `history.py` about data that moves: layers, masks, clones and grants."""

from story import HALFWAY, Expected, Probe, Step, Story

GONE, DENIED = "ERROR 42P01", "ERROR 42501"
WORN = [
    "CREATE TABLE worn AS SELECT id, item, units FROM big WHERE id <= 30000",
    "CREATE CAPTURE wear AS SELECT item, sum(units) AS total FROM worn GROUP BY 1 ALLOW (DELETE FROM worn)",
    "DELETE FROM worn WHERE id % 199 = 0",
    "REFRESH CAPTURE wear",
]


def layers_story(placement: str = "") -> Story:
    """Two captures are refreshed together. The secret ends up masked, both in a first layer and in a later one."""

    def rows(condition: str, secret: str) -> str:
        note = f"CASE WHEN id IN (7, 30007) THEN {secret} ELSE left(note, 8) END AS note"
        return f"SELECT id, id % 600 AS customer, item, units, {note} FROM big WHERE {condition}"

    def tables(secret: str, placed: str = "") -> list[str]:
        customers = f"CREATE TABLE @c {placed} AS SELECT i AS customer, i % 7 AS region FROM generate_series(0, 599) i"
        return [f"CREATE TABLE @t {placed} AS {rows('id <= 30000', secret)}", customers]

    def more(secret: str) -> str:
        """So many that their layer is merged in the background."""
        return f"INSERT INTO @t {rows('id BETWEEN 30001 AND 39000', secret)}"

    def totals(of: str = "@") -> str:
        return (
            "SELECT region, count(*) AS n, sum(units * rate) AS total, max(note) AS note "
            f"FROM {of}t JOIN {of}c USING (customer) JOIN prices USING (item) GROUP BY 1"
        )

    def bills(of: str = "@") -> str:
        return (
            "SELECT customer, round(greatest(sum(units * rate) - 8000, 0) / 7, 1) AS bill "
            f"FROM {of}t JOIN prices USING (item) GROUP BY 1"
        )

    def copies(name: str) -> str:
        return f"CREATE TABLE {name}t AS TABLE @t; CREATE TABLE {name}c AS TABLE @c"

    def asked(promise: str, change: str, select: str, stages: range, pin: str = "@pin", first: str = "") -> Probe:
        theirs = f"{change.format(pin)}; {select}"
        return Probe(promise, f"{first}WHAT IF ({change.format('@')}) {select}", lambda s: theirs if s in stages else GONE)

    ours, theirs = "'z' || md5('@')", "'z'"
    refresh = Step("REFRESH CAPTURE @, @b", "TRUNCATE @pint, @pinc; INSERT INTO @pint TABLE @t; INSERT INTO @pinc TABLE @c")
    merge = (
        "MERGE INTO @t t USING (SELECT id * 200 AS id, item, units FROM sales WHERE id <= 220) s ON t.id = s.id "
        "WHEN MATCHED AND s.units > 80 THEN DELETE WHEN MATCHED THEN UPDATE SET units = t.units + s.units "
        "WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.units, s.item, 9, 'a')"
    )
    allow = "ALLOW (UPDATE prices SET rate; DELETE FROM @t"
    steps = [
        Step(tables(ours, placement), tables(theirs)),
        Step(
            f"CREATE CAPTURE @ AS {totals()} {allow}; UPDATE @c SET region)",
            f"{copies('@pin')}; CREATE VIEW @ AS {totals('@pin')}",
        ),
        Step(f"CREATE CAPTURE @b AS {bills()} {allow} BY (item))", f"CREATE VIEW @b AS {bills('@pin')}"),
        Step(more(ours), more(theirs)),
        refresh,
        Step("CREATE CAPTURE @k CLONE @", f"{copies('@kept')}; CREATE VIEW @k AS {totals('@kept')}"),
        Step("UPDATE @t SET units = units + 3, customer = 5 WHERE id % 197 = 0"),
        refresh,
        Step([merge, "UPDATE @c SET region = 7 WHERE customer = 11"]),
        refresh,
        Step(["UPDATE @t SET note = 'a' WHERE id = 7", "DELETE FROM @t WHERE id = 30007"]),
        refresh,
        Step("DROP CAPTURE @k", "DROP VIEW @k"),
        HALFWAY,
        Step("PURGE TABLE @t", ""),
    ]
    regions, end = "SELECT region, n, total, left(note, 1) FROM @", len(steps) + 1
    dearer, fewer = "UPDATE prices SET rate = rate * 1.1 WHERE item = 7", "DELETE FROM {}t WHERE id % 3 = 0"
    cached = "SET shrink_thresholds = 10000; SET long_scan_terms = 0; SET level_cache = wait; "
    return steps, [
        Probe("P84", "SELECT count(*), sum(id % 13 * units), sum(customer), left(max(note), 1) FROM @t"),
        Probe("P81", "SELECT (SELECT sum(total * (1 + region)) FROM @), (SELECT sum(bill * customer) FROM @b)"),
        asked("P80", fewer, regions, range(2, end)),
        asked("P80", "UPDATE {}c SET region = 0 WHERE customer = 5", regions, range(2, end)),
        asked("P80", dearer, "SELECT * FROM @b", range(3, end)),
        asked("P76", dearer + "; DELETE FROM {}t WHERE item = 4", regions, range(2, end), first=cached),
        asked("P76", "DELETE FROM {}t WHERE id IN (197, 400, 30008)", regions, range(2, end), first=cached),
        asked("P82", fewer, f"{regions}k", range(6, 13), pin="@kept"),
        asked("P82", "UPDATE {}t SET item = id % 5", f"{regions}k", range(6, 13), pin="@kept"),
    ]


def keyed_story() -> Story:
    """The same with each customer in one shard, so that a question which names some goes to theirs alone."""

    def asked(change: str, select: str, made: int = 3) -> Probe:
        theirs = f"{change.format('@pin')}; {select}"
        return Probe("P79", f"WHAT IF ({change.format('@')}) {select}", lambda stage: GONE if stage < made else theirs)

    (steps, probes), named = layers_story("DISTRIBUTED BY (customer)"), "WHERE customer IN (5, 197, 400)"
    return steps, [
        *probes,
        Probe("P79", f"SELECT customer, count(*), sum(units) FROM @t {named} GROUP BY 1"),
        asked("UPDATE prices SET rate = rate * 1.1", f"SELECT * FROM @b {named}"),
        asked("DELETE FROM {}t WHERE item = 4", "SELECT * FROM @b WHERE customer = 5"),
        asked(f"DELETE FROM {{}}t {named}", "SELECT region, n, total FROM @", made=2),
    ]


def clone_story() -> Story:
    """A clone still shares its first layer with its source when both are purged. The secret's row adds to no total."""

    def rows(condition: str, secret: str = "'z'") -> str:
        note = f"CASE id WHEN 101 THEN {secret} ELSE left(note, 8) END AS note"
        return f"SELECT id, item, units, {note} FROM big WHERE {condition}"

    def totals(table: str) -> str:
        return f"SELECT item, sum(units) AS total, max(note) FROM {table} GROUP BY 1"

    def asked(name: str, made: int, refreshed: int) -> Probe:
        """`PURGE` refreshes the source."""

        def theirs(stage: int) -> Expected:
            most = 20000 if stage < refreshed else 20100
            kept = f"SELECT item, sum(units) FROM big WHERE id <= {most} AND id NOT IN (5, 77, 20050) GROUP BY 1"
            return GONE if stage < made else kept

        return Probe("P82", f"WHAT IF (DELETE FROM @s WHERE id IN (5, 77, 20050)) SELECT item, total FROM {name}", theirs)

    ours, first = "'z' || md5('@')", "id <= 20000"
    return [
        Step(f"CREATE TABLE @s AS {rows(first, ours)}", ""),
        Step(f"CREATE CAPTURE @ AS {totals('@s')} ALLOW (DELETE FROM @s)", ""),
        Step("CREATE CAPTURE @k CLONE @", ""),
        Step(f"INSERT INTO @s {rows('id BETWEEN 20001 AND 20100')}", ""),
        Step("REFRESH CAPTURE @k", ""),
        Step("DELETE FROM @s WHERE id = 101", ""),
        HALFWAY,
        Step("PURGE TABLE @s", ""),
    ], [asked("@", made=2, refreshed=8), asked("@k", made=3, refreshed=5)]


def overtaken_story() -> Story:
    """Three times, a capture is put back to its clone while its new layer is being merged."""

    def rows(condition: str) -> str:
        return f"SELECT id, item, units FROM big WHERE {condition}"

    def theirs(stage: int) -> Expected:
        most = 52000 if stage in (5, 7, 9) else 40000
        return GONE if stage < 2 else f"SELECT sum(units) FROM big WHERE id <= {most} AND id % 3 <> 0"

    texts = [
        f"CREATE TABLE @s AS {rows('id <= 40000')}",
        "CREATE CAPTURE @ AS SELECT item, sum(units) AS total FROM @s GROUP BY 1 ALLOW (DELETE FROM @s)",
        "CREATE CAPTURE @k CLONE @",
        f"INSERT INTO @s {rows('id BETWEEN 40001 AND 52000')}",
    ]
    race = [Step("REFRESH CAPTURE @", "", is_hasty=True), Step("CREATE OR REPLACE CAPTURE @ CLONE @k", "")]
    return [Step(text, "") for text in texts] + race * 3, [
        Probe("P80", "WHAT IF (DELETE FROM @s WHERE id % 3 = 0) SELECT sum(total) FROM @", theirs)
    ]


def lake_story(folder: str) -> Story:
    """The cluster writes files, and then reads them where they lie."""

    def written(number: int) -> str:
        rows = f"SELECT id, item, units FROM big WHERE id % 20 = {number}"
        return f"COPY ({rows}) TO '{folder}/@-{number}.parquet' (FORMAT parquet)"

    def asked(promise: str, ours: str, total: str, made: int, doubled: int) -> Probe:
        def theirs(stage: int) -> Expected:
            return GONE if stage < made else f"SELECT {total} FROM big WHERE id % 20 <= {int(stage >= doubled)}"

        return Probe(promise, ours, theirs)

    texts = [
        written(0),
        f"CREATE EXTERNAL TABLE @e STORED AS parquet LOCATION '{folder}/@-*.parquet' DISTRIBUTED BY (id)",
        "CREATE CAPTURE @ AS SELECT item, sum(units) AS total FROM @e GROUP BY 1 ALLOW (DELETE FROM @e BY (id))",
        written(1),
        "REFRESH CAPTURE @",
    ]
    select = "SELECT sum(total) FROM @"
    return [Step(text, "") for text in texts], [
        asked("P93", "SELECT sum(units) FROM @e", "sum(units)", 2, 4),
        asked("P94", f"WHAT IF (DELETE FROM @e WHERE id < 999) {select}", "sum(units) FILTER (WHERE id >= 999)", 3, 5),
        asked("P94", f"WHAT IF (UPDATE @e SET units = id % 5) {select}", "sum(id % 5)", 3, 5),
    ]


def worn_story() -> Story:
    """After `WORN`, every fault and backup meets masks, however slowly the other stories go."""
    left = "SELECT sum(units) FROM big WHERE id <= 30000 AND id % 199 <> 0"
    return [], [
        Probe("P84", "SELECT sum(units) FROM worn", left),
        Probe("P80", "WHAT IF (DELETE FROM worn WHERE id % 3 = 0) SELECT sum(total) FROM wear", f"{left} AND id % 3 <> 0"),
    ]


def grant_story() -> Story:
    """A user gets a capture through a role, and for a time its tables too."""

    def granted(query: str, stages: range) -> Probe:
        def theirs(stage: int) -> Expected:
            return "ERROR sign-in" if stage in (0, len(texts)) else query if stage in stages else DENIED

        return Probe("P88", query, theirs, "first")

    texts = [
        "CREATE USER @ PASSWORD 'first'",
        "CREATE ROLE @r",
        "GRANT SELECT ON rev TO @r",
        "GRANT @r TO @",
        "GRANT SELECT ON sales, prices TO @",
        "REVOKE @r FROM @",
        "REVOKE SELECT ON sales, prices FROM @",
        "DROP USER @",
    ]
    return [Step(text, "") for text in texts], [
        granted("SELECT * FROM rev", range(4, 6)),
        granted("SELECT sum(units * rate) FROM sales JOIN prices USING (item)", range(5, 7)),
    ]


def points_story() -> Story:
    """More questions about what never changes."""
    sales = "FROM sales JOIN prices p USING (item)"
    swept = (
        "WHAT IF (UPDATE prices SET rate = rate + $by WHERE item = $which) "
        "SWEEP ($which, $by) IN (SELECT item, rate FROM prices) SELECT sum(total) FROM rev"
    )
    points = (
        "SELECT o.item, o.rate, sum(units * (p.rate + CASE p.item WHEN o.item THEN o.rate ELSE 0 END)) "
        f"{sales}, prices o WHERE region <> 6 GROUP BY 1, 2"
    )
    traced = "SELECT sum(rows_dropped) FROM trace('rev', 'region = 2', 'DELETE FROM sales WHERE id < 900')"
    return [], [
        Probe("P21", swept, points),
        Probe("P87", traced, "SELECT count(*) FROM sales WHERE region = 2 AND item = 19 AND id >= 900"),
    ]
