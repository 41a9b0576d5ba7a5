-- What version 0.2 ran, on a lone node, to make misread-captures.tar.gz.
CREATE TABLE t (code varchar(5), k integer, f float8, n integer);
INSERT INTO t VALUES ('a', 1, 1, 1);
CREATE CAPTURE beside_its_cast AS SELECT code::text AS a, code AS b, sum(n) FROM t GROUP BY GROUPING SETS (code::text, code) ALLOW (UPDATE t SET n);
CREATE CAPTURE two_spellings AS SELECT f + 2.00 AS g FROM t GROUP BY f, ROLLUP (f + 2.0, f + 2.00);
CREATE CAPTURE implied AS SELECT k + 0.5 AS g FROM t GROUP BY k, ROLLUP (k::numeric);
CREATE CAPTURE factored AS SELECT k, count(*) FROM t GROUP BY k, n, ROLLUP (n = 1 OR n = 2) HAVING k = 1 AND n = 1 OR k = 1 AND n = 2 OR k > 1 AND false;
CREATE CAPTURE escaped AS SELECT code LIKE 'a' ESCAPE '' || '!' AS matches FROM t;
CREATE CAPTURE padded AS SELECT N'a' AS code UNION SELECT 'a ';
CREATE CAPTURE compared AS SELECT count(*) FROM t WHERE code = N'a ';
CREATE CAPTURE shown AS SELECT N'a ' AS code;
CREATE CAPTURE sound AS SELECT code, sum(n) FROM t GROUP BY ROLLUP (code) ALLOW (UPDATE t SET n);
