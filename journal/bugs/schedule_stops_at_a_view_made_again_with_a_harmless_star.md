# A schedule stopped once a view with a harmless `*` was made again over a new column

State: mended
Class: refused
Found by: a tester (a model), as a lead

**How it showed.** After `ADD COLUMN`, a view was dropped and made again in the same words, as dbt does. The schedule of a sum over it got `55000`. Version 0.4 went on.

**Cause.** [An earlier fix](schedule_misses_a_view_made_again_over_a_new_column.md) took any `*` over a new column for another meaning.

**Fix.** If the views have the same words, the capture is bound over the old columns and over today's. It has its views if both plans are equal without their unneeded columns (`has_its_plan`).
To ask only whether a new column is read would miss a list of names that it shifts.

**Test.** `golden/view_made_again_over_a_new_column.slt`.

**Cost.** Listing such a capture binds it twice. The schedule still stops if a table was also renamed, or a column dropped, since the last refresh.
