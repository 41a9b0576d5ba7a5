# An analyst can keep every writer from committing

State: mended
Class: security
Found by: a second reader

**How it showed.** A second reader ran, as an analyst under `SERIALIZABLE`, `DROP SCENARIO IF EXISTS` of 400 names, and kept
replacing one of them from another session. An administrator's inserts into a table then ran until their timeout of 10 s.

**Cause.** The fix of `appends_starve_an_alter`. Such a statement has all names at stake, and claims precedence on them for
up to 47 attempts, each as long as its sender likes. To replace a scenario heeds no claim, so it went on losing.

**Fix.** Only an administrator's statement claims precedence (`session/src/session.rs`). The only ones of an analyst's
that are tried again drop captures or scenarios, and no stream of loads conflicts with those.

**Test.** `contention::an_analyst_who_keeps_losing_claims_no_precedence`.

**Cost.** None.
