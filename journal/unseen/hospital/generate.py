"""An invented hospital group: a year of charge lines, with patients, insurers' contracts and prices."""

import argparse
from pathlib import Path

import duckdb


def tables(rows: int) -> dict[str, str]:
    """Each table's query. A query may read the tables before it."""
    patients = max(1000, rows // 50)
    clinicians = max(20, rows // 2500)
    return {
        "facilities": f"""
            SELECT i::INTEGER AS facility_id, 'site-' || i AS facility,
                   ['central', 'north', 'coast', 'valley'][1 + (i - 1) % 4] AS district,
                   (0.9 + u(i, 1) * 0.3)::DECIMAL(4, 2) AS price_index,
                   ({rows} * (5 + u(i, 2) * 2) / i)::DECIMAL(14, 2) AS overhead
            FROM range(1, 17) t(i)""",
        "payers": """
            SELECT i::INTEGER AS payer_id, 'payer-' || i AS payer,
                   CASE WHEN i IN (1, 4) THEN 'public' WHEN i % 5 = 0 THEN 'employer' ELSE 'commercial' END AS kind,
                   CASE WHEN i % 6 <> 0 THEN (15000 + pick(i, 3, 6) * 2500)::DECIMAL(10, 2) END AS outlier_threshold,
                   (0.4 + pick(i, 4, 7) * 0.05)::DECIMAL(4, 2) AS outlier_share
            FROM range(1, 25) t(i)""",
        "plans": """
            SELECT i::INTEGER AS plan_id, (1 + (i - 1) // 4)::INTEGER AS payer_id,
                   ['bronze', 'silver', 'gold', 'platinum'][n] AS tier,
                   ([3000, 1500, 750, 0][n] + pick(i, 5, 3) * 250)::DECIMAL(8, 2) AS deductible,
                   [0.4, 0.3, 0.2, 0.1][n]::DECIMAL(4, 2) AS coinsurance,
                   CASE WHEN i % 13 <> 0 THEN [9000, 7000, 5000, 2500][n]::DECIMAL(8, 2) END AS pocket_limit
            FROM (SELECT i, 1 + (i - 1) % 4 AS n FROM range(1, 97) t(i))""",
        # Codes come in runs of 200 to a category, the commonest of each first.
        "services": """
            SELECT i::INTEGER AS code, ['lab', 'pharmacy', 'imaging', 'visit', 'therapy', 'procedure'][n] AS category,
                   ['medicine', 'cardiology', 'orthopaedics', 'oncology', 'maternity', 'neurology', 'renal',
                    'paediatrics', 'respiratory', 'digestive'][1 + skewed(i, 6, 10, 1.4)] AS department,
                   ([0.5, 0.8, 5, 2.2, 1.5, 22][n] * (0.3 + 2.5 * pow(u(i, 7), 2)))::DECIMAL(7, 2) AS weight,
                   (weight * (22 + u(i, 8) * 30))::DECIMAL(9, 2) AS unit_cost,
                   CASE WHEN n > 2 THEN (weight * (0.3 + u(i, 9) * 0.3))::DECIMAL(7, 2) END AS work_units
            FROM (SELECT i, 1 + (i - 1) // 200 AS n FROM range(1, 1201) t(i))""",
        "list_prices": """
            SELECT code, valid_from, valid_to, (weight * (70 + u(code, 10) * 110) * rise)::DECIMAL(9, 2) AS price
            FROM services, (VALUES (DATE '2025-07-01', DATE '2026-06-30', 1.0), (DATE '2026-07-01', NULL, 1.045))
                           v(valid_from, valid_to, rise)
            ORDER BY 1, 2""",
        "contracts": """
            SELECT payer_id, category,
                   CASE WHEN kind = 'public' OR (payer_id + n) % 3 = 0 THEN 'schedule' ELSE 'percent' END AS basis,
                   (0.42 + u(payer_id * 8 + n, 11) * 0.35)::DECIMAL(5, 3) AS share_of_list,
                   (CASE WHEN kind = 'public' THEN 38 ELSE 62 END + u(payer_id * 8 + n, 12) * 30)::DECIMAL(6, 2)
                       AS unit_fee
            FROM payers, (SELECT DISTINCT category, (code - 1) // 200 AS n FROM services)
            WHERE payer_id < 20 OR category <> 'therapy' ORDER BY 1, 2""",
        "day_rates": """
            SELECT payer_id, first_day, last_day, ((1300 + pick(payer_id, 13, 16) * 100) * taper)::DECIMAL(8, 2) AS rate
            FROM payers, (VALUES (1, 2, 1.0), (3, 5, 0.75), (6, NULL, 0.5)) d(first_day, last_day, taper)
            ORDER BY 1, 2""",
        "procedure_reductions": """
            SELECT kind, line_rank, (CASE WHEN line_rank = 1 THEN 1 ELSE paid + extra END)::DECIMAL(4, 2) AS paid_share
            FROM (VALUES ('public', 0), ('commercial', 0.1), ('employer', 0.15)) k(kind, extra),
                 (VALUES (1, 1), (2, 0.5), (3, 0.25)) r(line_rank, paid)
            ORDER BY 1, 2""",
        "assistance_bands": """
            SELECT band, from_percent, to_percent, discount::DECIMAL(4, 2) AS discount
            FROM (VALUES ('full', 0, 150, 1), ('high', 150, 250, 0.75), ('partial', 250, 400, 0.5))
                 b(band, from_percent, to_percent, discount)""",
        "clinicians": f"""
            SELECT i::INTEGER AS clinician_id,
                   ['general', 'surgery', 'radiology', 'emergency', 'anaesthesia', 'rehabilitation', 'oncology',
                    'cardiology'][1 + (i - 1) % 10 % 8] AS specialty,
                   CASE WHEN u(i, 15) < 0.75 THEN 'staff' ELSE 'visiting' END AS engagement,
                   (28 + pick(i, 16, 20))::DECIMAL(6, 2) AS unit_pay,
                   CASE WHEN engagement = 'staff' THEN (25000 + pick(i, 17, 10) * 2500)::DECIMAL(10, 2)
                   END AS quarterly_guarantee,
                   700 + pick(i, 18, 8) * 100 AS quarterly_target
            FROM range(1, {clinicians + 1}) t(i)""",
        "patients": f"""
            SELECT i::INTEGER AS patient_id,
                   CASE WHEN u(i, 19) >= 0.11 THEN 1 + skewed(i, 20, 96, 2.3) END AS plan_id,
                   DATE '2025-12-31' - pick(i, 21, 33000) AS born_on,
                   1 + skewed(i, 22, 30, 2) AS county,
                   1 + skewed(i, 23, 6, 1.7) AS household_size,
                   CASE WHEN u(i, 24) >= 0.15 THEN 9000 + skewed(i, 25, 1600, 1.8) * 100 END AS household_income,
                   CASE WHEN plan_id IS NOT NULL AND u(i, 26) < 0.07
                        THEN DATE '2026-02-01' + pick(i, 27, 320) END AS cover_ends
            FROM range(1, {patients + 1}) t(i)""",
        # Of each 100 lines, 30 are one stay, 10 an emergency visit, and the rest 15 outpatient visits.
        # A few chronically ill patients, the main site and the commonest codes take far more than their share.
        "charges": f"""
            WITH lines AS (
                SELECT i, i % 100 AS n,
                       CASE WHEN n < 30 THEN 'inpatient' WHEN n < 40 THEN 'emergency' ELSE 'outpatient' END AS setting,
                       i // 100 * 20 + CASE WHEN n < 30 THEN 1 WHEN n < 40 THEN 2
                                            ELSE 3 + skewed(i, 30, 15, 1.3) END AS e
                FROM range({rows}) t(i)
            ), drawn AS (
                SELECT i, e, setting, u(i, 31) AS mix,
                       CASE WHEN u(e, 32) < 0.02 THEN 1 + skewed(e, 33, 20, 2)
                            ELSE 1 + skewed(e, 33, {patients}, 1.6) END AS patient_id,
                       CASE WHEN mix < 0.33 THEN 0 WHEN mix < 0.58 THEN 1 WHEN mix < 0.69 THEN 2
                            WHEN mix < 0.84 THEN 3 WHEN mix < 0.92 THEN 4 ELSE 5 END AS family
                FROM lines
            )
            SELECT i + 1 AS charge_id, patient_id, e AS encounter_id, setting,
                   1 + skewed(CASE WHEN u(e, 34) < 0.8 THEN patient_id ELSE e END, 35, 16, 2.4) AS facility_id,
                   least(DATE '2026-12-31', DATE '2026-01-01' + pick(e, 36, 365)
                         + CASE WHEN setting = 'inpatient' THEN pick(i, 37, 1 + skewed(e, 38, 14, 2)) ELSE 0 END)
                       AS served_on,
                   family * 200 + 1 + skewed(i, 39, 200, 3) AS code,
                   CASE WHEN family = 1 THEN 1 + skewed(i, 40, 12, 3) WHEN family = 4 THEN 1 + pick(i, 40, 4)
                        ELSE 1 END AS units,
                   CASE WHEN family IN (2, 5) AND u(i, 41) < 0.08 THEN 'bilateral'
                        WHEN family IN (2, 5) AND u(i, 41) < 0.12 THEN 'reduced'
                        WHEN family = 3 AND u(i, 41) < 0.15 THEN 'remote' END AS modifier,
                   CASE WHEN family >= 2 AND u(i, 42) >= 0.03
                        THEN 1 + skewed(e, 43, {clinicians}, 1.5) END AS clinician_id,
                   CASE WHEN u(i, 44) < 0.94 THEN 'billed' WHEN u(i, 44) < 0.985 THEN 'denied'
                        ELSE 'void' END AS status
            FROM drawn ORDER BY served_on, i""",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, required=True, help="number of charge lines")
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
