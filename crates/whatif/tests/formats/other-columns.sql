-- What version 0.2.3 ran, on a lone node, to make other-columns.tar.gz.
CREATE TABLE calls AS SELECT 'north' AS region, 1 AS plan, 10 AS fee;
CREATE CAPTURE fees AS SELECT region, plan, sum(fee) AS fee FROM calls GROUP BY 1, 2 ALLOW (UPDATE calls SET fee);
CREATE VIEW with_by (region, plan_then, plan_now, plan_moved, baseline) AS
  SELECT * FROM (WHAT IF (UPDATE calls SET fee = 11) COMPARE BY (region) SELECT * FROM fees) c;
CREATE VIEW without_by (region, plan_then, plan_now, plan_moved, baseline) AS
  SELECT * FROM (WHAT IF (UPDATE calls SET fee = 11) COMPARE SELECT * FROM fees) c;
CREATE VIEW above AS SELECT baseline FROM without_by;
CREATE VIEW picked AS SELECT baseline
  FROM (WHAT IF (UPDATE calls SET fee = 11) COMPARE SELECT * FROM fees) c (region, plan_then, plan_now, plan_moved, baseline);
CREATE VIEW numbered AS SELECT region
  FROM (SELECT * FROM (WHAT IF (UPDATE calls SET fee = 11) COMPARE SELECT * FROM fees) c ORDER BY 5 LIMIT 1) s;
CREATE VIEW by_name AS SELECT region, fee_baseline FROM (WHAT IF (UPDATE calls SET fee = 11) COMPARE SELECT * FROM fees) c;

CREATE TABLE plans AS SELECT 1 AS id, 10 AS fee;
CREATE SCENARIO doubled AS (UPDATE plans SET fee = fee * 2);
ALTER TABLE plans DROP COLUMN fee;
ALTER TABLE plans ADD COLUMN fee integer DEFAULT 500;
CREATE SCENARIO tripled AS (UPDATE plans SET fee = fee * 3);
INSERT INTO plans VALUES (2, 1);
