"""An invented electricity retailer: meter readings, accounts and prices for the first half of 2026."""

import argparse
from pathlib import Path

import duckdb


def tables(rows: int) -> dict[str, str]:
    """Each table's query. A query may read the tables before it."""
    accounts = max(600, rows // 200)
    return {
        "calendar": """
            SELECT d AS cal_date, date_trunc('month', d)::DATE AS month_start,
                   CASE WHEN isodow(d) > 5 OR d IN ('2026-01-01', '2026-04-03', '2026-04-06', '2026-05-04')
                        THEN 'rest' ELSE 'work' END AS day_type
            FROM (SELECT DATE '2026-01-01' + i::INTEGER AS d FROM range(181) t(i))""",
        "periods": "SELECT month_start, max(cal_date) AS month_end FROM calendar GROUP BY 1 ORDER BY 1",
        "time_bands": """
            SELECT day_type, h::INTEGER AS hour_no,
                   CASE WHEN h < 7 THEN 'night' WHEN day_type = 'work' AND h BETWEEN 16 AND 19 THEN 'peak'
                        ELSE 'day' END AS band
            FROM (VALUES ('work'), ('rest')) d(day_type), range(24) t(h) ORDER BY 1, 2""",
        "regions": f"""
            SELECT i::INTEGER AS region_id,
                   ['Capital', 'Midvale', 'Eastmarch', 'Westmoor', 'Northfell', 'Southdown', 'Estuary', 'Lakes',
                    'Fens', 'Borders', 'Uplands', 'Isles'][i] AS region,
                   (1.04 + u(i, 1) * 0.07)::DECIMAL(5, 3) AS loss_factor,
                   (0.24 + u(i, 2) * 0.04)::DECIMAL(7, 4) AS cap_unit_rate,
                   (0.45 + u(i, 3) * 0.2)::DECIMAL(7, 4) AS cap_standing,
                   ({accounts} * (8 + u(i, 4) * 4) / sqrt(i))::DECIMAL(14, 2) AS transmission_cost
            FROM range(1, 13) t(i)""",
        "network_rates": """
            SELECT region_id, band, (base * (0.8 + u(region_id * 3 + n, 5) * 0.5))::DECIMAL(7, 4) AS rate
            FROM regions, (VALUES (0, 'night', 0.004), (1, 'day', 0.022), (2, 'peak', 0.11)) b(n, band, base)
            ORDER BY 1, 2""",
        "tariffs": """
            SELECT i::INTEGER AS tariff_id, family || '-' || i AS tariff, family,
                   (0.4 + u(i, 6) * 0.3 + (i > 40)::INTEGER * 0.9)::DECIMAL(7, 4) AS standing_charge,
                   CASE WHEN i % 3 <> 0 THEN (0.04 + u(i, 7) * 0.11)::DECIMAL(7, 4) END AS export_rate,
                   CASE WHEN i % 4 = 1 OR i > 40 THEN (25 + pick(i, 8, 6) * 5)::DECIMAL(8, 2) END AS monthly_minimum
            FROM (SELECT i, CASE WHEN i > 40 THEN 'business'
                                 ELSE ['green', 'variable', 'fixed', 'ev'][1 + i % 4] END AS family
                  FROM range(1, 61) t(i))""",
        "unit_rates": """
            SELECT tariff_id, band, valid_from, valid_to,
                   ((0.21 + u(tariff_id, 9) * 0.07) * CASE WHEN family = 'fixed' THEN 1 ELSE drift END
                    * CASE WHEN family = 'ev' AND band = 'night' THEN 0.35 ELSE shape END)::DECIMAL(7, 4) AS rate
            FROM tariffs, (VALUES ('night', 0.65), ('day', 1.0), ('peak', 1.45)) b(band, shape),
                 (VALUES (DATE '2025-10-01', DATE '2026-01-01', 0.97), (DATE '2026-01-01', DATE '2026-04-01', 1.0),
                         (DATE '2026-04-01', NULL, 1.06)) v(valid_from, valid_to, drift)
            ORDER BY 1, 2, 3""",
        "blocks": """
            SELECT tariff_id, block_no, from_kwh, to_kwh,
                   ((0.21 + u(tariff_id, 9) * 0.07) * step)::DECIMAL(7, 4) AS rate
            FROM tariffs, (VALUES (1, 0, 120, 0.85), (2, 120, 350, 1.05), (3, 350, 800, 1.2), (4, 800, NULL, 1.35))
                          b(block_no, from_kwh, to_kwh, step)
            WHERE family <> 'business' ORDER BY 1, 2""",
        "wholesale_prices": """
            SELECT cal_date, h::INTEGER AS hour_no,
                   (CASE WHEN h < 7 THEN 55 WHEN h BETWEEN 16 AND 19 THEN 135 ELSE 85 END
                    * (1.25 - month(cal_date) * 0.07) * (0.6 + u(dayofyear(cal_date), 10) * 0.8)
                    + 600 * pow(u(dayofyear(cal_date) * 24 + h, 11), 60)
                    - 40 * u(dayofyear(cal_date) * 24 + h, 12))::DECIMAL(8, 2) AS price_mwh
            FROM calendar, range(24) t(h) ORDER BY 1, 2""",
        "brokers": """
            SELECT i::INTEGER AS broker_id, 'broker-' || i AS broker,
                   ['national', 'comparison', 'local'][1 + i % 3] AS channel,
                   (0.003 + u(i, 13) * 0.012)::DECIMAL(6, 4) AS uplift,
                   CASE WHEN i % 5 <> 0 THEN (40 + pick(i, 14, 12) * 20)::DECIMAL(10, 2) END AS account_cap,
                   (15 + pick(i, 15, 6) * 5)::DECIMAL(8, 2) AS signing_fee
            FROM range(1, 81) t(i)""",
        "broker_bonuses": f"""
            SELECT (share * {accounts})::INTEGER AS min_accounts, bonus::DECIMAL(5, 3) AS bonus
            FROM (VALUES (0, 0), (0.004, 0.03), (0.01, 0.06), (0.03, 0.1)) b(share, bonus)""",
        "accounts": f"""
            SELECT i::INTEGER AS account_id, segment, 1 + skewed(i, 17, 12, 1.8) AS region_id,
                   CASE WHEN segment = 'home' THEN 1 + skewed(i, 18, 40, 2.2)
                        ELSE 41 + skewed(i, 18, 20, 1.6) END AS tariff_id,
                   CASE WHEN u(i, 19) < CASE WHEN segment = 'home' THEN 0.3 ELSE 0.8 END
                        THEN 1 + skewed(i, 20, 80, 2.5) END AS broker_id,
                   CASE WHEN u(i, 21) < 0.68 THEN 'debit' WHEN u(i, 21) < 0.88 THEN 'invoice'
                        ELSE 'prepay' END AS pay_method,
                   CASE WHEN i > 5 AND u(i, 22) < 0.12 THEN DATE '2026-01-01' + pick(i, 23, 100)
                        ELSE DATE '2025-12-31' - skewed(i, 23, 2500, 2) END AS joined_on,
                   CASE WHEN i > 5 AND u(i, 24) < 0.08 THEN DATE '2026-04-15' + pick(i, 25, 76) END AS left_on,
                   segment = 'home' AND u(i, 26) < 0.13 AS supported,
                   CASE WHEN pay_method = 'debit'
                        THEN ((45 + pick(i, 27, 20) * 5) * CASE WHEN segment = 'home' THEN 1 ELSE 4 END)::DECIMAL(10, 2)
                   END AS monthly_debit,
                   (u(i, 28) * 400 - 180)::DECIMAL(10, 2) AS opening_balance
            FROM (SELECT i, CASE WHEN i <= 5 OR u(i, 16) < 0.02 THEN 'industrial' WHEN u(i, 16) < 0.16 THEN 'trade'
                                 ELSE 'home' END AS segment
                  FROM range(1, {accounts + 1}) t(i))""",
        # Five chains with many sites send an eighth of all readings.
        "readings": f"""
            WITH drawn AS (
                SELECT i, CASE WHEN u(i, 30) < 0.125 THEN 1 + skewed(i, 31, 5, 2)
                               ELSE 6 + skewed(i, 31, {accounts - 5}, 1.35) END AS account_id,
                       CASE WHEN u(i, 32) < 0.15 THEN 16 + pick(i, 33, 5) ELSE pick(i, 33, 24) END AS hour_no
                FROM range(1, {rows + 1}) t(i)
            ), dated AS (
                SELECT i, account_id, hour_no, segment, greatest(joined_on, DATE '2026-01-01') AS first_day,
                       first_day + pick(i, 34, coalesce(left_on, DATE '2026-06-30') - first_day + 1) AS read_on
                FROM drawn JOIN accounts USING (account_id)
            )
            SELECT i AS reading_id, account_id, read_on, hour_no,
                   CASE WHEN u(i, 35) >= 0.006 THEN
                       ((1 + 28 * pow(u(i, 36), 2)) * (0.5 + u(account_id, 37)) * (1.3 - month(read_on) * 0.08)
                        * CASE segment WHEN 'home' THEN 1 WHEN 'trade' THEN 4 ELSE 12 END)::DECIMAL(9, 3)
                   END AS import_kwh,
                   CASE WHEN u(account_id, 38) < 0.18 AND hour_no BETWEEN 8 AND 17
                        THEN (u(i, 39) * (6 + month(read_on) * 4))::DECIMAL(9, 3) END AS export_kwh,
                   CASE WHEN import_kwh IS NULL THEN NULL WHEN u(i, 40) < 0.9 THEN 'actual'
                        WHEN u(i, 40) < 0.985 THEN 'estimated' ELSE 'disputed' END AS quality
            FROM dated ORDER BY read_on, hour_no, i""",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, required=True, help="number of readings")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", type=Path, required=True)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    offset = (args.seed % 2**30) << 32
    with duckdb.connect(config={"threads": 2}) as db:
        db.execute("SET enable_progress_bar = false")
        # u(key, stream) is uniform in [0, 1), and depends only on its arguments and the seed.
        db.execute(f"CREATE MACRO u(i, k) AS (hash(i::BIGINT * 64 + k + {offset}) % 1000000007) / 1000000007.0")
        db.execute("CREATE MACRO pick(i, k, n) AS floor(u(i, k) * n)::INTEGER")
        db.execute("CREATE MACRO skewed(i, k, n, p) AS floor(pow(u(i, k), p) * n)::INTEGER")
        for name, query in tables(args.rows).items():
            path = str(args.out / f"{name}.parquet").replace("'", "''")
            db.execute(f"COPY ({query}) TO '{path}' (COMPRESSION zstd)")
            db.execute(f"CREATE VIEW {name} AS FROM '{path}'")


if __name__ == "__main__":
    main()
