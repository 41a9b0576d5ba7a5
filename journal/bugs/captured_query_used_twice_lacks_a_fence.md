# A capture can fail on a row that a `WITH` query has left out, if another such query uses it

State: open
Class: refused
Found by: not recorded

**How it showed.** `CREATE CAPTURE` of `WITH clean AS (SELECT * FROM t JOIN good USING (id)), high AS (SELECT id FROM clean WHERE code::int > 5) SELECT id FROM high JOIN clean USING (id)` gets `22P02`. PostgreSQL materialises `clean`, which is used twice, and answers.

**Cause.** That of `materialized_query_inside_another_is_no_fence`.

**Fix.** That fix is applied to a capture only if `MATERIALIZED` is written, which is the way round. Any arithmetic in a condition can fail, so common captures that work today would get the fence too.
Written by hand under `seconds * 2 > 60`, it took a capture of 100,000 calls from 31 terms to 100,021. The outcome without it is an error, and never other rows.

**Test.** `bugs/open/refused/captured_query_used_twice_lacks_a_fence.py`.

**Cost.** None.
