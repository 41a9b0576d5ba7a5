//! `PRIMARY KEY`, `UNIQUE`, `CHECK` and `REFERENCES`, in writes and in scenarios alike.
//!
//! A constraint held before a statement, so only the rows that the statement *adds* or *removes* can break it. An `UPDATE` does both.
//! Each constraint is therefore a query for a violation, over those rows and the tables as the statement leaves them:
//!
//! | Constraint | Is broken by |
//! |---|---|
//! | `CHECK` | an added row for which it is false |
//! | a unique key | an added key that the table has twice |
//! | a foreign key, in its own table | an added key that the parent lacks |
//! | a foreign key, in the parent | a removed key that the parent lacks, and the child has |
//!
//! All these rows are plans (`change`), and the queries (`search`) cannot tell whether they are stored or supposed. A write gives
//! versions of files (`draft`, `writes`), and a scenario gives pinned versions with its edits on top (`capture/src/ask/constraints.rs`).
//!
//! Most statements need no query. One that sets no constrained column has nothing to check, rows that it spells out are checked
//! as they are, and the columns' ranges show that `rate * 0.9` is never negative (`at_hand`).

mod at_hand;
mod carry;
mod change;
mod declared;
mod draft;
mod errors;
mod search;
mod together;
mod writes;

use std::sync::Arc;

use algebra::Plan;
use dataflow::Inputs;
use exact::{Code, Error, Result};
use futures::future::BoxFuture;
use itertools::Itertools;
use language::ReferenceOptions;
use statement::Call;
use tables::{Constrained, Constraint, Id, Link, Rule};

pub use self::carry::carried;
pub use self::change::{Change, Touch, rows_of, source_of};
pub use self::declared::columns_compared;
pub use self::draft::{CheckedRows, Draft, Made};
use self::errors::{Breach, Occasion};
use self::search::Search;
pub use self::together::surely_keep;
pub use self::writes::{check_all_rows, check_merged, check_proposed};

/// The tables around a change.
pub trait Tables: Sync {
    fn call(&self) -> &Call;

    /// The other table of a foreign key. Absent if it cannot be found.
    fn linked<'f>(&'f self, link: &'f Link) -> BoxFuture<'f, Result<Option<Arc<Constrained>>>>;

    /// Its whole rows. Absent if the key is checked elsewhere.
    fn rows<'f>(&'f self, linked: &'f Arc<Constrained>) -> BoxFuture<'f, Result<Option<Plan>>>;

    /// A pruned plan over such rows as it can be run, and what that reads.
    fn readable(&self, plan: Plan) -> BoxFuture<'_, Result<(Plan, Inputs)>>;

    /// Fails unless the outcome may depend on these values. It is asked whatever the rows are, so a refusal tells nothing of them.
    fn may_depend_on<'f>(&'f self, on: Dependence<'f>) -> BoxFuture<'f, Result<()>>;

    /// Whether an error may quote the table's values to the user.
    fn may_quote<'f>(&'f self, table: &'f Constrained) -> BoxFuture<'f, bool>;
}

/// Stored values that decide whether a change keeps a constraint.
pub struct Dependence<'a> {
    pub constraint: &'a Constraint,
    pub table: &'a Constrained,
    pub columns: &'a [Id],
    /// Whether they are the keys among which the changed rows' parents are looked for.
    pub are_parents: bool,
}

/// Fails with PostgreSQL's error if the change breaks a constraint.
pub async fn check(tables: &dyn Tables, change: &Change<'_>) -> Result<()> {
    check_on(Occasion::Statement, tables, change).await
}

