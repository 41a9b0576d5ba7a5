//! Plans for a person to read: an operator a line, with its inputs indented below it.

use std::fmt::{self, Display, Formatter};

use exact::{Aggregate, Column, Expr};
use itertools::Itertools;

use crate::{JoinKind, Plan, Runs, SortKey, Source, Staged};

impl Display for Source {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Source::Named(name) => f.write_str(name),
            Source::Terms(number) => write!(f, "terms {number}"),
            Source::Inserted(table) => write!(f, "rows inserted into {table}"),
            Source::Stage(number) => write!(f, "stage {number}"),
            Source::FirstShard => f.write_str("the first shard"),
            Source::OwnHashes => f.write_str("the shard's own hashes"),
            Source::Round(0) => f.write_str("the last round"),
            Source::Round(number) => write!(f, "input {number}"),
        }
    }
}

impl Display for Plan {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write_tree(self, 0, f)
    }
}

impl Display for Staged {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (number, stage) in self.stages.iter().enumerate() {
            let runs = match stage.runs {
                Runs::Once => "once".into(),
                Runs::PerShard { combine: None } => "on each shard".into(),
                Runs::PerShard { combine: Some(_) } => "on each shard, combined on the way".into(),
                Runs::Shuffled { key } => format!("on each shard, shuffled by #{}", stage.plan.columns()[key].id),
            };
            writeln!(f, "Stage {number}, {runs}")?;
            write_tree(&stage.plan, 1, f)?;
        }
        Ok(())
    }
}

fn write_tree(plan: &Plan, depth: usize, f: &mut Formatter<'_>) -> fmt::Result {
    writeln!(f, "{:indent$}{}", "", operator(plan).trim_end(), indent = 2 * depth)?;
    plan.inputs().into_iter().try_for_each(|input| write_tree(input, depth + 1, f))?;
    let Some(step) = plan.step() else { return Ok(()) };
    writeln!(f, "{:indent$}Each round", "", indent = 2 * (depth + 1))?;
    write_tree(step, depth + 2, f)
}

fn operator(plan: &Plan) -> String {
    match plan {
        Plan::Scan { source, columns } => format!("Scan {source} ({})", placed(columns)),
        Plan::Values { columns, rows } => format!("Values ({}), {} rows", listed(columns), rows.len()),
        Plan::Filter { conditions, .. } => format!("Filter {}", conditions.iter().join("; ")),
        Plan::Extend { column, value, .. } => format!("Extend #{} = {value}", column.id),
        Plan::Keep { columns, .. } => format!("Keep {}", listed(columns)),
        Plan::Join { kind: JoinKind::Mark(mark), on, .. } => format!("Mark #{} join {}", mark.id, on.iter().join("; ")),
        Plan::Join { kind, on, .. } => format!("{kind:?} join {}", on.iter().join("; ")),
        Plan::Aggregate { keys, aggregates, .. } => {
            format!("Aggregate by ({}) {}", listed(keys), aggregates.iter().map(aggregate).join(", "))
        }
        Plan::Window { window, .. } => {
            let order = window.order.iter().map(sort_key).join(", ");
            let ties = window.tie_breakers.iter().map(|key| format!("; {}", sort_key(key))).join("");
            let calls = window.calls.iter().map(|(column, call)| format!("#{} = {call}", column.id)).join(", ");
            format!("Window by ({}) in order ({order}{ties}) {calls}", listed(&window.partition))
        }
        Plan::Series { column, series, .. } => {
            format!("Series #{} from {} to {} step {}", column.id, series.start, series.stop, series.step)
        }
        Plan::Union { columns, .. } => format!("Union {}", listed(columns)),
        Plan::Recursion { recursion, .. } => {
            let at = |places: &[usize]| listed(&Vec::from_iter(places.iter().map(|place| recursion.columns[*place])));
            let (distinct, rows) = (
                if recursion.is_distinct { ", distinct" } else { "" },
                recursion.rows.iter().map(|it| listed(it)).join("; "),
            );
            format!(
                "Recursion ({}) by ({}) in order ({}) over ({rows}){distinct}",
                listed(&recursion.columns),
                at(&recursion.partition),
                at(recursion.order.as_slice())
            )
        }
        Plan::Sort { keys, .. } => format!("Sort {}", keys.iter().map(sort_key).join(", ")),
        Plan::Limit { offset: Expr::Literal(exact::Value::Null, _), count, .. } => format!("Limit {count}"),
        Plan::Limit { offset, count, .. } => format!("Limit {count} offset {offset}"),
        Plan::Vary { vary, .. } => {
            let deletes = if vary.deletes { ", deleting" } else { "" };
            format!("Vary {} ({}) to ({}){deletes}", vary.table, placed(&vary.before), placed(&vary.after))
        }
    }
}

fn listed(columns: &[Column]) -> String {
    columns.iter().map(|column| format!("#{}", column.id)).join(", ")
}

fn placed(columns: &[(usize, Column)]) -> String {
    columns.iter().map(|(position, column)| format!("#{}@{position}", column.id)).join(", ")
}

fn aggregate((column, Aggregate { fold, argument, distinct, .. }): &(Column, Aggregate)) -> String {
    let distinct = if *distinct { "DISTINCT " } else { "" };
    format!("#{} = {}({distinct}{argument})", column.id, format!("{fold:?}").to_lowercase())
}

fn sort_key(key: &SortKey) -> String {
    let direction = if key.descending { " DESC" } else { "" };
    let nulls = match (key.descending, key.nulls_first) {
        (false, true) => " NULLS FIRST",
        (true, false) => " NULLS LAST",
        _ => "",
    };
    format!("#{}{direction}{nulls}", key.column.id)
}
