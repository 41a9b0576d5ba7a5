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
