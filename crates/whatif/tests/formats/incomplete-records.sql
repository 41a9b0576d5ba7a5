-- What version 0.2.2 ran, on a lone node, to make incomplete-records.tar.gz.
CREATE TABLE products AS SELECT 10 AS price;
CREATE SCENARIO doubled AS (UPDATE products SET price = price * 2);
ALTER TABLE products RENAME TO goods;
CREATE CAPTURE takings AS SELECT sum(price) FROM goods ALLOW (UPDATE goods SET price);

CREATE TABLE gaps (k integer, f integer, x numeric(10,2), z integer);
INSERT INTO gaps VALUES (1, 1, 2, 1), (1, 1, 3, 1), (2, 1, NULL, 0);
CREATE CAPTURE counted AS SELECT count(f * x * (10 / z)) FROM gaps ALLOW (UPDATE gaps SET f BY (k));

CREATE CAPTURE sums AS SELECT sum(f) AS cost, sum(k) AS revenue FROM gaps ALLOW (UPDATE gaps SET f);
CREATE SCENARIO dearer AS (UPDATE gaps SET f = 10);
CREATE VIEW both_sums AS SELECT * FROM sums UNION ALL SELECT * FROM dearer.sums;

CREATE TABLE whole (k integer, f integer, g integer, x numeric(10,0));
INSERT INTO whole VALUES (1, 1, 1, 1), (1, 1, 1, 2);
CREATE CAPTURE both_vary AS SELECT count(10 / f + x + 10 / g) FROM whole ALLOW (UPDATE whole SET f, g BY (k));
CREATE CAPTURE branched AS SELECT sum(CASE WHEN g > 0 THEN x * 1.0 END * (10 / f)) FROM whole ALLOW (UPDATE whole SET f, g BY (k));
CREATE CAPTURE sound AS SELECT sum(f * 0.5 * x + g) FROM whole ALLOW (UPDATE whole SET f, g BY (k));
CREATE SCENARIO halved AS (UPDATE whole SET f = 2; UPDATE gaps SET f = 2);
DROP TABLE whole;

CREATE VIEW shown AS SELECT * FROM dearer.sums;
CREATE VIEW by_name (m) AS SELECT cost FROM dearer.sums;
CREATE VIEW united AS SELECT 0 AS cost, 0 AS revenue UNION ALL SELECT * FROM dearer.sums;
CREATE VIEW renamed (m, n) AS SELECT * FROM (WHAT IF (UPDATE gaps SET f = 20) SELECT * FROM sums) q;
CREATE VIEW asked AS SELECT sum(cost) FROM (WHAT IF (UPDATE gaps SET f = 20) SELECT * FROM sums) q;
