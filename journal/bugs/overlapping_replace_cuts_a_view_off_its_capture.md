# Of two replacements of a new name that overlap, the later breaks the views over the earlier

State: mended
Class: refused
Found by: a tester (a model) of the design

**How it showed.** The view got `42P01` for a capture that existed.

**Cause.** The entry's id came from the snapshot, in which the name was free.

**Fix.** The commit merges by parts ([captures-merge.md](../captures-merge.md)). The id is that of the entry which is replaced.

**Test.** `a_replacement_keeps_what_others_did_while_it_ran` in `session/tests/it/overlaps.rs`.

**Cost.** None.
