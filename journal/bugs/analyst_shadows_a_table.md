# An analyst's capture takes the place of a table in an administrator's statement

State: mended
Class: security

**How it showed.** A capture in the administrator's own schema decided what her `INSERT … SELECT` stored.

**Cause.** An analyst could capture in any schema.

**Fix.** They can in `public` and in the schema of their name.

**Test.** `an_analysts_capture_cannot_take_the_place_of_anothers_table` in `whatif/tests/it/access.rs`.

**Cost.** `42501` in other schemas.
