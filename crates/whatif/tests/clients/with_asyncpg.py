import asyncio
from decimal import Decimal

import asyncpg
from checks import DOUBLED, URL, check, expect, expect_doubled, run_checks


def with_pool(use):
    async def run():
        async with asyncpg.create_pool(URL, min_size=2, max_size=2) as pool:
            await use(pool)

    asyncio.run(run())


@check
def scenario():
    """reads scenarios through a pool"""

    async def use(pool):
        sql = "WHAT IF (UPDATE plans SET rate = rate * $1) SELECT * FROM revenue"
        for rows in await asyncio.gather(*(pool.fetch(sql, Decimal(2)) for _ in range(8))):
            expect_doubled(rows)
        expect(await pool.fetchval("SELECT count(*) FROM plans WHERE plan_id = ANY($1)", [1, 7]), 1)
        expect(await pool.fetchval("SELECT count(*) FROM plans WHERE name = ANY($1::text[])", ["Plus", None]), 1)

    with_pool(use)


@check
def cursor():
    """iterates over a cursor"""

    async def use(pool):
        async with pool.acquire() as db, db.transaction():
            expect_doubled([row async for row in db.cursor(DOUBLED, prefetch=1)])

    with_pool(use)


@check
def batch():
    """loads records by binary `COPY`; `executemany` is atomic"""

    async def use(pool):
        await pool.execute("CREATE TABLE sheet (id integer NOT NULL, price numeric(6,2))")
        await pool.copy_records_to_table("sheet", records=[(1, Decimal("1.005")), (2, None)])
        await pool.executemany("INSERT INTO sheet VALUES ($1)", [(3,), (4,)])
        try:
            await pool.executemany("INSERT INTO sheet VALUES ($1)", [(5,), (None,)])
        except asyncpg.NotNullViolationError:
            pass
        expect(tuple(await pool.fetchrow("SELECT count(*), sum(price) FROM sheet")), (4, Decimal("1.01")))

    with_pool(use)


run_checks()
