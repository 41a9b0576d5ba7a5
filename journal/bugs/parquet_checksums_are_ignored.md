# A damaged Parquet file was loaded with wrong values, though its checksums showed the damage

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** One flipped bit stored another number.

**Cause.** The `parquet` crate's `crc` feature was off.

**Fix.** It is on.

**Test.** `bugs/mended/parquet_checksums_are_ignored.py`, since the Rust library cannot write checksums.

**Cost.** A CRC-32 over each page that has one.
