-- Beside a `character`, trailing spaces count only in a `text`.
SELECT N'a' = 'a  ', 'a ' > N'a', N'a' = 'a '::text, N'a' = 'a '::varchar, N'a' = lower('A ')
SELECT id, t = N'x', N'x' < t, t::text = N'x', t IS DISTINCT FROM N'x' FROM (SELECT id, (t || ' ')::varchar AS t FROM b) padded
SELECT id, t IN (N'x'), t IN (N'x', N'y'), t BETWEEN N'a' AND N'x', (t, 1) = (N'x', 1) FROM (SELECT id, (t || ' ')::varchar(3) AS t FROM b) padded
WITH padded AS (SELECT id, s || ' ' AS s, (s || ' ')::varchar AS v FROM a) SELECT id, CASE s WHEN N'one' THEN 1 END, CASE v WHEN N'one' THEN 1 END FROM padded
SELECT id, CASE WHEN k = 1 THEN t::text ELSE N'none' END || '!' AS label, coalesce(t || ' ', N'none') FROM b WHERE t <> N'z'
SELECT id FROM b JOIN (SELECT N'x' AS t UNION SELECT 'y') listed USING (t) WHERE t IN (SELECT N'x')
SELECT v = N'a' FROM (SELECT 'a '::varchar UNION SELECT 'a  '::text) first_decides (v)
SELECT id, v IN (SELECT N'x'), v::text IN (SELECT N'x'), v > ALL (SELECT N'x'), 'x ' = (SELECT N'x'), v = w FROM (SELECT id, (t || ' ')::varchar AS v FROM b) padded, (SELECT N'y' AS w) one
WITH wanted AS (SELECT N'x' AS w, k FROM c) SELECT id, w::text FROM (SELECT id, k, (t || ' ')::varchar AS v FROM b) padded LEFT JOIN wanted ON v = w AND padded.k = wanted.k
