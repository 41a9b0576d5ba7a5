-- What version 0.2 ran, on a lone node, to make unguarded-captures.tar.gz.
CREATE TABLE shops (id integer);
CREATE TABLE sales (n integer);
INSERT INTO shops VALUES (1), (2), (3);
INSERT INTO sales VALUES (2), (5);
CREATE CAPTURE failing_member AS SELECT id FROM shops WHERE id = 1 OR id IN (SELECT n + 1 FROM sales);
CREATE CAPTURE failing_key AS SELECT id FROM shops WHERE id > 9 OR id + 1 IN (SELECT n FROM sales) ALLOW (UPDATE shops SET id);
