# After a `DELETE` of three rows, an `integer` column with large even steps cannot be read

State: mended
Class: lost
Found by: a tester (a model) of changing data

**How it showed.** A column held a 32-bit multiplicative hash of an id. Once three neighbouring rows were deleted, every
scan of it failed with `XX000`, "delta*n overflow in skip", and so did every statement that would have written the file
again. A selective `WHERE` on another column failed alike, with no `DELETE` at all.

**Cause.** Integers are stored as differences. Where all of a block's are equal, `parquet` 59 skips rows by multiplying,
and refuses a product beyond 32 bits, though the encoding wraps around. The files are sound.

**Fix.** Such a skip needs two values that are over 2³¹ apart, so a row group's statistics tell where it can happen. In
those files the reader is given no selection and no row filter, and a step after it drops the deleted rows by their
places (`table_executor/src/scan/unskippable.rs`). Another encoding would have left the stored files unreadable, and a
patched library would be a fork to keep. The reader of lakes and loads never skips within a row group, so it did not
have the fault.

**Test.** `wide_steps::a_column_of_wide_steps_is_read_past_deleted_and_filtered_rows`, which also reads the column as an
external table.

**Cost.** A scan that reads an `integer` or `date` column whose values span over 2³¹ decodes all rows of the row groups
that it does not pass over. Other scans are as before.
