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
-- A `character(n)` shows its spaces, and compares without them.
SELECT id, s::char(5), s::char(2), s::char, s::bpchar, k::char(3), d::char(12), length(s::char(5)), octet_length(s::char(5)), s::char(5) || '|', concat(s::char(5), '|') FROM a
SELECT c, count(*), min(c), c = 'one  ', c < 'two', c IN ('one ', 'x'), c = ANY ('{two,"one "}'), c = ANY (ARRAY['one ']), c LIKE 'one', c ~ 'e $', upper(c) FROM (SELECT s::char(4) AS c FROM a) padded GROUP BY c
SELECT c, c = t, c = t::text, c = ANY (ARRAY[t]), nullif(c, t), nullif(c, t::text), coalesce(c, t), coalesce(t, c), CASE WHEN id = 1 THEN c ELSE t END, CASE WHEN id = 1 THEN t ELSE c END FROM (SELECT id, t::char(3) AS c, (t || ' ')::varchar AS t FROM b) padded
SELECT c, n FROM (SELECT t::char(2) AS c FROM b) one JOIN (SELECT t::char(4) AS c, count(*) AS n FROM b GROUP BY 1) other USING (c)
SELECT concat(k, '|') FROM (SELECT 'a'::char(3) AS k) one JOIN (SELECT N'a' AS k) other USING (k)
SELECT c, length(c), octet_length(c) FROM (SELECT t::char(2) AS c FROM b UNION ALL SELECT s::char(6) FROM a UNION ALL SELECT 'z ') mixed
SELECT c, (SELECT octet_length(c) + count(*) FROM c) FROM (SELECT t::char(2) AS c FROM b UNION ALL SELECT t::char(3) FROM b) mixed
SELECT c FROM (VALUES (N'a|b  '), ('a|b'), ('c'), ('c ')) listed (c) GROUP BY c
SELECT array_agg(t::char(2) ORDER BY id, t), string_agg(t::char(2), ',' ORDER BY id, t), jsonb_agg(t::char(2) ORDER BY id, t), count(DISTINCT t::char(2)) FROM b
SELECT N'a  ' = 'a', char 'abc', character(2) 'abc', '12 '::char(4)::integer, true::char(5), substring(N'abc ' FROM 'c.'), greatest(N'a ', 'a'), N'a' || N'b ' || 1
SELECT 'a'::char(0)
-- The members of an array are of its type.
SELECT id, N'x' = v[1], N'x' = w[1], N'x' = ANY (v), N'x' = ANY (w), N'x' = (v[1:2])[1] FROM (SELECT id, ARRAY[(t || ' ')::varchar] AS v, ARRAY[t || ' '] AS w FROM b) lists
WITH lists AS (SELECT array_agg((t || ' ')::varchar) AS v, array_agg(t || ' ') AS w FROM b) SELECT N'x' IN (SELECT unnest(v) FROM lists), N'x' IN (SELECT unnest(w) FROM lists)
SELECT N'x' = one, N'x' = other, N'x' = (string_to_array('x ,y', ','))[1] FROM (VALUES ('{"x "}'::varchar[], '{"x "}'::text[])) lists (v, w), unnest(v, w) AS members (one, other)
