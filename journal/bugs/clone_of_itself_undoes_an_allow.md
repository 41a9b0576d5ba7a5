# `CREATE OR REPLACE CAPTURE c CLONE c` undoes an `ALTER … ALLOW` that overlaps it

State: mended
Class: wrong
Found by: a tester (a model) that read the code

**How it showed.** Both statements succeeded, and the capture lacked the new line. Either serial order keeps it.

**Cause.** A replacement is taken to owe nothing to the content that it replaces, which is not so for a clone of itself.

**Fix.** Such a clone conflicts with any change of that content, and is run again.

**Test.** `a_clone_keeps_what_others_did_while_it_was_made` in `session/tests/it/overlaps.rs`.

**Cost.** None.
