# `PURGE` fills a dropped user's capture with today's rows, for whomever she had granted it to

State: mended
Class: security
Found by: a tester (a model) of access

**How it showed.** A grantee without any right to the table read rows that were loaded after the owner had been dropped.

**Cause.** A dropped owner passed the check of the owner's rights, but the capture kept its grants.

**Fix.** Without an owner, each grantee must be able to read the tables. `PURGE` still erases, and revokes the capture from the others, with a notice. `REFRESH` and `ALTER … ALLOW` are refused, and so lose no grant.

**Test.** `a_capture_without_an_owner_gives_new_rows_only_to_those_who_may_read_them` in `whatif/tests/it/rights.rs`.

**Cost.** Such a capture needs `REASSIGN OWNED BY pg_dropped` to keep its grants through a purge.
