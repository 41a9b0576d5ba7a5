# The inner level of a pandas index is lost if its values happen to be evenly spaced

State: mended
Class: wrong
Found by: a tester of 0.6 (a model)

**How it showed.** A folder's rows get NULL for their key, with no notice. `pd.concat({"north": frame}, names=["region"])` of frames indexed by customer_id has
two levels, as have the results of groupby's apply, rolling and nlargest. Where the ids are 4, 5, 6, pandas keeps that level only in the footer. An external
table then has NULL for those customers, so a join loses them, and FILL_MISSING stores the NULLs. INFER on that file alone makes a table without the column. Ids
1, 2, 9 are stored, and read rightly. pandas reads both back.

**Cause.** crates/lake/src/parquet_file/pandas.rs, `RangeIndex::noted`, looks only at `index_columns[0]`. So pandas_index_is_null_where_its_ids_are_consecutive
is mended only for the first level.

**Fix.** Every level that the footer notes as a range is a field. A capture over such a folder is not put in doubt, since only its files' footers could tell:
refresh it afresh.

**Test.** `every_level_of_an_index_that_pandas_keeps_as_a_range_is_read` in `load_parquet.rs`.

**Cost.** None.
