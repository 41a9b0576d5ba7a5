# A bit that flipped in a spilled file reached the answer

State: mended
Class: wrong
Found by: a tester (a model) of the promises

**How it showed.** A node grouped two million rows, and spilled. One bit of one file was flipped, and the statement gave a wrong sum. `CREATE TABLE AS` stored it, under a sound checksum.

**Cause.** Only segments had checksums. DataFusion reads its spills back without even Arrow's validation.

**Fix.** All spills come from one factory, which now puts each write in a frame with a CRC of its content, its number and its file (`table_executor/src/spill_file.rs`).
A file that ends early is noticed too. The statement then gets `58030`.

**Test.** `spill_file::tests::no_damage_to_a_spill_is_read_back`.

**Cost.** A copy and a CRC of all that is spilled, and eight bytes for each write.
