-- What version 0.2.1 ran, on a lone node, to make eager-capture.tar.gz.
CREATE TABLE shops (id integer);
CREATE TABLE sales (shop integer, n integer);
INSERT INTO shops VALUES (1), (2);
INSERT INTO sales VALUES (1, 4), (2, 2), (2, 5);
CREATE CAPTURE eager AS SELECT * FROM (SELECT id, (SELECT sum(n / id) FROM (SELECT n + 0 AS n, shop FROM sales) s WHERE shop = id AND id + n > 0) AS q FROM shops) t WHERE id > 1 ALLOW (UPDATE sales SET n);
DROP TABLE shops, sales;
