# A table can be read, altered or dropped without its name reaching the audit log

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** `answer($1)`, and a padded `ALTER` or `DROP`, left no name.

**Cause.** The line listed only the names that the binder was to look up, as written.

**Fix.** The transaction notes each name that a statement finds, puts or removes, and the line has those.

**Test.** `the_audit_line_names_what_the_names_stood_for` in `whatif/tests/it/access.rs`.

**Cost.** None.
