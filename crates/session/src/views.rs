//! The system views, in the schema `whatif`.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use algebra::Distribution;
use capture::levels::{Listed, Usage};
use cluster::Cluster;
use dataflow::Input;
use exact::{Interval, Numeric, Result, Type, Value};
use language::{Table, TableColumn, is_temporary};
use statement::{Authority, MissingLine, Reruns, User};
use tables::{Aspect, Entry, Format, Kind, Note, Relation, Transaction, Upkeep, decode, from_cluster, is_pin};
use tokio::time::timeout;

use crate::lag::Lag;
use crate::names::Resolver;
use crate::purge::orphaned_captures;

/// For what `whatif.tables` needs of one table's lists.
const LISTS_AWAITED_FOR: std::time::Duration = std::time::Duration::from_secs(2);

const FRACTION: Type = Type::Decimal { precision: Some(3), scale: 2 };
const FIGURE: Type = Type::Decimal { precision: Some(18), scale: 2 };

type Columns = &'static [(&'static str, Type)];

const CAPTURES: Columns = &[
    ("name", Type::Text),
    ("state", Type::Text),
    ("owner", Type::Text),
    ("reason", Type::Text),
    ("progress", FRACTION),
    ("terms", Type::Int8),
    ("bytes", Type::Int8),
    ("definition", Type::Text),
    ("captured_at", Type::Timestamptz),
    ("stale", Type::Bool),
    ("unpurged", Type::Bool),
    ("refreshed", Type::Text),
    ("behind", Type::Interval),
    ("behind_versions", Type::Int8),
    ("behind_rows", Type::Int8),
    ("cloned", Type::Bool),
    ("refresh_every", Type::Interval),
    ("refresh_error", Type::Text),
];
const RERUNS: Columns = &[
    ("capture", Type::Text),
    ("line", Type::Text),
    ("reruns", Type::Int8),
    ("last_rerun_at", Type::Timestamptz),
    ("more_terms", Type::Int8),
    ("more_bytes", Type::Int8),
];
const CACHED_LEVELS: Columns = &[
    ("capture", Type::Text),
    ("allows", Type::Text),
    ("terms", Type::Int8),
    ("merged", Type::Bool),
    ("nodes", Type::Int4),
    ("scenarios", Type::Int8),
];
const GATE: Columns = &[
    ("user_name", Type::Text),
    ("tier", Type::Int4),
    ("load", FIGURE),
    ("price_ms", FIGURE),
    ("statements_a_second", FIGURE),
    ("refusals_a_second", FIGURE),
    ("booked", Type::Int8),
    ("gate", Type::Text),
];
const SCENARIOS: Columns = &[("name", Type::Text), ("owner", Type::Text), ("statements", Type::Text)];
const PENDING: Columns = &[("kind", Type::Text), ("name", Type::Text)];
const UNREADABLE: Columns = &[("name", Type::Text), ("reason", Type::Text)];
const TABLES: Columns = &[
    ("name", Type::Text),
    ("distribution", Type::Text),
    ("split_keys", Type::Int8),
    ("rows", Type::Int8),
    ("bytes", Type::Int8),
    ("segments", Type::Int8),
    ("largest_shard_rows", Type::Int8),
    ("version", Type::Int8),
    ("pinned_bytes", Type::Int8),
    ("pending", Type::Bool),
    ("stored_as", Type::Text),
    ("location", Type::Text),
];
const NODES: Columns = &[
    ("id", Type::Int4),
    ("address", Type::Text),
    ("sql", Type::Text),
    ("state", Type::Text),
    ("placement_group", Type::Int4),
    ("voter", Type::Bool),
    ("shards", Type::Int4),
    ("stored_bytes", Type::Int8),
    ("free_bytes", Type::Int8),
    ("missing_copies", Type::Int8),
    ("zone", Type::Text),
    ("audit_is_late", Type::Bool),
];
const HEALTH: Columns = &[
    ("under_replicated", Type::Int4),
    ("missing_copies", Type::Int8),
    ("missing_voters", Type::Int4),
    ("nodes", Type::Int4),
    ("nodes_up", Type::Int4),
    ("losses_survived", Type::Int4),
    ("survives_a_zone", Type::Bool),
    ("late_audits", Type::Int4),
];

/// The system views of one cluster.
pub(crate) struct Views<'a> {
    pub cluster: &'a Cluster,
    lakes: &'a lake::Lakes,
    pub transaction: &'a Transaction,
    /// Who asks, and is shown only what they have a privilege on.
    user: &'a User,
    authority: &'a dyn Authority,
}

