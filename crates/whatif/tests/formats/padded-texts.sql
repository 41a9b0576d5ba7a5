-- What version 0.2 ran, on a lone node, to make padded-texts.tar.gz.
CREATE TABLE t (code varchar(5), n integer);
INSERT INTO t VALUES ('a', 1);
CREATE CAPTURE total AS SELECT sum(n) FROM t ALLOW (UPDATE t SET n);
CREATE VIEW matches AS SELECT count(*) FROM t WHERE code = N'a ';
CREATE SCENARIO raised AS (UPDATE t SET n = 5 WHERE code = N'a ');
CREATE VIEW listed AS SELECT count(*) FROM t WHERE code IN ('b', N'a ', N'it''s ');
CREATE VIEW chosen AS SELECT count(*) FROM t WHERE code = coalesce(N'a ', code);
CREATE CAPTURE among AS SELECT count(*) FROM t WHERE code IN (N'a ');
