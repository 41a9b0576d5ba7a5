# After a `GRANT` on a table, the next refresh of each of its captures starts afresh, and says that the pinned version is gone or was restored

State: open
Class: refused
Found by: a tester (a model) of changing data

**How it showed.** After a `GRANT` and one `INSERT`, the capture was made again from all rows. The reason in `refreshed` is untrue.

**Cause.** `announce_to_captures` rewrites each pin's manifest, which renames it. `check_tables` in `capture/src/build/incremental/mod.rs` compares that name with the `Basis`.

**Fix.** None yet. Tell a version by its content, and not by its grants.

**Test.** `bugs/open/refused/refresh_starts_afresh_after_a_grant.py`.

**Cost.** None.
