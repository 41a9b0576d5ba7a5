# An `s3://` path with `#` or `?` loaded other objects than it named

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** `calls/batch#2/` loaded `calls/batch/`.

**Cause.** The path was read as a URL.

**Fix.** The key is taken as it is written. A pattern that ends in a slash now also matches only folders.

**Test.** `copy_s3::a_key_is_taken_as_it_is_written`.

**Cost.** `%20` in a path is no longer decoded: write the space.
