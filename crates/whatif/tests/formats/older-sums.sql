-- What version 0.2.2 ran, on a lone node, to make older-sums.tar.gz.
CREATE TABLE calls (kind text NOT NULL, seconds integer NOT NULL, rate numeric(6,2) NOT NULL, fee numeric(6,2) NOT NULL, discount numeric(4,3) NOT NULL);
INSERT INTO calls VALUES ('voice', 60, 1, 2, 0);
CREATE CAPTURE voice AS SELECT sum(CASE WHEN kind = 'voice' THEN rate END * (seconds + 1)) FROM calls ALLOW (UPDATE calls SET rate BY (kind));
CREATE CAPTURE fees AS SELECT sum(rate * (seconds + 30) + fee * (1 - discount)) FROM calls ALLOW (UPDATE calls SET rate, discount BY (kind));
DROP TABLE calls;

CREATE TABLE kept (k integer, f integer, x numeric(10,2), z integer);
INSERT INTO kept VALUES (1, 1, 2, 1), (1, 1, 3, 1), (2, 1, NULL, 2147483647);
CREATE TABLE dropped AS TABLE kept;
CREATE CAPTURE over_kept AS SELECT count(f * x * (z + 1)) FROM kept ALLOW (UPDATE kept SET f BY (k));
CREATE CAPTURE over_dropped AS SELECT count(f * x * (z + 1)) FROM dropped ALLOW (UPDATE dropped SET f BY (k));
DROP TABLE dropped;
