//! Who may do what.
//!
//! The rules are PostgreSQL's: an owner has every privilege, others have what was granted to one of their roles, and a view
//! reads with its owner's rights. Grants are kept in the entries that a statement has looked up anyway, so checking them
//! takes no message.
//!
//! What is ours is that a capture can be granted without its tables. Three things keep their rows from its asker:
//!
//! | Way to a row | Closed by |
//! |---|---|
//! | naming the table, in any subquery, string or named scenario | `needs`, before the statement runs |
//! | a rerun, `sources()`, or whatever shows the capture's terms | [`Call::pinned`] and [`Call::check_reads_sources`] |
//! | an error that quotes a value | `clearance`, which also ends a statement whose rights are revoked |
//!
//! `annotate` carries out `GRANT` and its kin, and `home` gives each analyst a schema.
//!
//! [`Call::pinned`]: statement::Call::pinned
//! [`Call::check_reads_sources`]: statement::Call::check_reads_sources

pub(crate) mod annotate;
mod clearance;
pub(crate) mod home;
mod needs;

pub(crate) use needs::clear;
