# A partition of a lake table was loaded with its deleted rows

State: mended
Class: wrong
Found by: the readers of version 0.2

**How it showed.** Behind 1,000 markers, or under a grant for the partition alone, the table's metadata was not seen,
and nothing was said.

**Cause.** Only files directly in the metadata folder counted, and a refused look counted as an empty one.

**Fix.** Any file under `.hoodie`, `_delta_log` or `_spark_metadata` tells. A look that is refused, or ends at its
bound, gives a notice. Refusing there would refuse every load under a narrow grant, and no right answer can be had.

**Test.** `copy_s3::a_lake_tables_partition_is_refused_or_else_said_to_be_in_doubt`.

**Cost.** Every load of a folder under a narrow grant gets that notice.
