# An analyst's capture takes the place of a table in an administrator's statement

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** A capture in the administrator's own schema decided what her `INSERT … SELECT` stored.

**Cause.** An analyst could capture in any schema.

**Fix.** They can in `public` and in the schema of their name. Since `public` can come first in a search path, and
version 0.2 may have left such captures, a bare name that finds a third user's capture or scenario in front of another's
relation gets `42P09`.

**Test.** `an_analysts_capture_cannot_take_the_place_of_anothers_table` in `whatif/tests/it/access.rs`.

**Cost.** `42501` in other schemas, and a hidden name has to be written with its schema.
