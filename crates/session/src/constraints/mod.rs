//! Adding and dropping constraints, and keeping them true to their columns and tables. The crate `constraints` enforces them.

mod add;
mod drop;
mod follow;

use exact::Code;
use itertools::Itertools;
use language::KeyKind;
use tables::{Constraint, Entry, Id};

pub(crate) use self::add::{add_all, add_if_absent, copied, forbid_nulls};
pub(crate) use self::drop::{drop_index, drop_named, drop_with_column, forget_tables};
pub(crate) use self::follow::{check_is_in_no_primary_key, refit, rename, rename_column, truncated_with};

const BAD_DEFINITION: Code = Code::new(b"42P16");

/// Whether a foreign key to these columns can rest on the constraint.
fn serves(constraint: &Constraint, key: &[Id], is_enforced: bool) -> bool {
    constraint.key_kind().is_some()
        && (constraint.is_enforced || !is_enforced)
        && constraint.columns.iter().sorted().eq(key.iter().sorted())
}

fn own(entry: &Entry) -> &[Constraint] {
    entry.constraints().map_or(&[], |constraints| &constraints.own)
}

fn primary_key(entry: &Entry) -> Option<&Constraint> {
    own(entry).iter().find(|own| own.key_kind() == Some(KeyKind::Primary))
}

fn bare_name(entry: &Entry) -> &str {
    entry.table.name.rsplit('.').next().unwrap_or_default()
}

fn schema_of(entry: &Entry) -> &str {
    entry.table.name.rsplit_once('.').map_or("public", |(schema, _)| schema)
}
