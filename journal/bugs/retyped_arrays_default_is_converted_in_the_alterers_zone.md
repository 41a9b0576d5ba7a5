# The default of a `date[]` that became a `timestamptz[]` was converted in the zone of the `ALTER`

State: mended
Class: wrong
Found by: a tester (a model) of the fixes to writes

**How it showed.** A writer in Lima stored the midnight of Paris.

**Cause.** Only a single moment was kept uncast.

**Fix.** An array of them is too.

**Test.** `definitions::a_default_is_computed_for_the_rows_that_take_it` in `session`.

**Cost.** None.
