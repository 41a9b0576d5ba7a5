# A small compressed file was skipped as a header

State: mended
Class: lost
Found by: trials with other programs' files

**How it showed.** `SOUTH.CSV.GZ` gave no rows and no error.

**Cause.** Only two endings meant compression, and a header's bytes were not checked.

**Fix.** Compression is known by its signature, and a header must be text (`load/src/delimited/decoding.rs`).

**Test.** `load_text::compression_is_known_by_its_signature_and_no_binary_passes_for_a_header`.
