# Merging small files of text that compresses well took a node far past its memory

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** Twice the limit, after every insert.

**Cause.** A run was bounded by its compressed bytes, and decoded all at once.

**Fix.** A file records its decoded size, and a run has at most 32 MiB of that.

**Test.** `bugs/mended/merging_small_files_passes_memory_limit.py`.

**Cost.** An optional field for each file in a manifest, about 20 bytes. Files that version 0.2 wrote have no size, and
are not merged.
