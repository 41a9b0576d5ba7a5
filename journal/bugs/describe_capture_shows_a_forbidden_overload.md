# `DESCRIBE CAPTURE` shows a grantee the bodies of a line's function and of its overloads

State: mended
Class: security
Found by: a tester (a model) of the change to rights

**How it showed.** The class read `is_open("as defined"(…), …)`, with an overload that she may not call and the capture never does.

**Cause.** A class kept its line as that was written out.

**Fix.** It keeps the line without definitions, and the migration takes them out of those of 0.6.

**Test.** `uses.rs` (`an_added_line_means_what_a_refresh_would_make_of_it`). `migration_from_0_6.rs` has an old line.

**Cost.** None.
