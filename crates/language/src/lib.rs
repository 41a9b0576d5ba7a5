//! Our statements, parsed and checked.

mod declaration;
mod query;
mod scenario;
mod table;

pub use declaration::{Action, Class, Declaration, Domain, Parameter};
pub use query::{Field, Query};
pub use scenario::{Change, Edit, Scenario};
pub use table::{Table, TableColumn};
