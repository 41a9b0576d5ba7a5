# One analyst can take every connection, and keep the administrator out

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** `DROP USER` could not be sent.

**Cause.** There was one pool of places.

**Fix.** The last three are for administrators, in SQL and over HTTP. A second reader found that a demoted user kept
them, so those of her sessions that find no analyst's place are ended.

**Test.** `analysts_cannot_take_all_connections` and `a_demoted_user_gives_the_administrators_places_back` in
`whatif/tests/it/access.rs`.

**Cost.** Analysts have three places fewer.
