# A former member of a capture's owner commits `ALTER CAPTURE … ALLOW`, if a refresh came between

State: mended
Class: security
Found by: a tester (a model) of commits and rights

**How it showed.** Her statement started again after her role had been revoked, and committed. Without the refresh it got `42501`.

**Cause.** The retry for scheduled captures began with no record of rights, and did not check the statement again.

**Fix.** That retry is gone ([lone_refresh_is_not_retried_after_a_conflict.md](lone_refresh_is_not_retried_after_a_conflict.md)). The session's runs the whole statement again, with its checks.

**Test.** `a_statement_that_starts_again_has_its_rights_checked_again` in `session/tests/it/overlaps.rs`.

**Cost.** None.
