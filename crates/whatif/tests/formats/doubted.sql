-- What version 0.4.0 ran to make doubted.tar.gz. The lakes were not kept.
-- A writer had failed to commit a row of 500 to this one.
CREATE EXTERNAL TABLE uncommitted STORED AS iceberg LOCATION '/tmp/whatif-lakes-that-are-gone/uncommitted';
CREATE CAPTURE of_uncommitted AS SELECT sum(amount) FROM uncommitted;
-- Its partition had been renamed between two appends, and was read as NULL in the second.
CREATE EXTERNAL TABLE renamed STORED AS iceberg LOCATION '/tmp/whatif-lakes-that-are-gone/renamed/metadata/00005-f1657c52-e626-41d9-806c-22ffbd8f850a.metadata.json';
CREATE CAPTURE of_renamed AS SELECT "Sales Region", sum(amount) FROM renamed GROUP BY 1;
CREATE EXTERNAL TABLE replaced STORED AS parquet LOCATION '/tmp/whatif-lakes-that-are-gone/replaced';
CREATE CAPTURE of_replaced AS SELECT sum(amount) FROM replaced ALLOW (UPDATE replaced SET amount);
CREATE EXTERNAL TABLE versions STORED AS parquet LOCATION '/tmp/whatif-lakes-that-are-gone/versions';
CREATE CAPTURE of_versions AS SELECT app, sum(amount) FROM versions GROUP BY 1;
CREATE EXTERNAL TABLE delta STORED AS delta LOCATION '/tmp/whatif-lakes-that-are-gone/delta';
CREATE CAPTURE of_delta AS SELECT sum(amount) FROM delta;
CREATE TABLE calls AS SELECT g AS id, 1 AS fee FROM generate_series(1, 3000) g;
CREATE CAPTURE scheduled AS SELECT sum(fee) FROM calls ALLOW (UPDATE calls SET fee);
INSERT INTO calls VALUES (0, 1);
REFRESH CAPTURE scheduled;
ALTER CAPTURE scheduled REFRESH EVERY '365 days';
