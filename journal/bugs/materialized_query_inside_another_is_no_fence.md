# A condition failed on rows that a materialised query had left out, if another `WITH` query used it

State: mended
Class: refused
Found by: not recorded

**How it showed.** `WITH clean AS MATERIALIZED (SELECT * FROM t JOIN good USING (id)), v AS (SELECT * FROM clean) SELECT id FROM v WHERE code::int > 5` got `22P02`, as in `materialized_is_no_fence`.

**Cause.** Which queries are materialised is known only at the end of their `WITH`. By then `v` had been copied in, and the copy's mark on `clean` had another number.

**Fix.** The copies of each mark are kept track of (`PlanBuilder::marks` in `language/src/build/mod.rs`). For captures, see also `captured_query_used_twice_lacks_a_fence`.

**Test.** `crates/whatif/tests/golden/materialised_query_inside_another.slt`.

**Cost.** That of a fence, in those places. A stored capture that says `MATERIALIZED` and now gets a fence is bound to another plan, so it is rerun until it is refreshed: see `unfenced_capture_is_refused`.
