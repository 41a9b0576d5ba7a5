-- What version 0.4.0 ran to make wrong-sums.tar.gz. First, under its own time zones:
CREATE TABLE calls AS SELECT g AS id, g % 3 AS plan, TIMESTAMPTZ '2026-11-30 00:00Z' + g * INTERVAL '1 hour' AS at,
  'Europe/Paris' AS tz, 1 + g % 2 AS fee, g AS seconds FROM generate_series(0, 4799) g;
CREATE CAPTURE fees AS SELECT plan, sum(fee * seconds) FROM calls GROUP BY 1 ORDER BY 1
  ALLOW (DELETE FROM calls WHERE extract(hour FROM at AT TIME ZONE tz) < 20);
-- Then under an edition in which Paris has the clocks of Helsinki. A BACKUP after that is in the folder `archive`.
DELETE FROM calls WHERE id IN (18, 4794);
REFRESH CAPTURE fees;
CREATE CAPTURE signed CLONE fees;
