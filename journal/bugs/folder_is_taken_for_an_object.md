# `COPY` of `s3://bucket/calls/` loaded the object `calls` in the folder's place

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** It answered `COPY 0`, or loaded that object's rows, or failed under a grant for `calls/*`.

**Cause.** The last slash was dropped before the object was looked for.

**Fix.** A last slash means a folder. Without one, an empty object gives way to a folder of its name.

**Test.** `copy_s3::a_last_slash_means_a_folder`.

**Cost.** None.
