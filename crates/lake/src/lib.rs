//! Tables that other programs write, in an object store or a folder: plain Parquet, Iceberg and Delta.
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
//! | a path is checked, and a folder listed | `lakes`, `listing` |
//! | a format becomes a snapshot | `formats` |
//! | a file's columns are matched to the table's | `footer` |
//! | files are dealt to shards, and read | `scan` |
//! | the planners get their statistics | `statistics` |

mod address;
mod footer;
mod formats;
mod lakes;
mod listing;
mod object;
mod scan;
mod snapshot;
mod statistics;
mod write;

pub use address::Address;
pub use formats::State;
pub use lakes::Lakes;
pub use listing::{Listing, folder_values, type_of_folders};
pub use object::{NO_SUCH_FILE, Object, ParquetFile, contain_panics, unreadable};
pub use scan::{RowGroupTest, Share};
pub use snapshot::{Location, Snapshot};
