# The audit line of a `RESTORE` listed none of its relations

State: mended
Class: security
Found by: a tester (a model) of the operator's tools

**How it showed.** A search of the log for a restored table ended with its `DROP`.

**Cause.** A restore commits its names by itself, and did not note them.

**Fix.** It notes them before its commit.

**Test.** `bugs/mended/restore_is_logged_without_relations.py`.

**Cost.** None.
