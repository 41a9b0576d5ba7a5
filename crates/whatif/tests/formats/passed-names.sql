-- What version 0.2.3 ran, on a lone node, to make passed-names.tar.gz.
CREATE TABLE fares AS SELECT 1 AS a, 2 AS b, 3 AS c;
CREATE VIEW all_fares AS SELECT * FROM (WHAT IF (DELETE FROM fares WHERE false) TABLE fares) q;
CREATE VIEW second_fare AS SELECT b FROM (WHAT IF (DELETE FROM fares WHERE false) SELECT b FROM fares) q;
CREATE SCENARIO copied AS (UPDATE fares SET b = a);
CREATE SCENARIO doubled AS (UPDATE fares SET b = b * 2);
ALTER TABLE fares RENAME c TO d;
ALTER TABLE fares RENAME a TO c;
ALTER TABLE fares RENAME d TO a;
CREATE VIEW later_fares AS SELECT * FROM (WHAT IF (DELETE FROM fares WHERE false) TABLE fares) q;
CREATE SCENARIO copied_later AS (UPDATE fares SET b = a);
ALTER TABLE fares RENAME b TO d;

CREATE TABLE tolls AS SELECT 1 AS a, 2 AS b, 3 AS c;
CREATE VIEW two_tolls AS SELECT a, b FROM (WHAT IF (DELETE FROM tolls WHERE false) SELECT a, b FROM tolls) q;
ALTER TABLE tolls DROP a;
ALTER TABLE tolls RENAME c TO a;
ALTER TABLE tolls RENAME b TO d;

CREATE TABLE dues AS SELECT 10 AS due;
CREATE TABLE fees AS SELECT 20 AS due;
CREATE SCENARIO dearer AS (UPDATE dues SET due = due + 1);
CREATE CAPTURE dues_sum AS SELECT sum(due) FROM dues ALLOW (UPDATE dues SET due);
ALTER TABLE fees RENAME TO aside;
ALTER TABLE dues RENAME TO fees;
ALTER TABLE aside RENAME TO dues;
REFRESH CAPTURE dues_sum;
ALTER TABLE dues RENAME due TO amount;

CREATE TABLE rents AS SELECT 10 AS rent, 1 AS tax;
CREATE SCENARIO rent_free AS (UPDATE rents SET rent = 0);
CREATE SCENARIO tax_free AS (UPDATE rents SET tax = 0);
CREATE TABLE new_rents AS SELECT 20 AS rent, 2 AS tax;
ALTER TABLE new_rents RENAME rent TO deposit;
DROP TABLE rents;
ALTER TABLE new_rents RENAME TO rents;

CREATE TABLE levies AS SELECT 1 AS a, 2 AS b;
CREATE CAPTURE all_levies AS SELECT a, b FROM levies;
ALTER TABLE levies DROP a;
ALTER TABLE levies ADD a integer;
