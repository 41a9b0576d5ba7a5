# A capture of version 0.2 or 0.2.1 with a subquery in a select list of FROM was refused once its tables were gone

State: mended
Class: refused
Found by: not recorded

**How it showed.** `SELECT * FROM (SELECT id, (SELECT sum(n / id) FROM …) AS q FROM shops) t WHERE id > 1` got `WI001`, where 0.2.1 answered.

**Cause.** The binder now computes such a subquery again after the outer condition (`language/src/build/recipe.rs`), so its plan is not the stored one, and the terms were doubted.

**Fix.** The definition is also bound without recipes, which change no row (`capture/src/review.rs`). If that gives the stored plan, the capture is treated as in `unguarded_capture_of_0_2_is_refused`.

**Test.** `a_capture_that_computes_a_subquery_for_more_rows_outlives_its_tables` in `crates/whatif/tests/it/formats.rs`.

**Cost.** One more binding of a capture whose plan differs. From its terms, a scenario may fail on a row that the outer condition drops, as it did before.
Of 148 random captures of 0.2.1 with such subqueries, 72 were in doubt, and 4 still are. Those have an `IN` or `EXISTS` behind a `CASE`. That doubt is needless, and a regression that remains: such a capture is rerun until it is refreshed, and gets `WI001` once its tables are gone. Its script would need the old program.
