"""The tables of both workloads as Parquet files, made by DuckDB.

A row depends only on its number, so each machine makes its own part of the calls, and all of the other tables. The
traffic has the same shape as that of crates/larkspur. Calls also name the number that was called, and a third of those
belong to other networks.
"""

import duckdb

CALLS_PER_CUSTOMER = 300
CUSTOMERS_A_FILE = 250_000
# u(i, k) is the k-th uniform draw in [0, 1) for row i.
DRAW = "CREATE MACRO u(i, k) AS (hash(hash(i * 16 + k) + 1::hugeint) >> 11) / 9007199254740992.0"

SMALL_TABLES = {
    "plans": """
        SELECT i::int AS plan_id, 'Plan ' || i AS name, ['prepaid', 'family', 'business', 'iot'][1 + i % 4] AS family,
               (0.000500 + floor(u(i, 1) * 4500)::int * 0.000001)::decimal(10, 6) AS rate,
               (floor(u(i, 2) * 500)::int * 0.0001)::decimal(8, 4) AS setup_fee,
               (5 + i % 8 * 2.5)::decimal(8, 2) AS monthly_fee, (i % 8 * 900)::int AS included_seconds
        FROM range(1, 201) t(i)""",
    "periods": """
        SELECT period, from_hour::int AS from_hour, to_hour::int AS to_hour, factor::decimal(4, 2) AS factor
        FROM (VALUES ('night', 0, 7, 0.50), ('day', 7, 18, 1.20), ('evening', 18, 24, 0.85))
             t(period, from_hour, to_hour, factor)""",
    "routes": """
        SELECT ['local', 'national', 'international', 'roaming'][1 + i % 4] AS kind, (i // 4)::int AS plan_id,
               floor(u(i, 1) * 60)::int AS carrier_id
        FROM range(4, 804) t(i)""",
    "carriers": """
        SELECT i::int AS carrier_id, ['EUR', 'USD', 'GBP', 'CHF'][1 + i % 4] AS currency,
               (0.000100 + floor(u(i, 2) * 900)::int * 0.000001)::decimal(10, 6) AS cost
        FROM range(60) t(i)""",
    "exchange": """
        SELECT ['EUR', 'USD', 'GBP', 'CHF'][1 + i % 4] AS currency, (1 + i // 4)::int AS month,
               (0.8 + floor(u(i, 3) * 4000)::int * 0.0001)::decimal(8, 4) AS worth
        FROM range(48) t(i)""",
    "price_sheet": """
        SELECT i::int AS plan_id, (0.000400 + floor(u(i, 4) * 4000)::int * 0.000001)::decimal(10, 6) AS rate
        FROM range(1, 201, 2) t(i)""",
    "at_risk": "SELECT i::bigint AS customer_id FROM range({customers}) t(i) WHERE u(i, 0) < 0.03",
}
CUSTOMERS = """
    SELECT i::bigint AS customer_id,
           CASE WHEN i % 20 < 7 THEN 'Capital' WHEN i % 20 = 7 THEN 'Highlands' WHEN i % 20 = 8 THEN 'Islands'
                ELSE 'Region ' || (1 + floor(pow(u(i, 3), 2) * 17)::int) END AS region,
           ['consumer', 'student', 'senior', 'small business', 'enterprise'][1 + floor(pow(u(i, 4), 2) * 5)::int] AS segment,
           CASE WHEN i % 20 = 8 THEN 999 ELSE 1 + floor(pow(u(i, 5), 3) * 200)::int END AS plan_id,
           CASE WHEN i >= 20 AND u(i, 6) < 0.04 THEN 'suspended' ELSE 'active' END AS status,
           DATE '2016-01-01' + floor(u(i, 7) * 3650)::int AS joined
    FROM range({first}, {end}) t(i)"""
CALLS = """
    WITH drawn AS (
        SELECT i, u(i, 8) < 0.30 AS rush, floor(pow(u(i, 9), 2) * {customers} / 20)::bigint AS block
        FROM range({first}, {end}) t(i)),
    placed AS (
        SELECT i, block * 20 + floor(u(i, 10) * CASE WHEN rush THEN 7 ELSE 20 END)::int AS customer_id, {time} AS started_at
        FROM drawn)
    SELECT i::bigint AS call_id, customer_id, started_at, (1 + floor(-200 * ln(1 - u(i, 12))))::int AS seconds,
           ['local', 'national', 'international', 'roaming'][1 + floor(pow(u(i, 13), 2.5) * 4)::int] AS kind,
           (CASE WHEN u(i, 14) < 0.05 THEN 0.100 ELSE 0 END)::decimal(4, 3) AS discount,
           u(i, 15) >= 0.02 AND NOT (customer_id % 20 = 7 AND month(started_at) = 3) AS billable,
           floor(pow(u(i, 0), 2) * {customers} * 2.25)::bigint AS called_id
    FROM placed"""
THE_YEAR = """CASE WHEN rush THEN TIMESTAMP '2026-12-01' + to_seconds(floor(u(i, 11) * 31 * 86400)::int)
                   ELSE TIMESTAMP '2026-01-01' + to_seconds(floor(u(i, 11) * 365 * 86400)::int) END"""
THE_NEXT_DAY = "TIMESTAMP '2027-01-01' + to_seconds(floor(u(i, 11) * 86400)::int)"
HOT_KEY = "SELECT * REPLACE (CASE WHEN call_id % 10 < 3 THEN 0 ELSE customer_id END AS customer_id) FROM '{path}'"


def customer_count(calls):
    return max(200, calls // CALLS_PER_CUSTOMER // 20 * 20)


def write(folder, calls, host, part, parts):
    """All the small tables, and part number `part` of the year's calls, the next day's and the hot key's.

    A machine that is to keep no calls has None for its part. Its calls lie in folders that are named after it.
    """
    database, customers = duckdb.connect(), customer_count(calls)
    database.execute(DRAW)

    def copy(query, name):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        database.execute(f"COPY ({query}) TO '{folder / name}' (COMPRESSION zstd, COMPRESSION_LEVEL 1)")

    for table, query in SMALL_TABLES.items():
        copy(query.format(customers=customers), f"{table}/all.parquet")
    for first in range(0, customers, CUSTOMERS_A_FILE):
        copy(CUSTOMERS.format(first=first, end=min(customers, first + CUSTOMERS_A_FILE)), f"customers/{first:09}.parquet")
    if part is None:
        return

    def share(first, count, piece, pieces):
        return dict(customers=customers, first=first + count * piece // pieces, end=first + count * (piece + 1) // pieces)

    for quarter in range(4):
        name = f"{host}/{quarter}.parquet"
        copy(CALLS.format(time=THE_YEAR, **share(0, calls, 4 * part + quarter, 4 * parts)), f"calls/{name}")
        copy(HOT_KEY.format(path=folder / "calls" / name), f"hot_calls/{name}")
    copy(CALLS.format(time=THE_NEXT_DAY, **share(calls, calls // 365, part, parts)), f"next_day/{host}/all.parquet")
