# A line that `ALTER CAPTURE` adds reads its function's literal in the capture's time zone

State: mended
Class: security
Found by: a tester (a model) of the change to rights

**How it showed.** The scope had rows for which its function is false, and a grantee changed them.

**Cause.** The line was written out for the session's zone, and bound in the capture's.

**Fix.** It is written out for the capture's.

**Test.** `uses.rs` (`an_added_line_means_what_a_refresh_would_make_of_it`).

**Cost.** A capture of 0.6 with such a line is `stale`.
