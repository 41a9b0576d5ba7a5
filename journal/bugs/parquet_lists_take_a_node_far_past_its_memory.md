# A sound Parquet file of 100 kB takes a node of 512 MiB to 1.6 GiB or more, after its statement has already been failed with 53200

State: mended
Class: crash
Found by: a tester of 0.6 (a model)

**How it showed.** 16,000 customers each have a year's hourly usage, a list of 8,760 numbers that are mostly 0, as pyarrow writes it by default. One query or
COPY, and the node grows to several times its limit. With lists of 20,000 it passes 3 GiB. On a machine of its size the kernel would kill it.

**Cause.** crates/lake/src/parquet_file/mod.rs, `fetch`, sizes a batch by the pages' `uncompressed_size`, which dictionaries and runs make tiny, so all 16,000
lists are one batch. `Decoder::decode` cannot be stopped within a batch, and its vectors go on doubling.

**Fix.** A batch is [sized by what its largest rows decode to](../foreign-files-and-libraries.md#a-batchs-size), which the pages tell. A row of over 256 MiB
gets `53400`.

**Test.** `parquet_file::batches::tests` in `lake`, and `bugs/checks/parquet_lists_take_a_node_far_past_its_memory.py`.

**Cost.** The pages of lists, and the dictionaries of texts, are unpacked twice.
