-- What scripts/freeze-format has version 0.6.0 run after shapes.sql: all that this version added. billing.slt has the answers that it gave.
CREATE SCHEMA billing;
SET search_path = billing, public;

CREATE TABLE tariffs (
  id integer PRIMARY KEY, code char(4) UNIQUE, rate numeric(6,3) CHECK (rate > 0), tiers integer[] DEFAULT '{10}', valid daterange,
  parent integer REFERENCES tariffs) DISTRIBUTED REPLICATED;
INSERT INTO tariffs VALUES (1, 'AB', 0.5, '{30,10,20}', '[2026-01-01,2027-01-01)', NULL), (2, 'CDE', 0.25, '{}', '[2026-03-01,)', 1),
  (3, 'F', 0.125, '{5}', '[2025-01-01,2026-01-01)', 2), (4, 'G', 1, '{2,1}', 'empty', 1);
CREATE TABLE accounts (id bigint PRIMARY KEY, tariff integer REFERENCES tariffs ON DELETE RESTRICT, name varchar(12), profile jsonb, units integer);
INSERT INTO accounts SELECT i, 1 + i % 3, 'a' || i, jsonb_build_object('segment', CASE i % 2 WHEN 0 THEN 'home' ELSE 'work' END, 'lines', i % 4), i % 37
  FROM generate_series(1, 200) i;
SET TIME ZONE 'Asia/Tokyo';
CREATE TABLE promotions (id integer, starts timestamptz DEFAULT '2026-02-01 00:00' CHECK (starts >= '2026-01-01'));
INSERT INTO promotions (id) VALUES (1);
CREATE VIEW running AS SELECT id FROM promotions WHERE starts >= '2026-02-01 00:00';
CREATE CAPTURE by_local_day AS SELECT starts::date AS day, count(*) AS promotions FROM promotions GROUP BY 1 ALLOW (UPDATE promotions SET starts);
RESET TIME ZONE;

CREATE FUNCTION net(amount integer) RETURNS numeric RETURN amount * 0.8;
CREATE FUNCTION net(amount numeric, tax numeric DEFAULT 0.1) RETURNS numeric STRICT RETURN amount * (1 - tax);
CREATE FUNCTION label(name varchar) RETURNS text RETURN upper(name);
CREATE FUNCTION label(id integer) RETURNS text RETURN '#' || id;
CREATE FUNCTION rate_of(tariff integer) RETURNS numeric STABLE LANGUAGE sql AS $$ SELECT rate FROM tariffs WHERE id = $1 $$;
CREATE FUNCTION users_of(wanted integer) RETURNS TABLE (id bigint, units integer) STABLE LANGUAGE sql
  BEGIN ATOMIC SELECT id, units FROM accounts WHERE tariff = wanted; END;
CREATE VIEW bills AS SELECT id, label(name) AS name, label(tariff) AS tariff, net(units) AS units, net(units * rate_of(tariff)) AS amount FROM accounts;
CREATE VIEW cards AS SELECT to_jsonb(t) AS card FROM (SELECT id, code FROM tariffs) t;
CREATE SCENARIO netted AS (UPDATE tariffs SET rate = net(rate, 0.2));

CREATE CAPTURE billed AS SELECT tariff, sum(amount) AS amount, max(name) AS last FROM bills GROUP BY 1 ORDER BY 1 ALLOW (UPDATE tariffs SET rate; WHY NOT);
ALTER CAPTURE billed ALLOW (UPDATE accounts SET units WHERE net(units) > 10);
CREATE CAPTURE used AS SELECT t.code, sum(u.units) AS units FROM tariffs t CROSS JOIN LATERAL users_of(t.id) u GROUP BY 1 ORDER BY 1
  ALLOW (UPDATE accounts SET tariff, units);
CREATE CAPTURE by_segment AS
  SELECT profile ->> 'segment' AS segment, sum((profile -> 'lines')::integer * rate) AS fees FROM accounts a JOIN tariffs t ON t.id = a.tariff
  WHERE valid @> DATE '2026-06-01' GROUP BY 1 ORDER BY 1 ALLOW (UPDATE tariffs SET rate, valid; DELETE FROM accounts);
CREATE CAPTURE inherited AS
  WITH RECURSIVE down AS (SELECT id, rate::numeric FROM tariffs WHERE parent IS NULL UNION ALL SELECT t.id, d.rate + t.rate FROM down d JOIN tariffs t ON t.parent = d.id)
  SELECT sum(rate) AS rates FROM down ALLOW (UPDATE tariffs SET rate, parent);
CREATE CAPTURE tiered AS SELECT sum(tier * rate) AS amount FROM tariffs, unnest(tiers) tier ALLOW (UPDATE tariffs SET rate);
CREATE CAPTURE carded AS SELECT jsonb_agg(card ORDER BY card) AS cards FROM cards ALLOW (UPDATE tariffs SET code);
CREATE VIEW saved AS SELECT sum(amount) AS amount FROM (WHAT IF (SCENARIO netted) SELECT * FROM billed) q;
GRANT USAGE ON SCHEMA billing TO pricing;
GRANT SELECT ON billed, cards TO pricing;
GRANT EXECUTE ON FUNCTION net(integer) TO pricing;

-- That version answered these wrongly.
CREATE SCHEMA suspects;
CREATE CAPTURE suspects.listed AS SELECT array_agg(tier) AS tiers FROM tariffs, unnest(tiers) tier WHERE id = 1 ALLOW (UPDATE tariffs SET tiers);
CREATE CAPTURE suspects.unmatched AS
  SELECT jsonb_agg(s ORDER BY s.id) AS rows FROM (SELECT t.id, p.id AS parent FROM tariffs t LEFT JOIN tariffs p ON p.id = t.parent) s ALLOW (UPDATE tariffs SET parent);

BACKUP TO '/tmp/whatif-depot/archive';
