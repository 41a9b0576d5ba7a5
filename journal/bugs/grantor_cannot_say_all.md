# Whoever holds a grant option is refused `GRANT ALL` and `REVOKE ALL`

State: mended
Class: refused
Found by: a tester (a model) of access

**How it showed.** She got `42501`, "must be owner".

**Cause.** Each privilege that `ALL` stands for needed a grantor.

**Fix.** `ALL` means all that her best role may pass on, as in PostgreSQL.

**Test.** The first two tests in `whatif/tests/it/grants.rs`.

**Cost.** None.