async fn check_on(occasion: Occasion, tables: &dyn Tables, change: &Change<'_>) -> Result<()> {
    // PostgreSQL checks each row as it stores it, and foreign keys when the statement ends.
    for stage in [Stage::Rows, Stage::End] {
        let Some(mut breach) = first_breach(tables, change, stage).await? else { continue };
        // Rows that are spelled out are stored in that order, so the error is that of the shortest run which has one.
        let (mut sound, mut faulty) = (0, change.listed_rows());
        while sound + 1 < faulty {
            let middle = sound.midpoint(faulty);
            match first_breach(tables, &change.first(middle, stage == Stage::Rows), stage).await? {
                Some(earlier) => (faulty, breach) = (middle, earlier),
                None => sound = middle,
            }
        }
        return Err(breach.into_error(tables, occasion).await);
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Rows,
    End,
}

/// In the order in which PostgreSQL tries them on one row.
async fn first_breach(tables: &dyn Tables, change: &Change<'_>, stage: Stage) -> Result<Option<Breach>> {
    let (table, search) = (change.table, Search(tables));
    if stage == Stage::End
        && let Some(breach) = orphans_left(tables, change, |_| true).await?
    {
        return Ok(Some(breach));
    }
    let concerned = table.constraints.enforced().filter(|own| change.touch.adds_to(table, &own.columns));
    let of_stage = concerned.filter(|own| own.parent().is_some() == (stage == Stage::End));
    let checks_first = |own: &&Constraint| match own.rule {
        Rule::Check { .. } => (false, Some(own.name.clone())),
        _ => (true, None),
    };
    for constraint in of_stage.sorted_by_key(checks_first) {
        let columns = table.positions(&constraint.columns);
        let breach = |finding| Breach { table: table.clone(), constraint: constraint.clone(), finding };
        // Only a unique key compares an inserted row with the table's others.
        if constraint.key_kind().is_some() || !matches!(change.touch, Touch::Inserts) {
            let columns = &constraint.columns;
            tables.may_depend_on(Dependence { constraint, table, columns, are_parents: false }).await?;
        }
        let finding = match &constraint.rule {
            Rule::Check { condition, .. } => search.failing(table, &change.added, condition).await?,
            Rule::Key { are_nulls_distinct, .. } => {
                search.repeated(&change.added, &change.after, &columns, *are_nulls_distinct).await?
            }
            Rule::References { parent, key, options } => {
                let (parent, rows) = match parent.id == table.id {
                    true => (table.clone(), Some(change.after.clone())),
                    false => {
                        let parent = tables.linked(parent).await?.ok_or_else(|| lost_parent(constraint))?;
                        let rows = tables.rows(&parent).await?;
                        (parent, rows)
                    }
                };
                let Some(rows) = rows.filter(|_| parent.has_all(key)) else { continue };
                tables
                    .may_depend_on(Dependence { constraint, table: &parent, columns: key, are_parents: true })
                    .await?;
                search.without_parent((&change.added, &columns), (&parent, &rows, key), options.is_full).await?
            }
        };
        if let Some(finding) = finding {
            return Ok(Some(breach(finding)));
        }
    }
    Ok(None)
}

/// The tables that may have a foreign key to this one.
async fn children_of(tables: &dyn Tables, parent: &Arc<Constrained>) -> Result<Vec<Arc<Constrained>>> {
    let mut children = vec![parent.clone()];
    for link in &parent.constraints.children {
        children.extend(tables.linked(link).await?);
    }
    Ok(children)
}

/// One of the `wanted` foreign keys that refers to a key which the change takes away.
async fn orphans_left(
    tables: &dyn Tables,
    change: &Change<'_>,
    wanted: impl Fn(&ReferenceOptions) -> bool,
) -> Result<Option<Breach>> {
    let parent = change.table;
    if !change.touch.removes_a_key(parent) {
        return Ok(None);
    }
    for child in &children_of(tables, parent).await? {
        for constraint in child.constraints.enforced() {
            let Rule::References { parent: link, key, options } = &constraint.rule else { continue };
            if link.id != parent.id
                || !parent.has_all(key)
                || !change.touch.removes_from(parent, key)
                || !wanted(options)
            {
                continue;
            }
            let rows = if child.id == parent.id { Ok(Some(change.after.clone())) } else { tables.rows(child).await };
            let Some(rows) = rows.transpose() else { continue };
            for (table, columns) in [(child, &constraint.columns), (parent, key)] {
                tables.may_depend_on(Dependence { constraint, table, columns, are_parents: false }).await?;
            }
            let (search, columns) = (Search(tables), child.positions(&constraint.columns));
            let (removed, left) = change.keys_removed(&parent.positions(key), options.restricts_update)?;
            let vanished = search.vanished((parent, &removed, key), left, (child, &columns)).await?;
            if vanished.are_none() {
                continue;
            }
            if let Some(finding) = search.still_used(vanished, parent, (&rows?, &columns)).await? {
                return Ok(Some(Breach { table: child.clone(), constraint: constraint.clone(), finding }));
            }
        }
    }
    Ok(None)
}

fn lost_parent(constraint: &Constraint) -> Error {
    let message = format!("the table that constraint \"{}\" refers to cannot be read", constraint.name);
    Error::new(Code::new(b"55000"), message).with_hint("Restore what whatif.unreadable lists, or drop the constraint.")
}
