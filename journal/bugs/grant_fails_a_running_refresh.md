# A `GRANT` on a capture makes its running `REFRESH CAPTURE` fail with `40001`, after all the work is done

State: open
Class: refused
Found by: a tester (a model) of the promises

**How it showed.** The refresh runs to its end, and is told that the capture "was refreshed, replaced or dropped meanwhile".

**Cause.** `Found::is_still` in `tables/src/entry.rs` wants the same manifest, which a grant or a comment changes. A capture's statement is not tried again.

**Fix.** None yet. Merge a capture's content, schedule, owner and annotations as separate parts.

**Way round.** Send the refresh again.

**Test.** `bugs/open/refused/grant_fails_a_running_refresh.py`.

**Cost.** None.
