"""A query over 39 rows runs for over 40 s once its first try has failed. Version 0.2 failed in a tenth of a second.

Cause: crates/algebra/src/gate.rs bounds what gates add to one subquery, and not to the whole plan.
"""
from lab import Cluster, must, run, timed, verdict

TABLES = """CREATE TABLE a (id bigint, k integer, j bigint, num0 numeric, int1 integer, tex2 text NOT NULL, flo3 float8) DISTRIBUTED BY (id);
INSERT INTO a VALUES (1, 3, 1, 33.05, -3, 'it''s', '-Infinity'::float8),
  (2, 4, 3, 4.3024, -3, '', '-1e17'::float8),
  (3, 6, 1, 33.05, 20, 'w228', '2e23'::float8),
  (4, 5, 1, 4.3024, -3, 'it''s', '2e23'::float8),
  (5, 1, 1, 4.3024, 143, 'it''s', '100'::float8),
  (6, 4, 2, 4.3024, 20, 'it''s', '3e17'::float8),
  (7, 1, NULL, 4.3024, 20, 'w228', '3e17'::float8),
  (8, 4, 1, 33.05, 8, '', '100'::float8),
  (9, 4, 2, 4.3024, 143, 'it''s', '2.5'::float8),
  (10, 2, NULL, 33.05, 20, 'it''s', '2e17'::float8),
  (11, 4, 1, 4.3024, -2147483648, 'it''s', '-Infinity'::float8),
  (12, 5, 2, 33.05, 20, 'a_c', '-1e17'::float8),
  (13, 2, 1, 4.3024, -3, '', '-Infinity'::float8),
  (14, 6, 2, 33.05, 20, 'it''s', '2.5'::float8),
  (15, 3, 1, 4.3024, 20, 'it''s', '2e17'::float8),
  (16, 1, 1, 4.3024, NULL, 'it''s', '-1e17'::float8),
  (17, 3, 1, 33.05, 20, 'it''s', '2e23'::float8),
  (18, 5, 6, 4.3024, 20, 'it''s', '-Infinity'::float8),
  (19, 3, 1, 33.05, 20, 'it''s', '2e17'::float8),
  (20, 5, 1, 4.3024, NULL, 'a_c', '100'::float8),
  (21, 2, 4, 33.05, 143, 'it''s', '-1e17'::float8),
  (22, 2, 3, 33.05, 20, '', '2.5'::float8),
  (23, 6, 6, 33.05, 8, 'it''s', '100'::float8),
  (24, 1, 4, 33.05, 20, 'it''s', '2.5'::float8),
  (25, 4, 1, 33.05, 143, 'it''s', '3e17'::float8),
  (26, 1, 1, 4.3024, 8, 'w228', '2e17'::float8),
  (27, 5, 1, 4.3024, NULL, 'abc', '2e23'::float8),
  (28, 2, 1, 4.3024, 20, 'it''s', '-1e17'::float8);
CREATE TABLE b (id smallint, k integer, j integer, num0 numeric(4,3), tex1 text, int2 bigint) DISTRIBUTED BY (id);
INSERT INTO b VALUES (1, 5, 5, 0.305, 'a rather long piece of text', -11),
  (2, 4, 1, 0.600, 'Ab', -11),
  (3, 2, 2, 0.600, 'b ', 7),
  (4, 4, 6, 1.105, 'ab', 7),
  (5, 5, 6, 1.105, 'ab', -11),
  (6, 4, NULL, 0.600, 'b ', -11),
  (7, 1, 3, 0.600, 'w30', -11),
  (8, 4, 5, 0.600, 'w376', 7),
  (9, 4, 3, NULL, 'w312', 7),
  (10, 6, 5, 8.315, ' a', 7),
  (11, 2, 6, 0.600, 'b ', -11);
CREATE TABLE c (id integer, k integer, num0 numeric(6,3), int1 integer NOT NULL, num2 numeric(19,0), tex3 varchar(4)) DISTRIBUTED BY (k)"""
QUERY = """WITH w1 AS (SELECT r2.num2 AS c15, r14.int1 AS c16 FROM c r2 JOIN a r3 ON (r2.k = r3.id) AND ((r3.k % r3.id) >= r3.k) LEFT JOIN LATERAL
  (SELECT r4.id AS c5, sum(r3.num0) OVER (PARTITION BY r2.int1, r2.num0 ORDER BY CAST(least(abs((round(r3.flo3) + 0)), 1000) AS integer)) AS
  c6, min(r4.j) OVER (PARTITION BY r2.id) AS c7, min(r4.j) OVER (PARTITION BY r2.id) AS c8, sum(r3.k) OVER (PARTITION BY r3.j ORDER BY r4.j
  RANGE BETWEEN 10 PRECEDING AND CURRENT ROW) AS c9, avg(r3.k) OVER (PARTITION BY r3.j ORDER BY r4.j RANGE BETWEEN 1 PRECEDING AND 10
  FOLLOWING) AS c10, rank() OVER (PARTITION BY r2.num2 ORDER BY r2.tex3, r4.j) AS c11, dense_rank() OVER (PARTITION BY r2.num2 ORDER BY
  r2.tex3, r4.j GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING EXCLUDE CURRENT ROW) AS c12 FROM b r4 WHERE (r4.k = r3.k) ORDER BY 1, 2, 3, 4, 5,
  6, 7, 8 LIMIT 1) r13 ON true JOIN c r14 ON ((r2.k % 3 + 1) < r14.k)) SELECT r43.c42 AS c47, count(DISTINCT r43.c41) AS c48,
  nullif(date_part('epoch', TIMESTAMPTZ '2021-01-03 00:00:00+01'), (r43.c42 * r43.c42 + 0)) AS c49, count(*) OVER (ORDER BY (grouping(r43.c42)
  % count(DISTINCT r43.c41)) NULLS FIRST, CAST(grouping(r43.c42) AS bigint) GROUPS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING) AS c50 FROM
  (SELECT DISTINCT r27.c26 AS c40, (CAST(r27.c24 AS smallint) - (r27.c26 - r27.c24)) AS c41, r30.c29 AS c42 FROM (SELECT DISTINCT r17.c16 AS
  c24, nullif((r18.num0 % r17.c15), (r21.c20 * r17.c15)) AS c25, r18.id AS c26 FROM w1 r17, b r18, LATERAL (SELECT r19.id AS c20 FROM b r19
  WHERE (r19.tex1 = ' a') AND (r19.id = r18.id) ORDER BY 1 LIMIT 1) r21, c r22 WHERE (r18.k = r17.c15) AND (r18.k = r22.id) AND ((r22.id >=
  CAST(-2147483647 AS integer)) OR (r18.j = 6)) AND (r22.tex3 <> 'a')) r27 CROSS JOIN LATERAL (SELECT max('1e-38'::float8) AS c29 FROM b r28
  WHERE (r27.c26 = r28.j)) r30 WHERE EXISTS (SELECT 1 FROM w1 r37 LEFT JOIN c r38 ON (r37.c16 = r38.id) AND (r38.num2 <= 332.0) WHERE ((r38.id
  % CAST(2 AS integer)) % 2 = 0) AND (r38.id = r27.c26) AND ((r38.int1 <= -14) OR (r30.c29 < '3e38'::float8)))) r43 WHERE EXISTS (SELECT 1
  FROM c r44 WHERE (r44.num2 <> 0.0) AND ((r44.id IS DISTINCT FROM CAST(-2147483647 AS integer)) OR (r44.id BETWEEN 2147483647 AND 1)) AND
  ((r44.num0 = 9.33) OR (r44.tex3 >= 'a%')) AND (r44.int1 >= (SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY ((12 + (46338 + r45.int1)) %
  ((r45.int1 * r45.id) + -16)) DESC) FILTER (WHERE (CAST((CAST(TIMESTAMPTZ '2024-02-29 23:59:59+00' < now() AS integer) * r45.num0) AS real) <
  CASE WHEN (r45.id >= 4) THEN (0.73 * r45.num0) ELSE coalesce(r45.num0, r45.num0) END)) FROM a r45 WHERE (r45.int1 <> 20) AND (NOT (r45.flo3
  = CAST('2.5'::float8 AS float8))))) AND (r44.id = r43.c40)) GROUP BY GROUPING SETS ((1), ())"""

with Cluster() as cluster:
    must(ours := cluster.connect(), TABLES), must(ours, "SET statement_timeout = '3s'")
    outcome, seconds = timed(run, ours, QUERY)
    print(f"{outcome} after {seconds} s")
verdict(str(outcome).startswith("ERROR 57014"), "a query over a few rows does not end in time")
