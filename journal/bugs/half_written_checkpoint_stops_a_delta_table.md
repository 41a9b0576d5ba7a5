# A half-written checkpoint stops a Delta table

State: mended
Class: refused
Found by: a tester (a model) that read the code

**How it showed.** Every read failed, though all commits were there.

**Cause.** The log was replayed only from its last checkpoint.

**Fix.** If that fails, it is replayed without that checkpoint, provided that the rest has every commit.

**Test.** `test_a_half_written_checkpoint_is_passed_over_while_its_commits_are_there` in `whatif/tests/clients/lakes/test_names_and_types.py`.

**Cost.** None.
