//! The SQL that the fuzzers write, as trees that they can take apart. `Display` gives the text.
//!
//! The trees know only as much about types as it takes to write valid SQL. What it means is PostgreSQL's business.

mod capture;
mod expr;
mod query;
mod table;

pub use capture::{Action, Capture, Class, Parameter, Statement};
pub use expr::{Expr, Form, Kind};
pub use query::{Item, Join, Order, Query, Relation, Select, Source};
pub use table::{Alteration, Column, Table, Type};
