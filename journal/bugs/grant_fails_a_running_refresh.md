# A `GRANT` on a capture makes its running `REFRESH CAPTURE` fail with `40001`

State: mended
Class: refused
Found by: a tester (a model) of the promises

**How it showed.** The refresh ran to its end, and was told that the capture "was refreshed, replaced or dropped meanwhile".

**Cause.** The commit wanted the same manifest, which a grant, a comment or a schedule changes.

**Fix.** The commit merges by parts ([captures-merge.md](../captures-merge.md)). A refresh compares only the content.

**Test.** `a_refresh_conflicts_only_with_a_change_of_content` in `session/tests/it/overlaps.rs`.

**Cost.** None.
