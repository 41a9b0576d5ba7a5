# A `string_agg` over large groups can fill a node's memory

State: mended
Class: crash
Found by: the author of [arrays](../json-and-arrays.md), with an `array_agg` of three groups of 66,000 rows

**How it showed.** A node passed 4 GiB within two seconds, on a table of 200,000 numbers. It took a plan that deals the groups out to several cores.

**Cause.** A window gives the whole result to a group's first row, and NULL to the others. Those NULLs were masks over the same view of the text. Arrow counts and copies what a view shows whether or not it is NULL, so a batch that was spilled held a copy for each row.

**Fix.** A NULL has an empty view, wherever a vector of texts becomes an array (`with_nulls` in `exact/src/kernel/text.rs`).

**Test.** The last query of `json_and_arrays.slt`.

**Cost.** One pass over the views of a column that has both NULLs and long texts.
