# After its columns had changed, a JDBC connection's `SELECT *` failed for ever

State: mended
Class: refused
Found by: a tester of the clients

**How it showed.** After `CREATE OR REPLACE CAPTURE` or `ADD COLUMN`, each pooled connection that had run a query five times
got `0A000` for it until it was closed. Also, `getObject` of an interval failed.

**Cause.** The driver prepares again only if the error names PostgreSQL's routine `RevalidateCachedQuery`, and ours named
none. For an interval it asks `pg_type` whether `typinput = 'array_in'::regproc`, which compared a name with an id.

**Fix.** The error names that routine, and such a comparison is made by name.

**Test.** `WithJdbc.java`.

**Cost.** None.
