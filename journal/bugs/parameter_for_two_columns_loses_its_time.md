# One parameter for a date and a timestamp stores midnight in the timestamp

State: mended
Class: wrong
Found by: a tester (a model) of clients

**How it showed.** `INSERT … VALUES ($1, $1)` with `2026-04-01 10:30` stored `2026-04-01 00:00`. PostgreSQL refuses it
with `42P08`.

**Cause.** Each value was given its column's type before the next was bound, so the second `$1` was a date. And where
two uses were bound before either had a type, as in a row comparison or a `UNION`, the second silently took that of the
first.

**Fix.** All values of a row or a `SET` are bound before any is assigned, as in PostgreSQL. A placeholder that was bound
without a type, and is then wanted as another than it has got meanwhile, gets `42P08`, also in a rehearsal. An untyped
array has the type of its first use too.

**Test.** `parameters::a_parameter_is_not_read_for_one_place_as_the_type_of_another`, against PostgreSQL.

**Cost.** None.
