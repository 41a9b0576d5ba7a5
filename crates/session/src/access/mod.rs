//! Who may do what, and when.
//!
//! The rules are PostgreSQL's: an owner has every privilege, others have what was granted to one of their roles, and a view
//! reads with its owner's rights. Grants are kept in the entries that a statement has looked up anyway, so checking them
//! takes no message.
//!
//! What is ours is that a capture can be granted without its tables. Each way to one of their rows is closed in one place:
//!
//! | Way to a row | Closed by |
//! |---|---|
//! | naming the table, in any subquery, string, view, function or named scenario | `needs`, once the names are resolved |
//! | a scenario's statement on a table that a view lends, or that is written to | `Call::check_reads`, where the statement is run |
//! | a rerun, `sources()`, or whatever shows the capture's terms | `Call::pinned` and `Call::check_shows_rows` |
//! | a scenario that singles it out | `capture::exposure` |
//! | an error that quotes it | `guard`, which also ends a statement whose rights are revoked |
//!
//! Each records the right in the call's `Clearance`, which the guard and the commit read. `annotate` carries out `GRANT` and its kin.

mod annotate;
mod guard;
mod needs;
mod writes;

pub(crate) use annotate::{annotate, role_to_act_as};
pub(crate) use needs::{check_definitions, clear};
pub(crate) use writes::{Writes, attempts_max, check_read_only, only_appends_to, target_of_rows};
