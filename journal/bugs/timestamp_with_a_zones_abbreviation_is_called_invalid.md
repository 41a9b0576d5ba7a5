# A time that ends in a zone's abbreviation gets `22007`, and PostgreSQL loads it

State: mended
Class: refused
Found by: a tester (a model), in earlier checks

**How it showed.** `2026-01-31 22:00:00 PST` is refused for a `timestamptz`, in a file whose `Europe/Paris` is understood.

**Cause.** By its behaviour, the reader of times knows offsets and zones' names, but not PostgreSQL's abbreviations.

**Fix.** It has PostgreSQL's default list of them (`exact/src/zone/abbreviations.rs`).

**Test.** `time_zones::an_abbreviation_means_what_it_does_in_postgresql`, for the whole list.

**Cost.** As in PostgreSQL, `IST` is Israel's time and `CST` is Chicago's.
