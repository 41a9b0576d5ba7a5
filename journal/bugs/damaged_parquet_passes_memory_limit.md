# One wrong count in a tiny Parquet file took the node past its memory

State: mended
Class: crash
Found by: the readers of version 0.2

**How it showed.** A dictionary page claimed a billion values.

**Cause.** The reader allocates and fills what a page's header says.

**Fix.** `lake/src/parquet_file/pages.rs` reads the headers first, and holds a dictionary's count to its bytes, and a page's
size to the footer. Counts inside a page's data are still the library's to check.

**Test.** `files::pages::tests::a_page_may_not_claim_more_than_it_can_hold`, and
`bugs/mended/damaged_parquet_passes_memory_limit.py`.

**Cost.** None.
