-- What version 0.2 ran, on a lone node, to make format-1.tar.gz. For formats 2 to 4, 0.4.0, 0.5.0 and 0.6.0 then also let ada read all.
CREATE TABLE plans (plan_id integer, name text, rate numeric(8,4)) DISTRIBUTED REPLICATED;
CREATE TABLE calls (id bigint, plan_id integer, day date, seconds integer, billable boolean) DISTRIBUTED BY (id);
INSERT INTO plans VALUES (1, 'basic', 0.5), (2, 'family', 0.25);
INSERT INTO calls VALUES (1, 1, '2026-01-05', 10, true), (2, 1, '2026-02-07', 20, true),
       (3, 2, '2026-01-09', 40, true), (4, 2, '2026-02-11', 80, false), (5, NULL, NULL, NULL, NULL);
CREATE CAPTURE revenue AS
       SELECT p.name, sum(c.seconds * p.rate) AS revenue FROM calls c JOIN plans p USING (plan_id)
       WHERE c.billable AND c.seconds >= $least GROUP BY 1 ORDER BY 1
     ALLOW (UPDATE plans SET rate; INSERT INTO plans; UPDATE calls SET seconds; DELETE FROM calls BY (day);
       SET $least integer DEFAULT 1 BETWEEN 1 AND 100; WHY NOT);
SET merge_limit_terms = 0;
CREATE CAPTURE longest AS SELECT id, seconds FROM calls WHERE seconds > 0 ORDER BY 2 DESC LIMIT 2
     ALLOW (UPDATE calls SET seconds);
CREATE SCENARIO autumn AS (UPDATE plans SET rate = rate * 2);
CREATE USER ada PASSWORD 'a long phrase';
