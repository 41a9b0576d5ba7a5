# A time that ends in a zone's abbreviation gets `22007`, and PostgreSQL loads it

State: open
Class: refused
Found by: a tester (a model), in earlier checks

**How it showed.** `2026-01-31 22:00:00 PST` is refused for a `timestamptz`, in a file whose `Europe/Paris` is understood.

**Cause.** By its behaviour, the reader of times knows offsets and zones' names, but not PostgreSQL's abbreviations.

**Fix.** None yet. Take PostgreSQL's default list of them.

**Way round.** Write an offset, or the zone's name.

**Test.** `bugs/open/refused/timestamp_with_a_zones_abbreviation_is_called_invalid.py`.

**Cost.** None.