impl<'a> Views<'a> {
    pub(crate) fn of(&Resolver { cluster, lakes, transaction, user, authority, .. }: &Resolver<'a>) -> Views<'a> {
        Views { cluster, lakes, transaction, user, authority }
    }

    fn visible(&self, mut entries: Vec<Arc<Entry>>) -> Vec<Arc<Entry>> {
        entries.retain(|entry| self.user.may_see(entry));
        entries
    }

    /// A view's columns and its rows as of now, if there is one of this name.
    pub(crate) async fn view(&self, name: &str) -> Result<Option<(Table, Input)>> {
        let (columns, rows) = match name {
            "whatif.captures" => (CAPTURES, self.captures().await?),
            "whatif.reruns" => (RERUNS, self.reruns().await?),
            "whatif.cached_levels" => (CACHED_LEVELS, self.cached_levels().await?),
            "whatif.scenarios" => (SCENARIOS, self.scenarios().await?),
            "whatif.tables" => (TABLES, self.tables().await?),
            "whatif.pending" => (PENDING, self.pending().await?),
            "whatif.unreadable" => (UNREADABLE, self.unreadable().await?),
            "whatif.nodes" => (NODES, self.nodes().await?),
            "whatif.gate" => (GATE, self.gate().await),
            "whatif.health" => (HEALTH, vec![self.health().await?]),
            _ => return Ok(None),
        };
        let types: Vec<_> = columns.iter().map(|(_, ty)| *ty).collect();
        let columns = columns.iter().map(|(name, ty)| TableColumn::new((*name).to_owned(), *ty)).collect();
        Ok(Some((Table { name: name.to_owned(), columns }, Input::of_values(&types, &rows))))
    }

    async fn captures(&self) -> Result<Vec<Vec<Value>>> {
        // In this order, a capture that commits meanwhile is listed twice rather than not at all.
        let writes = self.cluster.writes().await.map_err(from_cluster)?;
        // As fresh as `whatif.tables` needs it, which the statement may read next.
        self.transaction.open_for_pending().await?;
        self.transaction.note_listing(Aspect::Contents).await?;
        let mut rows = vec![];
        // A copy, since the tables that it looks at are not named by the statement.
        let seen = self.transaction.frozen().await?;
        Box::pin(seen.ask_lakes(self.lakes)).await?;
        for entry in self.visible(seen.entries().await?) {
            let Some(origin) = entry.origin() else { continue };
            // The files of a table that it keeps for its variables take no more room than they did.
            let own = || entry.relations.iter().filter(|relation| relation.format == Format::Terms);
            let owner = self.authority.shown(&entry.owner).await?;
            let doubt = origin.doubt.as_ref().map_or(Value::Null, |doubt| text(&format!("in doubt: {doubt}")));
            let terms = own().map(|relation| relation.statistics.rows).sum();
            let mut row = vec![text(&entry.table.name), text("committed"), text(&owner), doubt, fraction(1.0)];
            row.extend([terms, Relation::bytes_of(own())].map(count));
            row.extend([
                text(&origin.definition),
                origin.captured_at.clone(),
                Value::Bool(capture::build::is_stale(&seen, origin).await?),
                Value::Bool(seen.is_unpurged(origin).await?),
                origin.refreshed.as_deref().map_or(Value::Null, text),
            ]);
            let lag = Lag::of(&seen, &entry, origin).await?;
            row.push(Value::Interval(Interval { months: 0, days: 0, micros: lag.time.as_millis() as i64 * 1000 }));
            row.extend([count(lag.versions), count(lag.rows), Value::Bool(origin.upkeep.is_clone())]);
            if let Upkeep::Every { period, error, .. } = &origin.upkeep {
                row.extend([Value::Interval(*period), error.as_deref().map_or(Value::Null, text)]);
            }
            row.resize(CAPTURES.len(), Value::Null);
            rows.push(row);
        }
        // For this snapshot, one that has committed since is still being made.
        for entry in self.visible(self.transaction.later_creations().await?) {
            let name = &entry.table.name;
            if entry.kind() == Kind::Capture && writes.iter().all(|it| it.name != *name || it.failure.is_some()) {
                let mut row = vec![text(name), text("running"), text(&entry.owner.name), Value::Null, fraction(1.0)];
                row.resize(CAPTURES.len(), Value::Null);
                rows.push(row);
            }
        }
        for write in writes {
            if let Ok(Note { kind: Kind::Capture, owner, owner_id, .. }) = decode(&write.note)
                && (self.user.reads_all() || (owner == self.user.name && owner_id.is_none_or(|id| id == self.user.id)))
            {
                let state = text(if write.failure.is_some() { "failed" } else { "running" });
                let reason = write.failure.as_deref().map_or(Value::Null, text);
                let progress = fraction(write.progress);
                let mut row = vec![text(&write.name), state, text(&owner), reason, progress];
                row.resize(CAPTURES.len(), Value::Null);
                rows.push(row);
            }
        }
        Ok(rows)
    }

    async fn reruns(&self) -> Result<Vec<Vec<Value>>> {
        let mut rows = vec![];
        for (MissingLine { capture, definition, line }, demand) in Reruns::survey(self.cluster).await {
            let found = self.transaction.find(&capture).await?.filter(|found| self.user.may_see(&found.entry));
            if found.as_ref().and_then(|found| found.entry.origin()).is_none_or(|now| now.definition != definition) {
                continue;
            }
            let last = demand.last.duration_since(UNIX_EPOCH).unwrap_or_default();
            let mut row =
                vec![text(&capture), text(&line), count(demand.reruns), Value::Timestamp(last.as_micros() as i64)];
            row.extend(demand.cost.into_iter().flat_map(|(terms, bytes)| [terms, bytes].map(count)));
            row.resize(RERUNS.len(), Value::Null);
            rows.push(row);
        }
        Ok(rows)
    }

    async fn cached_levels(&self) -> Result<Vec<Vec<Value>>> {
        let row = |(level, usage): (Listed, Usage)| {
            let own = [text(&level.capture), text(&level.allows), count(level.terms), Value::Bool(level.is_merged)];
            own.into_iter().chain([usage.nodes, usage.scenarios].map(count)).collect()
        };
        let mut levels = Vec::from_iter(capture::levels::survey(self.cluster).await);
        if !self.user.reads_all() {
            let visible = self.visible(self.transaction.entries().await?);
            levels.retain(|(level, _)| visible.iter().any(|entry| entry.table.name == level.capture));
        }
        Ok(levels.into_iter().map(row).collect())
    }

    async fn gate(&self) -> Vec<Vec<Value>> {
        let (gate, users) = self.cluster.loads_by_user().await;
        let row = |it: cluster::UserLoad| {
            let figures = [it.load, it.price.as_secs_f64() * 1e3, it.statements_a_second, it.refusals_a_second];
            let figures = figures.map(|figure| {
                Value::Numeric(Numeric { digits: ((figure.min(1e12) * 100.0).round() as i64).into(), scale: 2 })
            });
            [text(&it.user), count(it.tier.into())]
                .into_iter()
                .chain(figures)
                .chain([count(it.booked), text(&gate)])
                .collect()
        };
        users.into_iter().filter(|it| self.user.reads_all() || *it.user == self.user.name).map(row).collect()
    }

    async fn scenarios(&self) -> Result<Vec<Vec<Value>>> {
        self.transaction.note_listing(Aspect::Definition).await?;
        let mut rows = vec![];
        for entry in self.visible(self.transaction.entries().await?) {
            let Some(statements) = entry.scenario_text() else { continue };
            rows.push([&entry.table.name, &self.authority.shown(&entry.owner).await?, statements].map(text).to_vec());
        }
        Ok(rows)
    }

    async fn tables(&self) -> Result<Vec<Vec<Value>>> {
        let mut rows = vec![];
        self.transaction.open_for_pending().await?;
        self.transaction.note_listing(Aspect::Contents).await?;
        let listing = self.transaction.for_listing().await?;
        for entry in self.visible(listing.entries().await?) {
            let Some(version) = entry.version() else { continue };
            let table = &entry.table;
            let relation = &entry.relations[0];
            let by = |key: usize| format!("by ({})", language::quote(&table.columns[key].name));
            let (distribution, split_keys) = match &relation.statistics.distribution {
                Distribution::Replicated => ("replicated".to_owned(), 0),
                Distribution::Sharded { key: None, .. } => {
                    (entry.external().and_then(|it| it.home).map_or("randomly".to_owned(), by), 0)
                }
                Distribution::Sharded { key: Some(key), split } => (by(*key), split.len() as u64),
            };
            if let Some(external) = entry.external() {
                // Only the lake knows its size.
                let mut row = vec![text(&table.name), text(&distribution)];
                row.resize(TABLES.len() - 3, Value::Null);
                let is_owner = self.user.check_may_remove(&entry, Kind::Table).is_ok();
                row.push(Value::Bool(listing.is_pending(&table.name).await?));
                row.push(text(&external.location.stored_as.to_string().to_lowercase()));
                row.push(if is_owner { text(&external.location.shown()) } else { Value::Null });
                rows.push(row);
                continue;
            }
            let counts = [split_keys, relation.statistics.rows, relation.bytes(), relation.file_count()];
            let pinned = listing.pinned_versions(entry.id).await?;
            let older = pinned.iter().map(|found| found.entry.relations[0].clone()).collect();
            // These two need lists, and a table is shown though those are out of reach.
            let largest = timeout(LISTS_AWAITED_FOR, relation.rows_of_largest_shard(self.cluster)).await;
            let pinned_bytes =
                timeout(LISTS_AWAITED_FOR, Box::pin(load::bytes_beyond(self.cluster, relation, older))).await;
            let [largest, pinned_bytes] =
                [largest, pinned_bytes].map(|it| it.ok().and_then(Result::ok).map_or(Value::Null, count));
            let mut row = vec![text(&table.name), text(&distribution)];
            row.extend(counts.map(count));
            row.extend([largest, count(version.number), pinned_bytes]);
            row.push(Value::Bool(listing.is_pending(&table.name).await?));
            rows.push(row);
        }
        for entry in self.visible(listing.pending_creations().await?).iter().filter(|entry| entry.kind() == Kind::Table)
        {
            let mut row = vec![text(&entry.table.name)];
            if rows.iter().all(|listed| listed[0] != row[0]) {
                row.resize(TABLES.len() - 3, Value::Null);
                rows.push([row, vec![Value::Bool(true)]].concat());
            }
        }
        rows.iter_mut().for_each(|row| row.resize(TABLES.len(), Value::Null));
        Ok(rows)
    }

    async fn pending(&self) -> Result<Vec<Vec<Value>>> {
        let (mut pending, interrupted) = self.cluster.pending_and_interrupted().await.map_err(from_cluster)?;
        pending.names.extend(orphaned_captures(interrupted));
        let names = pending.names.iter().filter(|name| !is_pin(name) && !is_temporary(name));
        let names = names.map(|name| name.strip_suffix('.').map_or(["relation", name], |schema| ["schema", schema]));
        // A value's key is its kind and its name, as in `user/ann`.
        let values = pending.values.iter().filter_map(|key| key.split_once('/')).map(<[&str; 2]>::from);
        Ok(names.chain(values).map(|row| row.map(text).to_vec()).collect())
    }

    async fn unreadable(&self) -> Result<Vec<Vec<Value>>> {
        self.transaction.note_listing(Aspect::Definition).await?;
        let unreadable = tables::unreadable(self.cluster).await?;
        Ok(unreadable.iter().map(|(name, error)| vec![text(name), text(&error.message)]).collect())
    }

    async fn nodes(&self) -> Result<Vec<Vec<Value>>> {
        let row = |node: cluster::NodeStatus| {
            let mut row = vec![count(node.id.into()), text(&node.address), text(&node.label), text(node.state)];
            row.extend([count(node.placement_group.into()), Value::Bool(node.voter)]);
            row.extend([node.shards, node.stored_bytes, node.free_bytes, node.missing_copies].map(count));
            row.push(node.zone.as_deref().map_or(Value::Null, text));
            row.push(Value::Bool(node.is_audit_late));
            row
        };
        Ok(self.cluster.nodes().await.map_err(from_cluster)?.into_iter().map(row).collect())
    }

    async fn health(&self) -> Result<Vec<Value>> {
        let health = self.cluster.health().await.map_err(from_cluster)?;
        let under_replicated = health.under_replicated.min(i32::MAX as u64);
        let survived = self.cluster.losses_survived() as u64;
        let counts =
            [under_replicated, health.missing_copies, health.missing_voters, health.nodes, health.nodes_up, survived];
        Ok(counts
            .map(count)
            .into_iter()
            .chain([Value::Bool(health.survives_a_zone), count(health.late_audits)])
            .collect())
    }
}

fn text(text: &str) -> Value {
    Value::Text(text.into())
}

fn count(count: u64) -> Value {
    Value::Int(count.try_into().unwrap_or(i64::MAX))
}

fn fraction(fraction: f32) -> Value {
    Value::Numeric(Numeric { digits: ((fraction.clamp(0.0, 1.0) * 100.0) as i64).into(), scale: 2 })
}
