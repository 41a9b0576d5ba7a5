# A timestamptz column with DEFAULT date '2026-02-01' stores the midnight of the table's maker, 11 hours from PostgreSQL's

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** As the title says; the script has the statements.

**Cause.** A default was stored as one value of its column's type, so its conversions were made when it was set.

**Fix.** A default that computes with instants keeps its text and its maker's settings. Each `INSERT`, `UPDATE`, `COPY` and scenario binds it as a view's text is bound: the literals under the maker's settings, and the rest under the writer's. A single date or timestamp was already kept uncast, so that also holds for tables of 0.6. A stored expression would not do, since the binder leaves no trace of a conversion in UTC.

**Test.** `definitions::a_default_keeps_its_literals_and_is_computed_in_the_writers_zone` and `a_copy_gets_the_defaults_of_its_own_zone` in `session`.

**Cost.** Such a default is parsed once for each statement, and once for each row that says `DEFAULT` beside a subquery.
