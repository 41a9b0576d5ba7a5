-- What version 0.4.0 ran, on a lone node, to make unrecorded-calls.tar.gz.
CREATE TABLE l AS SELECT 1 AS plan, 100 AS revenue, 7 AS cost;
CREATE CAPTURE s AS SELECT sum(revenue) AS revenue, sum(cost) AS cost FROM l ALLOW (ALL);
CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY 1 ALLOW (ALL);
CREATE VIEW listed (a, b) AS SELECT * FROM answer('TABLE s');
CREATE VIEW picked AS SELECT a FROM what_if($$s$$, '') w (a, b);
CREATE VIEW compared AS SELECT b FROM (WHAT IF (UPDATE l SET cost = 8) COMPARE TABLE by_plan) c (plan, a, b);
CREATE VIEW with_other_keys AS
  SELECT d FROM (WHAT IF (UPDATE l SET cost = 8) COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b, c, d);
CREATE SCENARIO again AS (INSERT INTO l SELECT 2, a, b FROM what_if('s', '') w (a, b));
CREATE VIEW with_change AS SELECT d, change FROM answer('COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q') c (a, b, c, d);
CREATE SCENARIO by_place AS
  (UPDATE l SET cost = (SELECT d FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b, c, d)));
CREATE CAPTURE twin AS SELECT sum(revenue) AS revenue, sum(cost) AS cost FROM l;
CREATE SCHEMA fin;
SET search_path = fin, public;
CREATE CAPTURE fin.twin AS SELECT sum(cost) AS cost, sum(revenue) AS revenue FROM l;
CREATE VIEW spent AS SELECT a FROM what_if('twin', '') w (a, b);
