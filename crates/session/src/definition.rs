//! Creating tables, and dropping whatever has a name.

use algebra::Distribution;
use cluster::{Change, Snapshot};
use exact::{Code, Error, Result};
use language::{CreateTable, Layout, Name, Table};
use statement::Call;
use tables::{Entry, Format, Kind, Relation, check_name, from_cluster, to_cluster, unknown};
use term_executor::Summary;

use crate::outcome::Outcome;

pub(crate) async fn create(call: &Call, create: &CreateTable) -> Result<Outcome> {
    let table = &create.table;
    check_name(&table.name)?;
    let write = call.begin(Kind::Table, &table.name).await?;
    let (types, summary) = (table.columns.iter().map(|column| column.ty).collect(), Summary::default());
    let relation = Relation::new(types, Format::Parquet, distribution(table, create.layout)?, vec![], &summary);
    let body = Entry::of_table(call.user.name.clone(), table.clone(), write.id(), relation, summary).encode();
    let decide = |current: Option<std::sync::Arc<Entry>>| match current {
        Some(entry) => Err(entry.already_exists()),
        None => Ok(Change::Replace(body.clone())),
    };
    match call.commit(write, vec![], decide).await {
        Err(error) if error.code == Code::DUPLICATE_RELATION && create.if_not_exists => {
            call.notice(format!("{}, skipping", error.message));
        }
        committed => committed?,
    }
    Ok(Outcome::Done("CREATE TABLE".into()))
}

fn distribution(table: &Table, layout: Option<Layout>) -> Result<Distribution> {
    let can_be_key = |position: &usize| table.columns.get(*position).is_some_and(|column| !column.ty.is_float());
    let key = match layout {
        Some(Layout::Replicated) => return Ok(Distribution::Replicated),
        Some(Layout::Randomly) => None,
        Some(Layout::By(position)) if can_be_key(&position) => Some(position),
        Some(Layout::By(_)) => return Err(Error::unsupported("distributing by a float column")),
        None => Some(0).filter(can_be_key),
    };
    Ok(Distribution::Sharded { key, split: vec![] })
}

/// Each name is dropped by a commit of its own, so all are checked before any is dropped.
pub(crate) async fn drop(call: &Call, kind: Kind, names: &[Name], if_exists: bool) -> Result<Outcome> {
    let allow = |snapshot: &Snapshot| match Entry::of(snapshot) {
        Ok(entry) => call.user.check_may_remove(&entry, kind),
        // Nobody can tell what it is, or whose.
        Err(_) if call.user.role == statement::Role::Administrator => Ok(()),
        Err(unreadable) => Err(unreadable),
    };
    for name in names {
        match call.dataflow.cluster.lookup(&name.text).await.map_err(from_cluster)? {
            Some(snapshot) => allow(&snapshot).map_err(|error| error.at(name.position))?,
            None if if_exists => {}
            None => return Err(unknown(kind, name)),
        }
    }
    call.interrupt.pass_point_of_no_return()?;
    let mut dropped_any = false;
    for name in names {
        match call.dataflow.cluster.remove(&name.text, |snapshot| allow(snapshot).map_err(to_cluster)).await {
            Ok(true) => dropped_any = true,
            Ok(false) if !if_exists && !dropped_any => return Err(unknown(kind, name)),
            Ok(false) => call.notice(format!("{kind} \"{}\" does not exist, skipping", name.text)),
            // Any other error would claim that nothing was dropped.
            Err(cause) if dropped_any => {
                let reason = format!("the names before \"{}\" were dropped, but then: {cause}", name.text);
                return Err(from_cluster(cluster::Error::OutcomeUnknown(reason)));
            }
            Err(cause) => return Err(from_cluster(cause)),
        }
    }
    Ok(Outcome::Done(format!("DROP {}", kind.to_string().to_uppercase())))
}
