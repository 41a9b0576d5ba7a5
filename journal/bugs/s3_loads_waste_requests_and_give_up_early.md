# Loads from S3 fetched too much, and gave up within seconds

State: mended
Class: slow
Found by: trials with other programs' files

**How it showed.** Each file had a new connection, every Parquet column was fetched, and 20 s of `SlowDown` failed a
load.

**Cause.** A client was made for each file, no projection was set, and the library tries ten times.

**Fix.** A node keeps a client for each bucket, and fetches only the columns to load. It waits out 503 and 429 for three
minutes. More of the library's tries would have made a mistyped endpoint wait as long.

**Test.** `copy_s3`.
