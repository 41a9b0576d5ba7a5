# After the upgrade from 0.5, a capture answers a scenario on which its own rerun, a new capture and PostgreSQL fail

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** No doubt is shown. A scenario makes a divisor 0 in a row of a `MATERIALIZED` query that the answer does not need. The older capture gives a
sum, the rest 22012.

**Cause.** `bind_again` in crates/migrate/src/captures.rs compares plans by `is_kept_form` (crates/capture/src/meaning.rs), which first strips their side
checks. So `carry_over` keeps the terms, which have none, and gives no doubt. `EARLIER` names the program of version 0.5. A rerun with a notice, or terms that
are made again, both mend it.

**Fix.** A capture whose terms have fewer side checks than its query has today is in doubt, whichever version last migrated it. So it is rerun until it is refreshed or accepted.

**Test.** `shapes.materialised` in `migration_from_0_5.rs`.

**Cost.** Such captures need a refresh after the upgrade.
