-- What version 0.4.0 ran, on a lone node, to make earlier-keys.tar.gz.
CREATE TABLE l AS SELECT 1 AS plan, 100 AS customer, 7 AS cost;
CREATE CAPTURE by_plan AS SELECT plan, sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL);
CREATE CAPTURE pairs AS SELECT DISTINCT plan, customer FROM l ALLOW (ALL);
CREATE CAPTURE sums AS SELECT DISTINCT sum(cost) AS cost FROM l GROUP BY plan ALLOW (ALL);
CREATE VIEW cost AS SELECT sum(cost) FROM l;
CREATE VIEW with_by AS SELECT plan, sum_scenario
  FROM (WHAT IF (UPDATE l SET cost = r FROM (VALUES (1, 5)) v (p, r) WHERE p = plan)
    COMPARE BY (plan) SELECT plan, sum(cost), count(DISTINCT customer) FROM l GROUP BY plan) c;
CREATE SCENARIO cheaper AS (UPDATE l SET cost = (SELECT max(cost_scenario)
  FROM (WHAT IF (UPDATE l SET cost = r FROM (VALUES (1, 5)) v (p, r) WHERE p = plan) COMPARE BY (plan) TABLE by_plan) c));
CREATE VIEW of_pairs AS SELECT b FROM (COMPARE TABLE pairs) c (a, b);
CREATE VIEW of_sums AS SELECT b FROM (COMPARE TABLE sums) c (a, b);
CREATE VIEW of_a_key AS SELECT b FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b);
CREATE VIEW by_place AS SELECT d FROM answer('COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q') c (a, b, c, d);
CREATE VIEW by_name AS SELECT cost_baseline FROM answer('COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q') c;
CREATE SCENARIO same AS
  (UPDATE l SET cost = (SELECT d FROM answer('COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q') c (a, b, c, d)));
CREATE VIEW inside AS SELECT * FROM answer('SELECT d FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c (a, b, c, d)');
CREATE VIEW named_inside AS SELECT a FROM answer('SELECT cost_baseline FROM (COMPARE SELECT * FROM (WHAT IF () TABLE by_plan) q) c') s (a);
CREATE SCHEMA fin;
CREATE CAPTURE fin.by_plan AS SELECT plan, sum(customer) FROM l GROUP BY plan;
