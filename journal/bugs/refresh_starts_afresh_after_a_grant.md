# After a `GRANT` on a table, the next refresh of each of its captures starts afresh

State: mended
Class: refused
Found by: a tester (a model) of changing data

**How it showed.** `refreshed` said that the pinned version was gone or was restored.

**Cause.** A grant writes each pin's manifest again, so that scenarios wait for it. A refresh knew the pinned version by its manifest's name.

**Fix.** It knows the version by its files (`Found::fingerprint`), which only a restore changes. A version without files still goes by its manifest, since nothing else tells that it was restored.

**Test.** `a_grant_on_its_table_leaves_a_refresh_incremental` in `session/tests/it/overlaps.rs`.

**Cost.** None.
