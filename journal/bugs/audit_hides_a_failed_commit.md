# The audit log had only successes for writes whose implicit commit had failed

State: mended
Class: security
Found by: a tester of operations

**How it showed.** A message of several statements got `40001` at its end and wrote nothing. Each of its lines in the log
said `00000`, and no metric counted an error.

**Cause.** The commit at the end of a message, a pipeline or a request is no statement, and had no entry.

**Fix.** If there is anything to commit, it has an entry of its own, `COMMIT /* implicit */`, in the log and the metrics.

**Test.** `access::the_audit_log_has_an_implicit_commit_that_fails`.

**Cost.** One more line in the log for each such commit.
