-- What version 0.4.0 ran, on a lone node, to make lists-in-calls.tar.gz.
CREATE TABLE l AS SELECT 1 AS plan, 7 AS cost;
CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL);
CREATE VIEW by_place AS SELECT cost FROM what_if('by_plan',
  'UPDATE l SET cost = (SELECT d + 1 FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b, c, d))');
CREATE VIEW by_name AS SELECT y FROM what_if('by_plan',
  'UPDATE l SET cost = (SELECT cost_baseline + 1 FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c)') w (x, y);
CREATE VIEW unmoved AS SELECT cost FROM what_if('by_plan',
  'UPDATE l SET cost = (SELECT b + 1 FROM (COMPARE TABLE by_plan) c (a, b))');
CREATE SCENARIO dearer AS (UPDATE l SET cost = (SELECT cost FROM what_if('by_plan',
  'UPDATE l SET cost = (SELECT d + 1 FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b, c, d))')));
