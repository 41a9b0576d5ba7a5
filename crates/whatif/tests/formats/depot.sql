-- What scripts/freeze-format has a released program run. depot.slt has the answers that version 0.4.0 gave.
CREATE TABLE plans (plan_id integer NOT NULL, name varchar(12), rate numeric(8,4) DEFAULT 0.125) DISTRIBUTED REPLICATED;
INSERT INTO plans VALUES (1, 'basic', 0.5), (2, 'family', 0.25), (3, 'büro', 0.75);
-- So many partitions that the table's files, and those of its terms, go into lists.
CREATE TABLE calls (id bigint, plan_id integer, day date, seconds integer, billable boolean, began timestamptz, tag uuid, clock time)
  DISTRIBUTED BY (id) PARTITION BY day;
INSERT INTO calls SELECT i, 1 + i % 3, DATE '2026-01-01' + i % 41, nullif(i % 97, 0), i % 7 > 0,
  TIMESTAMPTZ '2026-01-01 00:00+00' + i * INTERVAL '1 minute', md5((i % 5)::text)::uuid, TIME '08:30' FROM generate_series(1, 6000) i;

CREATE CAPTURE revenue AS
  SELECT p.name, sum(c.seconds * p.rate) AS revenue FROM calls c JOIN plans p USING (plan_id)
  WHERE c.billable AND c.seconds >= $least GROUP BY 1 ORDER BY 1
  ALLOW (UPDATE plans SET rate; INSERT INTO plans; DELETE FROM calls BY (day); SET $least integer DEFAULT 1 BETWEEN 1 AND 100; WHY NOT);
CREATE CAPTURE signed CLONE revenue;
SET merge_limit_terms = 0;
CREATE CAPTURE longest AS SELECT id, seconds FROM calls WHERE seconds > 0 ORDER BY 2 DESC, 1 LIMIT 2 ALLOW (UPDATE calls SET seconds);
CREATE CAPTURE by_plan AS SELECT plan_id, count(*) AS calls, sum(seconds) AS seconds FROM calls GROUP BY 1 ORDER BY 1
  ALLOW (UPDATE calls SET seconds; DELETE FROM calls);

-- Masks in the table, and masks and layers in the terms.
DELETE FROM calls WHERE id % 500 = 0;
UPDATE calls SET seconds = seconds + 1000 WHERE id <= 10;
REFRESH CAPTURE by_plan;
INSERT INTO calls SELECT i, 1, DATE '2026-03-01', 5, true, TIMESTAMPTZ '2026-03-01 00:00+00', md5('')::uuid, TIME '09:00' FROM generate_series(6001, 6020) i;
REFRESH CAPTURE by_plan;
CREATE CAPTURE by_plan_signed CLONE by_plan;
RESET merge_limit_terms;

CREATE CAPTURE rates AS SELECT sum(rate) AS rates FROM plans ALLOW (UPDATE plans SET rate);
ALTER CAPTURE rates REFRESH EVERY '1 second';
CREATE CAPTURE scoped AS SELECT sum(seconds) AS seconds FROM calls
  ALLOW (DELETE FROM calls BY (plan_id) WHERE extract(hour FROM began AT TIME ZONE CASE WHEN billable THEN 'Europe/Paris' ELSE 'UTC' END) < 20);

CREATE SCENARIO autumn AS (UPDATE plans SET rate = rate * 2);
CREATE SCENARIO winter AS (SCENARIO autumn; DELETE FROM calls WHERE day < '2026-01-10');
CREATE VIEW daily (day, calls) AS SELECT day, count(*) FROM calls GROUP BY 1;
CREATE VIEW gain AS SELECT name, a.revenue - b.revenue AS gain FROM autumn.revenue a JOIN revenue b USING (name);
CREATE VIEW asked AS SELECT sum(revenue) FROM (WHAT IF (UPDATE plans SET rate = 1) SELECT * FROM revenue) q;
COMMENT ON TABLE plans IS 'What we sell';

CREATE SCHEMA sales;
CREATE TABLE sales.stock (item text, cost numeric(6,2), amount integer);
INSERT INTO sales.stock VALUES ('phone', 199.99, 3), ('cable', 4.50, 20);
CREATE CAPTURE sales.worth AS SELECT sum(cost * amount) AS worth FROM sales.stock ALLOW (UPDATE sales.stock SET cost);
CREATE SCENARIO sale AS (UPDATE sales.stock SET cost = cost - 1);
ALTER TABLE sales.stock RENAME COLUMN item TO article;
ALTER TABLE sales.stock RENAME TO goods;

CREATE TABLE fees (region text, fee numeric(6,2), is_due boolean);
INSERT INTO fees VALUES ('north', 10, true), ('north', 5.25, true), ('south', 7, false);
CREATE CAPTURE orphan AS SELECT region, sum(fee) AS fees FROM fees WHERE is_due GROUP BY 1 ALLOW (UPDATE fees SET fee; WHY NOT);
COPY fees TO '/tmp/whatif-depot/lake/fees.parquet' (FORMAT parquet);
DROP TABLE fees;
CREATE EXTERNAL TABLE dues STORED AS parquet LOCATION '/tmp/whatif-depot/lake/' DISTRIBUTED REPLICATED;
CREATE CAPTURE owed AS SELECT sum(fee) AS owed FROM dues ALLOW (UPDATE dues SET fee);

-- The bounds of its files have a number that none of its rows has.
CREATE TABLE cards (id integer, card bigint);
INSERT INTO cards SELECT i, CASE i WHEN 7 THEN 4929173655018264 ELSE 4000000000000000 + i END FROM generate_series(1, 300) i;
DELETE FROM cards WHERE id = 7;
PURGE TABLE cards;

CREATE ROLE pricing;
CREATE USER ada PASSWORD 'a long phrase' IN ROLE pricing;
CREATE USER grace PASSWORD 'another long phrase' ADMINISTRATOR;
GRANT SELECT ON revenue, by_plan, plans TO pricing;
GRANT USAGE ON SCENARIO autumn TO pricing;
GRANT SELECT ON daily TO ada WITH GRANT OPTION;
ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT SELECT ON TABLES TO pricing;
ALTER TABLE sales.goods OWNER TO grace;

-- More captures in doubt than one commit of the migration takes.
SELECT 'CREATE CAPTURE copy_' || i || ' CLONE owed' FROM generate_series(1, 45) i \gexec

BACKUP TO '/tmp/whatif-depot/archive';
