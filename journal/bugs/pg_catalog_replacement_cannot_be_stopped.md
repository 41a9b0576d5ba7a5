# `regexp_replace` and `SIMILAR TO` on `pg_catalog` outlast a timeout

State: open
Class: crash

**How it showed.** With a long text and a pattern of thousands of states, each ran on for seconds after a timeout of 0.4 s.

**Cause.** Both are DataFusion's, and take a batch of 256 rows without a checkpoint.

**Fix.** Not tried. `pg_catalog/patterns.rs` could hand them to `exact` too. But that has no `SIMILAR TO`, and refuses some replacements
that are answered now, so it must first be known which of them clients send.

**Test.** `bugs/open/crash/pg_catalog_replacement_cannot_be_stopped.py`.

**Cost.** None.
