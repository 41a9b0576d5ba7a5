# One analyst can take every connection, and keep the administrator out

State: mended
Class: security

**How it showed.** `DROP USER` could not be sent.

**Cause.** There was one pool of places.

**Fix.** The last three are for administrators, in SQL and over HTTP.

**Test.** `analysts_cannot_take_all_connections` in `whatif/tests/it/access.rs`.

**Cost.** Analysts have three places fewer.
