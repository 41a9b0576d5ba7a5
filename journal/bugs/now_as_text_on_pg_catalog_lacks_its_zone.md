# On `pg_catalog`, `now()::text` lacked its zone, and an interval's text could not be cast back

State: mended
Class: wrong
Found by: not recorded

**How it showed.** `now()::text` and the text of a `timestamptz` literal lacked `+00`. And after the fix of `time_as_text_on_pg_catalog_is_misspelt`, `(a - b)::text::interval` got `0A000`, which version 0.2.2 answered.

**Cause.** DataFusion had been given no time zone, so it took those times to have none. Arrow reads no interval that is spelt `01:30:00`.

**Fix.** Its zone is UTC. A text that is cast to `interval` is read by `exact` first (`pg_catalog/spelling.rs`).

**Test.** `golden/texts_that_are_easily_misread.slt`.

**Cost.** None.
