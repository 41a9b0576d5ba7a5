# A `varchar(2)` default of `'ab   '` stays `'ab'` after the column becomes `text`

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools, and clients and connectors

**How it showed.** A later insert stored `'ab'`, where PostgreSQL stores `'ab   '`.

**Cause.** The default was kept as it was written only for numbers, dates and times.

**Fix.** A text that the length has cut is kept too, in `uncast_default`.

**Test.** `writes::a_default_that_a_length_has_cut_is_whole_again_in_a_longer_column`.

**Cost.** Defaults that were cut before stay so.
