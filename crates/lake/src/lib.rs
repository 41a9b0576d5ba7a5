//! Tables that other programs write, in an object store or a folder: plain Parquet, Iceberg and Delta.
