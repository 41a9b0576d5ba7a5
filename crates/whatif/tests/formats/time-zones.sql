CREATE TABLE calls (at timestamptz, place text, charge integer) DISTRIBUTED REPLICATED;
INSERT INTO calls VALUES ('2026-11-20 12:00+00', 'Europe/Oslo', 3), ('2026-12-01 07:15+00', 'America/Vancouver', 40);
CREATE TABLE gone AS TABLE calls;
CREATE CAPTURE oslo AS SELECT extract(month FROM at AT TIME ZONE 'Europe/Oslo') AS month, sum(charge) FROM gone GROUP BY 1 ORDER BY 1
ALLOW (UPDATE gone SET charge BY ());
CREATE CAPTURE vancouver AS SELECT extract(month FROM at AT TIME ZONE 'America/Vancouver') AS month, sum(charge) FROM gone GROUP BY 1 ORDER BY 1
ALLOW (UPDATE gone SET charge BY ());
CREATE CAPTURE by_row AS SELECT extract(month FROM at AT TIME ZONE place) AS month, sum(charge) FROM calls GROUP BY 1 ORDER BY 1
ALLOW (UPDATE calls SET charge BY ());
DROP TABLE gone;
