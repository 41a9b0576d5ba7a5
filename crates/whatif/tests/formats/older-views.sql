-- What version 0.2.2 ran, on a lone node, to make older-views.tar.gz.
CREATE TABLE prices AS SELECT 10 AS price;
CREATE SCHEMA staging;
CREATE TABLE staging.prices AS SELECT 500 AS price;
CREATE VIEW doubled AS SELECT price FROM (WHAT IF (UPDATE prices SET price = price * 2) SELECT price FROM prices) q;

CREATE TABLE t AS SELECT 10 AS a, 11 AS b;
CREATE CAPTURE r AS SELECT sum(a) AS cost, sum(b) AS revenue FROM t ALLOW (UPDATE t SET a);
CREATE SCENARIO s AS (UPDATE t SET a = a * 2);
CREATE VIEW shown AS SELECT * FROM s.r;
CREATE VIEW asked AS SELECT *, 1 AS one FROM (WHAT IF (UPDATE t SET a = a * 3) SELECT * FROM r) q;
CREATE VIEW tested AS SELECT cost FROM (SELECT * FROM s.r) q WHERE revenue > 0;
