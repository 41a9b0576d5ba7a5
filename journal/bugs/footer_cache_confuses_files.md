# Two files whose hashes share 32 bits are read with one footer

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `count(*)` missed rows, and a `DELETE` left them.

**Cause.** The cache's key was the segment as it is printed for people, with four bytes of its hash.

**Fix.** The key is the file's whole name. No other key is made from `Debug` or `Display`.

**Test.** `files_whose_hashes_begin_alike_are_told_apart` in `session/tests/it/changes.rs`.

**Cost.** None.
