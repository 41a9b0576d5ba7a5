-- What version 0.2.3 ran, on a lone node, to make hidden-errors.tar.gz.
CREATE TABLE t (k integer, f integer, x numeric(10,2), z integer);
INSERT INTO t VALUES (1, 1, 2, 1), (1, 2, 3, 2), (2, 1, NULL, 0);
CREATE TABLE u AS TABLE t;
CREATE CAPTURE united AS SELECT count(f * x * q) FROM (SELECT k, x, 10 / z AS q FROM u UNION ALL SELECT k, x, 1 FROM u) s
  JOIN (SELECT k, f FROM t) t USING (k) ALLOW (UPDATE t SET f BY (k));
CREATE CAPTURE sound AS SELECT count(f * x * q) FROM (SELECT k, x, z AS q FROM u UNION ALL SELECT k, x, 1 FROM u) s
  JOIN (SELECT k, f FROM t) t USING (k) ALLOW (UPDATE t SET f BY (k));
