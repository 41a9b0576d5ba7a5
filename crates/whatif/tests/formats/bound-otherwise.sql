-- What version 0.4.0 ran to make bound-otherwise.tar.gz, with $1 and $2 bound as the comments say. Version 0.5.0 then migrated the folder, accepted
-- `accepted`, and made a second backup. The archive is inside the folder.
CREATE TABLE calls AS SELECT i AS id, i * 25 AS seconds FROM generate_series(1, 9) i;
-- 60, 60
CREATE CAPTURE equal AS SELECT seconds / $1 AS a, seconds / $2 AS b, count(*) AS n FROM calls GROUP BY ROLLUP (seconds / $1, seconds / $2) ALLOW (DELETE FROM calls);
-- 60, 120
CREATE CAPTURE unequal AS SELECT seconds / $1 AS a, seconds / $2 AS b, count(*) AS n FROM calls GROUP BY ROLLUP (seconds / $1, seconds / $2) ALLOW (DELETE FROM calls);
CREATE TABLE fees AS SELECT 10 AS fee;
CREATE VIEW all_fees AS SELECT fee FROM fees;
CREATE CAPTURE over_a_view AS SELECT sum(fee) FROM all_fees ALLOW (ALL);
CREATE TABLE dues AS SELECT i AS due FROM generate_series(1, 1000) i;
CREATE CAPTURE accepted AS SELECT sum(due) FROM dues;
INSERT INTO dues VALUES (1);
REFRESH CAPTURE accepted;
