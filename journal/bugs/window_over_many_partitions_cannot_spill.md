# A window over many small partitions could not spill

State: mended
Class: refused
Found by: a tester (a model)

**How it showed.** Keeping the latest copy of each event, by `row_number()` or `DISTINCT ON`, got `53200` once the table was larger than a node's memory.

**Cause.** A window held all its rows, however small its partitions. The sort above a `DISTINCT ON` could spill, but held several batches of 8,192 rows beyond its share, which is 16 MB each at 2 KB a row.

**Fix.** Rows that do not fit are [scattered by their partition](../windows-and-prefixes.md). A sort's batches are as short as its rows are long.

**Test.** `governing::windows_and_sorts_of_more_rows_than_fit_spill`.

**Cost.** One partition still has to fit. On a node of 256 MiB, a plain `ORDER BY` of those 120 MB into a new table can still get `53200`.
