# The `COMMIT` of a user who was demoted gives no error and saves nothing

State: mended
Class: lost
Found by: the readers of version 0.2

**How it showed.** Every call succeeded, and the rows were gone.

**Cause.** The block was marked as failed without an error being sent.

**Fix.** A demotion leaves the block alone, and each attempt to commit checks the rights again and gives `42501`.

**Test.** `a_demoted_administrators_writes_get_an_error_at_their_commit` in `whatif/tests/it/access.rs`.

**Cost.** None.
