-- What version 0.5.0 ran on a lone node to make borrowed-order.tar.gz.
CREATE TABLE stops AS SELECT i AS id, chr(96 + i) AS name FROM generate_series(1, 4) i;
CREATE CAPTURE borrowed AS SELECT string_agg(name, '') AS names, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) AS middle FROM (SELECT * FROM stops ORDER BY id DESC) s ALLOW (DELETE FROM stops);
CREATE CAPTURE alike AS SELECT string_agg(name, '') AS names, percentile_disc(0.5) WITHIN GROUP (ORDER BY id) AS middle FROM (SELECT * FROM stops ORDER BY id) s ALLOW (DELETE FROM stops);
CREATE CAPTURE alone AS SELECT string_agg(name, '') AS names FROM (SELECT * FROM stops ORDER BY id DESC) s ALLOW (DELETE FROM stops);
