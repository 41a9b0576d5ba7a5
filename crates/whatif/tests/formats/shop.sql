-- What version 0.2.3 ran to make its archives. shop.slt has the answers that it gave.
CREATE TABLE plans (plan_id integer NOT NULL, name varchar(12), rate numeric(8,4) DEFAULT 0.125) DISTRIBUTED REPLICATED;
INSERT INTO plans VALUES (1, 'basic', 0.5), (2, 'family', 0.25), (3, 'büro', 0.75);
CREATE TABLE calls (id bigint, plan_id integer, day date, seconds integer, billable boolean, began timestamptz, noise float8)
  DISTRIBUTED BY (id);
INSERT INTO calls SELECT i, 1 + i % 3, DATE '2026-01-01' + i % 40, nullif(i % 97, 0), i % 7 > 0,
  TIMESTAMPTZ '2026-01-01 00:00+00' + i * INTERVAL '1 minute', i / 8.0 FROM generate_series(1, 400) i;
DELETE FROM calls WHERE id % 50 = 0;

CREATE CAPTURE revenue AS
  SELECT p.name, sum(c.seconds * p.rate) AS revenue FROM calls c JOIN plans p USING (plan_id)
  WHERE c.billable AND c.seconds >= $least GROUP BY 1 ORDER BY 1
  ALLOW (UPDATE plans SET rate; INSERT INTO plans; DELETE FROM calls BY (day); SET $least integer DEFAULT 1 BETWEEN 1 AND 100; WHY NOT);
SET merge_limit_terms = 0;
CREATE CAPTURE longest AS SELECT id, seconds FROM calls WHERE seconds > 0 ORDER BY 2 DESC, 1 LIMIT 2 ALLOW (UPDATE calls SET seconds);
RESET merge_limit_terms;
-- Only the captures' pins keep the version before this.
UPDATE calls SET seconds = seconds + 1000 WHERE id <= 10;
ALTER TABLE calls ADD COLUMN roaming boolean DEFAULT false;

CREATE SCENARIO autumn AS (UPDATE plans SET rate = rate * 2);
CREATE SCENARIO winter AS (SCENARIO autumn; DELETE FROM calls WHERE day < '2026-01-10');
CREATE VIEW daily (day, calls) AS SELECT day, count(*) FROM calls GROUP BY 1;
CREATE VIEW busiest AS SELECT * FROM daily ORDER BY calls DESC, day LIMIT 1;
CREATE VIEW gain AS SELECT name, a.revenue - b.revenue AS gain FROM autumn.revenue a JOIN revenue b USING (name);
CREATE VIEW asked AS SELECT sum(revenue) FROM (WHAT IF (UPDATE plans SET rate = 1) SELECT * FROM revenue) q;

CREATE SCHEMA sales;
CREATE TABLE sales.stock (item text, cost numeric(6,2), amount integer);
INSERT INTO sales.stock VALUES ('phone', 199.99, 3), ('cable', 4.50, 20);
CREATE CAPTURE sales.worth AS SELECT sum(cost * amount) AS worth FROM sales.stock ALLOW (UPDATE sales.stock SET cost);
CREATE VIEW sales.items AS SELECT item, cost FROM sales.stock;
CREATE SCENARIO sale AS (UPDATE sales.stock SET cost = cost - 1);
ALTER TABLE sales.stock RENAME COLUMN item TO article;
ALTER TABLE sales.stock RENAME TO goods;

CREATE TABLE fees (region text, fee numeric(6,2), is_due boolean);
INSERT INTO fees VALUES ('north', 10, true), ('north', 5.25, true), ('south', 7, false);
CREATE CAPTURE orphan AS SELECT region, sum(fee) AS fees FROM fees WHERE is_due GROUP BY 1 ALLOW (UPDATE fees SET fee; WHY NOT);
DROP TABLE fees;

CREATE USER ada PASSWORD 'a long phrase';
CREATE USER grace PASSWORD 'another long phrase' ADMINISTRATOR;

-- More names than one commit of the migration takes.
SELECT 'CREATE VIEW plan_' || i || ' AS SELECT name FROM plans WHERE plan_id = ' || i FROM generate_series(1, 40) i \gexec
