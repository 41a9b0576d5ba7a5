-- What version 0.2.2 ran, on a lone node, to make unfenced-capture.tar.gz.
CREATE TABLE shops (shop integer);
CREATE TABLE sales (shop integer, n integer);
INSERT INTO shops VALUES (1), (3);
INSERT INTO sales VALUES (1, 2), (2, 4), (3, 7);
CREATE CAPTURE unfenced AS WITH known AS MATERIALIZED (SELECT * FROM sales JOIN shops USING (shop)), large AS (SELECT * FROM known WHERE n * 2 > 5) SELECT * FROM large ALLOW (UPDATE sales SET n; WHY NOT);
