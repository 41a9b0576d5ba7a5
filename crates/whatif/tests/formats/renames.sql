-- What version 0.2.3 ran, on a lone node, to make renames.tar.gz.
CREATE TABLE fares AS SELECT 1 AS k, 10 AS fare;
CREATE CAPTURE refreshed AS SELECT sum(fare) FROM fares ALLOW (UPDATE fares SET fare);
CREATE CAPTURE left_behind AS SELECT sum(fare) FROM fares ALLOW (UPDATE fares SET fare);
CREATE SCENARIO doubled AS (UPDATE fares SET fare = fare * 2);
CREATE VIEW tripled AS SELECT * FROM (WHAT IF (UPDATE fares SET fare = fare * 3) TABLE refreshed) q;
CREATE VIEW plain AS SELECT fare FROM fares;
ALTER TABLE fares RENAME TO old_fares;
ALTER TABLE old_fares RENAME fare TO old_fare;
CREATE TABLE fares AS SELECT 7 AS fare;
REFRESH CAPTURE refreshed;

CREATE TABLE tolls AS SELECT 1 AS k, 10 AS p, 11 AS next_p;
CREATE CAPTURE tolls_sum AS SELECT sum(p) FROM tolls ALLOW (UPDATE tolls SET p);
CREATE SCENARIO before_swap AS (UPDATE tolls SET p = p * 2);
CREATE VIEW asked_before_swap AS SELECT * FROM (WHAT IF (UPDATE tolls SET p = p * 2) TABLE tolls_sum) q;
ALTER TABLE tolls RENAME p TO old_p;
ALTER TABLE tolls RENAME next_p TO p;
ALTER TABLE tolls DROP k;
CREATE SCENARIO after_swap AS (UPDATE tolls SET old_p = p);

CREATE TABLE dues AS SELECT 10 AS due;
CREATE SCENARIO dearer AS (UPDATE dues SET due = due + 1);
CREATE CAPTURE first_dues AS SELECT sum(due) FROM dues ALLOW (UPDATE dues SET due);
DROP TABLE dues;
CREATE TABLE dues AS SELECT 20 AS due;
CREATE CAPTURE second_dues AS SELECT sum(due) FROM dues ALLOW (UPDATE dues SET due);
DROP TABLE dues;

CREATE TABLE fees AS SELECT 10 AS fee;
CREATE SCENARIO halved AS (UPDATE fees SET fee = fee / 2);
CREATE CAPTURE fees_sum AS SELECT sum(fee) FROM fees ALLOW (UPDATE fees SET fee);
ALTER TABLE fees RENAME fee TO charge;
ALTER TABLE fees RENAME TO charges;

CREATE TABLE shifts AS SELECT 1 AS b, 2 AS c;
CREATE VIEW shifted AS SELECT * FROM (WHAT IF (DELETE FROM shifts WHERE false) TABLE shifts) q;
ALTER TABLE shifts RENAME c TO d;
ALTER TABLE shifts RENAME b TO c;

CREATE TABLE levies AS SELECT 10 AS levy;
CREATE SCENARIO waived AS (UPDATE levies SET levy = 0);
ALTER TABLE levies RENAME TO old_levies;
CREATE TABLE levies AS SELECT 7 AS levy;
CREATE CAPTURE put_aside AS SELECT sum(levy) FROM old_levies;
