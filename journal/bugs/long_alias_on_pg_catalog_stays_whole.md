# An alias of over 63 bytes stayed whole on `pg_catalog`

State: mended
Class: wrong
Found by: not recorded

**How it showed.** A result's column kept its whole name there, and two aliases that agree in their first 63 bytes were two names.

**Cause.** The session truncates names, and a query on `pg_catalog` does not go through it.

**Fix.** Its long names are all truncated, with PostgreSQL's notice. None of them can be a stored one.

**Test.** `golden/long_names_are_truncated.slt`.

**Cost.** None.
