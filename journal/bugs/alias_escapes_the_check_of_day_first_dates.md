# The alias `"stored SQL"` escaped the check of day-first dates

State: mended
Class: wrong
Found by: a tester (a model), as a lead

**How it showed.** Under `DateStyle DMY`, beside a view, `(SELECT date '01/04/2026') "stored SQL"` gave 4 January. No release had this.

**Cause.** That alias was [the mark on a view](../where-a-text-becomes-a-date.md).

**Fix.** The mark has a NUL, which no statement has.

**Test.** `load_dates::with_the_day_first_the_types_decide_what_is_a_date`.

**Cost.** None.
