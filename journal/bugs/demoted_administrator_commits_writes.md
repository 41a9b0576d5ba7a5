# A demoted administrator can still commit a `DROP TABLE`

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** `ROLLBACK TO` a savepoint and `COMMIT` went through as an analyst.

**Cause.** The demotion only marked the block as failed, and the commit checked no rights.

**Fix.** `Call::check_rights_again` reads the account in each attempt to commit tables, and before a capture or a
scenario is published.

**Test.** `a_demoted_administrators_writes_get_an_error_at_their_commit` in `whatif/tests/it/access.rs`.

**Cost.** None.
