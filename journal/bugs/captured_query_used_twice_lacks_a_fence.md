# A capture can fail on a row that a `WITH` query has left out, if another such query uses it

State: mended
Class: refused
Found by: not recorded

**How it showed.** `CREATE CAPTURE` of `WITH clean AS (SELECT * FROM t JOIN good USING (id)), high AS (SELECT id FROM clean WHERE code::int > 5) SELECT id FROM high JOIN clean USING (id)` gets `22P02`. PostgreSQL materialises `clean`, which is used twice, and answers.

**Cause.** That of `materialized_query_inside_another_is_no_fence`.

**Fix.** A capture that fails on some row is bound again with all the fences of a plain query, and made again if that is another plan.
Others keep their plans, since a fence is dear: under `seconds * 2 > 60` it took a capture of 100,000 calls from 31 terms to 100,021.

**Test.** `golden/capture_that_needs_a_fence.slt`.

**Cost.** Such a capture is tried twice, and each refresh starts afresh. `sources()` and `trace()` bind it without the fence, and can still fail. So can a scenario that brings the first such row. `MATERIALIZED` ends all that.
