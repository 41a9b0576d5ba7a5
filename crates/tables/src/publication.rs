//! Committing captures and scenarios, which are no part of a transaction.
//!
//! One may take hours to make. So what is staged is only its content, and each attempt to commit has the statement merge
//! that with what the name stands for then.

use std::collections::BTreeMap;

use cluster::{Change, Cluster, Decision, Names, Staged, Write, WriteId};
use exact::{Error, Result};
use futures::future::BoxFuture;
use futures::future::try_join_all;

use crate::definitions::check_room;
use crate::dependencies::room_for;
use crate::entry::{Entry, Found};
use crate::errors::{CONFLICT, from_cluster, to_cluster};
use crate::listing::Listing;
use crate::needs::Grounds;
use crate::pins::{check_room_for_pins, pin_name, pins_of_capture};

/// A capture or a scenario that is ready to be committed.
pub struct Publication {
    pub entry: Entry,
    /// The files that it is the first to list. Its others are those of `tables`, of `source`, or of what it replaces.
    pub staged: Vec<Staged>,
    /// The versions that it pins.
    pub tables: Vec<Found>,
    pub source: Option<Found>,
}

/// What [`publish`] needs from the statement that asks for it. The last four are called in each attempt, in this order.
pub trait Publishing: Sync {
    /// Whether it may take the last of a table's room for captures.
    fn is_administrators(&self) -> bool;

    /// It may wait for others' turns.
    fn begin_attempt<'f>(&'f self, write: WriteId, names: &'f [&'f str]) -> BoxFuture<'f, ()>;

    /// Gives the entry at this place what it is to keep of the `current` one. It must leave the relations alone.
    fn merge<'f>(
        &'f self,
        place: usize,
        ours: &'f mut Entry,
        current: Option<&'f Entry>,
    ) -> BoxFuture<'f, Result<Grounds>>;

    /// Fails if the statement may no longer commit.
    fn let_through(&self) -> BoxFuture<'_, Result<Grounds>>;

    /// The last chance to refuse.
    fn pass_point_of_no_return(&self) -> Result<()>;
}

impl Publication {
    /// One that has no files of its own, and pins nothing.
    pub fn of(entry: Entry) -> Publication {
        Publication { entry, staged: vec![], tables: vec![], source: None }
    }

    /// Adds its name and its pins to a decision.
    async fn decide(
        &self,
        merged: &Listing,
        current: Option<Found>,
        names: &Names,
        decision: &mut Decision,
    ) -> Result<()> {
        let Publication { entry, tables, source, .. } = self;
        let (name, changes) = (&entry.table.name, &mut decision.changes);
        changes.insert(name.clone(), merged.manifest(tables.iter().chain(source).chain(&current))?);
        changes.extend(pins_of_capture(names, name).map(|pin| (pin, Change::Remove)));
        if current.is_none() {
            changes.extend(room_for(entry, names, |_| false).await?.map(|other| (other, Change::Keep)));
        }
        for table in tables {
            let (id, was) = (table.entry.id, &table.entry.table.name);
            // Of a table that is gone, nobody can tell whether it was purged first.
            let now = Found::with_id_among(names, id, was).await?.ok_or_else(|| overtaken(was, "dropped"))?;
            if now.entry.table_version().purged_in > table.entry.table_version().number {
                return Err(overtaken(&now.entry.table.name, "purged"));
            }
            let pin = match table.snapshot.clone() {
                None if table.entry.external().is_some() => table.entry.as_pin().manifest([])?,
                version => Change::Alias(version.expect("a capture reads only what is committed")),
            };
            changes.insert(now.entry.table.name.clone(), Change::Keep);
            changes.insert(pin_name(id, name), pin);
        }
        Ok(())
    }
}

fn overtaken(table: &str, how: &str) -> Error {
    Error::new(CONFLICT, format!("\"{table}\" was {how} while it was captured"))
        .with_hint("Nothing was changed. It is safe to try again.")
}

/// Commits captures or scenarios, all or none.
pub async fn publish(
    cluster: &Cluster,
    write: Write,
    mut all: Vec<Publication>,
    statement: &dyn Publishing,
) -> Result<()> {
    let id = write.id();
    let listing = try_join_all(all.iter().map(|each| {
        Box::pin(each.entry.clone().listing_after(each.source.as_ref().map(|it| &*it.entry), cluster, id))
    }));
    let listings = match listing.await {
        Ok(listings) => listings,
        Err(error) => {
            write.fail(error.without_values()).await;
            return Err(error);
        }
    };
    let staged = all.iter_mut().flat_map(|each| std::mem::take(&mut each.staged)).collect();
    let mut at_stake = vec![];
    for each in &all {
        at_stake.push(each.entry.table.name.as_str());
        at_stake.extend(each.tables.iter().map(|table| table.entry.table.name.as_str()));
    }
    at_stake.sort_unstable();
    at_stake.dedup();
    let decide = async |names: Names| {
        statement.begin_attempt(id, &at_stake).await;
        let (mut decision, mut merged) = (Decision::default(), listings.clone());
        let mut new_pins = BTreeMap::<_, Vec<_>>::new();
        for (place, (each, listing)) in all.iter().zip(&mut merged).enumerate() {
            let current = Found::among(&names, &each.entry.table.name).await?;
            let grounds = statement.merge(place, &mut listing.entry, current.as_ref().map(|it| &*it.entry)).await?;
            for Found { entry: table, .. } in &each.tables {
                let pin = pin_name(table.id, &each.entry.table.name);
                if !names.contains(&pin) {
                    let new = new_pins.entry(table.id).or_default();
                    new.push(pin);
                    check_room_for_pins(cluster, &names, table, new, statement.is_administrators())?;
                }
            }
            each.decide(listing, current, &names, &mut decision).await?;
            grounds.add_to(&mut decision);
        }
        check_room(&names, Vec::from_iter(merged.iter().map(|listing| &listing.entry))).await?;
        statement.let_through().await?.add_to(&mut decision);
        Ok(decision)
    };
    let refuse = || statement.pass_point_of_no_return().map_err(to_cluster);
    write
        .commit_unless(staged, async |names| decide(names).await.map_err(to_cluster), &refuse)
        .await
        .map_err(from_cluster)
}
