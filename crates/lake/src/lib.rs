//! Other programs' files, and the tables that are made of them: plain Parquet, Iceberg and Delta.
//!
//! [`files`] lists and reads bytes, and [`ParquetFile`] makes values of them. `COPY` and external tables share both.
//!
//! The three formats differ only in how they say which files make up the table now, and how a file's columns answer to
//! the table's. So each is asked just that, Iceberg and Delta through their own libraries, and the answer is a
//! [`Snapshot`]: the columns, and for each file its rows, its deleted rows and its bounds. From there on they are alike.
//!
//! ```text
//! location ─ list the metadata ─→ state ─ unless it is the one last seen, read it ─→ snapshot ─ a shard's share ─→ rows
//! ```
//!
//! The files are not ours, and nothing stops their owner from deleting or replacing one while we read. So every range
//! that is read is checked against what the snapshot says of its file, and a scan gives all its rows or an error.
//!
//! | To learn how | Read |
//! |---|---|
//! | a format becomes a snapshot, and a node remembers it | `formats`, `lakes` |
//! | an Iceberg table's catalog is asked | `rest_catalog` |
//! | a file's columns are matched to the table's | `columns` |
//! | files are dealt to shards, and read | `stripes`, `scan` |
//! | the planners get their statistics | `statistics` |

mod columns;
pub mod files;
mod formats;
pub mod kept;
mod lakes;
mod names;
mod nested;
mod parquet_file;
mod rest_catalog;
mod scan;
mod shape;
mod snapshot;
mod statistics;
mod stripes;

pub use columns::{Columns, common_type};
pub use formats::Location;
pub use lakes::{Caveat, Lakes, Reading};
pub use names::places_of;
pub use parquet_file::{Decoder, ParquetFile, StoredField};
pub use scan::RowGroupTest;
pub use shape::Shape;
pub use snapshot::Snapshot;
pub use stripes::Share;
