# An analyst could turn others' statements away from a table with a long name

State: mended
Class: security
Found by: a second reader

**How it showed.** An administrator had made a table under a name of over 63 bytes. An analyst made a capture with a column of that whole name, by writing the alias in single quotes,
and then a capture of that whole name. The administrator's `SELECT` gave the analyst's rows.

**Cause.** A long name is left whole if anything stored has it, for the sake of what earlier versions stored. A column or the text of anybody's capture counted for that.

**Fix.** An alias in single quotes, which is not truncated as a name is, gets `42601` if it is long (`rename` in `language/src/bind/query.rs`). PostgreSQL refuses all such aliases.

At first, what is inside a capture was made not to count if anything had the truncated name. That was undone. A capture of version 0.2 had two long columns that began alike,
and once anybody had made a name that began so too, both were ambiguous (`42702`).

**Test.** `golden/long_name_is_not_turned_by_a_capture.slt`. The first fix's fault was shown by hand, on a folder of version 0.2.

**Cost.** A view that an earlier version stored with such an alias, of over 63 bytes, has to be made again, and so has such a capture before it is refreshed. A capture that already has a whole long name or column keeps it until it is dropped.
