-- What scripts/freeze-format has versions 0.5.0 and 0.6.0 run after depot.sql: captures of many shapes, of which none may turn stale
-- in a later release, and only three of 0.5's fall into doubt. shapes.slt has the answers that they gave.
CREATE SCHEMA shapes;
SET search_path = shapes, public;

-- That version forgot constraints, and was given these without NOT ENFORCED. The rows break them.
CREATE TABLE tiers (tier integer PRIMARY KEY NOT ENFORCED, label text UNIQUE NOT ENFORCED, price numeric(8,3) CHECK (price > 0) NOT ENFORCED, up_to integer)
  DISTRIBUTED REPLICATED;
INSERT INTO tiers VALUES (1, 'small', 0.5, 20), (2, 'medium', 0.4, 60), (3, 'large', 0.25, 1000), (3, 'large', -1, 0);
CREATE TABLE usage (id bigint, account integer, tier integer REFERENCES tiers NOT ENFORCED, at timestamptz, noted text, units integer, share numeric, grace integer)
  DISTRIBUTED BY (account);
INSERT INTO usage SELECT i, i % 23, 1 + i % 4, TIMESTAMPTZ '2026-03-27 00:00+00' + i * INTERVAL '17 minutes', '2026-04-' || (10 + i % 19),
  1 + i % 83, CASE WHEN i % 2 = 0 THEN 1.0 ELSE 2.00 END, i % 3 FROM generate_series(1, 900) i;
CREATE VIEW priced AS SELECT u.*, t.label, u.units * t.price AS amount FROM usage u JOIN tiers t USING (tier);
CREATE VIEW naturally AS SELECT * FROM usage NATURAL JOIN tiers;

CREATE CAPTURE over_a_view AS SELECT label, sum(amount) AS amount FROM priced GROUP BY 1 ORDER BY 1 ALLOW (ALL);
CREATE CAPTURE over_a_natural_join AS SELECT sum(units * price) AS amount FROM naturally ALLOW (UPDATE tiers SET price);
CREATE CAPTURE by_day AS
  SELECT date_trunc('day', at) AS day, at::date AS dated, to_char(min(at), 'HH24:MI') AS first, sum(extract(hour FROM at + grace * INTERVAL '1 day')) AS hours
  FROM usage WHERE at >= '2026-03-28' AND at < DATE '2026-03-31' GROUP BY 1, 2 ORDER BY 1 ALLOW (UPDATE usage SET at; DELETE FROM usage);
CREATE CAPTURE by_the_clock AS SELECT count(*) AS past FROM usage WHERE at < now() AND at::date < current_date ALLOW (DELETE FROM usage);
CREATE CAPTURE cast_texts AS SELECT max(noted::date) AS last, sum(units) FILTER (WHERE noted::date >= $since) AS units FROM usage
  ALLOW (UPDATE usage SET noted, units; SET $since date DEFAULT '2026-04-20');
CREATE CAPTURE materialised AS
  WITH w AS MATERIALIZED (SELECT account, units, 1000 / units AS each FROM usage) SELECT sum(units) AS units FROM w WHERE account < 5
  ALLOW (UPDATE usage SET units);
CREATE CAPTURE used_twice AS
  WITH bills AS (SELECT account, sum(amount) AS bill, sum(amount) / count(*) AS mean FROM priced GROUP BY 1)
  SELECT count(*) AS dear FROM bills WHERE bill > (SELECT avg(bill) FROM bills) ALLOW (UPDATE tiers SET price);
CREATE CAPTURE tested_once AS
  SELECT sum(units) AS units FROM (SELECT * FROM usage WHERE (SELECT max(100 / up_to) FROM tiers WHERE up_to > 0) > 0) u WHERE EXISTS (SELECT FROM tiers WHERE tier = 2)
  ALLOW (DELETE FROM tiers; UPDATE usage SET units);
CREATE CAPTURE equal_numbers AS
  SELECT share, grace * INTERVAL '1 day' AS grace, min(share) AS least, count(*) AS uses FROM (SELECT * FROM usage ORDER BY id) u GROUP BY 1, 2 ORDER BY 1, 2 ALLOW (UPDATE usage SET share);
CREATE CAPTURE banded AS
  SELECT t.label, count(DISTINCT u.account) AS accounts, sum(u.units * t.price) AS amount
  FROM usage u CROSS JOIN LATERAL (SELECT * FROM tiers t WHERE t.up_to >= u.units ORDER BY t.up_to LIMIT 1) t GROUP BY ROLLUP (1) ORDER BY 1
  ALLOW (UPDATE tiers SET price, up_to; INSERT INTO tiers);
CREATE CAPTURE allowance AS
  SELECT sum(least(units, greatest(so_far - $free, 0))) AS charged
  FROM (SELECT units, sum(units) OVER (PARTITION BY account ORDER BY at) AS so_far FROM usage) u ALLOW (UPDATE usage SET units; SET $free integer DEFAULT 500; WHY NOT);
CREATE CAPTURE unmatched AS
  SELECT u.tier, count(*) AS uses FROM usage u LEFT JOIN tiers t USING (tier) WHERE t.tier IS NULL GROUP BY 1
  UNION ALL SELECT tier, 0 FROM tiers WHERE up_to NOT IN (SELECT units FROM usage) AND price > 0 ORDER BY 1 ALLOW (INSERT INTO tiers; DELETE FROM tiers);
CREATE CAPTURE banded_signed CLONE banded;
CREATE SCENARIO dearer AS (UPDATE tiers SET price = price * 1.1);
CREATE VIEW rise AS SELECT sum(amount) AS amount FROM what_if('over_a_view', 'SCENARIO dearer');

BACKUP TO '/tmp/whatif-depot/archive';
