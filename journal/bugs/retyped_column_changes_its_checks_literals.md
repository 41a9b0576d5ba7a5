# A change of type gives a `CHECK`'s literal another meaning

State: mended
Class: wrong
Found by: a tester (a model) of the new types and functions

**How it showed.** After `x` became a `text`, `CHECK (x > '10')` compared texts, which PostgreSQL refuses. A date's `'2026-01-01 12:00'` gained its hours. It was never released.

**Cause.** The text was bound again, and a quoted literal takes the type of what it meets. PostgreSQL keeps its first.

**Fix.** At first such a change was refused with `0A000`. Now [the text gets its casts](check_is_not_kept_as_postgresql_keeps_it.md), and the outcome is PostgreSQL's.

**Test.** `definitions::a_check_keeps_its_literals_types_when_its_column_gets_another` and the seeded `random_checks_keep_their_casts_through_changes_of_type` in `session`, both against PostgreSQL.

**Cost.** The constraint is listed with those casts from then on.
