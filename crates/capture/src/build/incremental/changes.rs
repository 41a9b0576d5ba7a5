//! A source's change, as the views that read it are to see it.

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::{Distribution, Plan, Source};
use dataflow::Input;
use exact::Result;
use futures::future::try_join_all;
use tables::{Difference, Found, Relation};

use super::declined;
use super::editor::{Current, Editor};
use super::excerpts::padded_scan;
use super::stack::Stack;
use super::views::{is_borrowed, lender, view};

/// No more rows of each part of a change are netted than this, or than one in so many of those that a reader has to read.
const NETTED_ROWS_MAX: u64 = 300_000;
const NETTING_GAIN: u64 = 16;
/// A larger change of a view is netted only for the sake of what it is joined to. By itself it costs less to follow.
const NETTED_TERMS_ALONE_MAX: u64 = 5000;
/// Removed rows that lie among so many others are gathered first. If they are over one in so many and lie apart, reading them costs
/// half as much as a new capture, and following them more than the other half.
const SCATTERED_ONE_IN: u64 = 32;
const SCATTERED_AMONG_MIN: u64 = 200_000;

/// A table, the version that the capture has if that is another, and today's.
pub(super) type Versions<'a> = (Source, Option<&'a Found>, &'a Found);

impl Stack<'_> {
    /// Takes note of the tables, and tells how many rows each has lost and gained.
    pub async fn take_in(&mut self, tables: &[Versions<'_>]) -> Result<Vec<[u64; 2]>> {
        for (table, _, now) in tables {
            let current = Current { rows: Input::Committed(Found::clone(now), 0), difference: None };
            for (place, definition) in &self.definitions {
                if is_borrowed(self.relation(&view(*place))) && lender(definition) == *table {
                    self.sources.insert(view(*place), current.clone());
                }
            }
            self.sources.insert(table.clone(), current);
        }
        let presumed_empty = self.presumed_empty();
        let differences =
            try_join_all(Vec::from_iter(tables.iter().map(|it| self.change_of(it, &presumed_empty)))).await?;
        let counts = differences.iter().map(|it| it.as_ref().map_or([0; 2], Difference::counts)).collect();
        for ((table, ..), difference) in tables.iter().zip(differences) {
            self.sources.get_mut(table).expect("it has been added").difference = difference;
        }
        Ok(counts)
    }

    async fn change_of(&self, (table, before, now): &Versions<'_>, others: &[Plan]) -> Result<Option<Difference>> {
        let Some(before) = before else { return Ok(None) };
        self.netted(table, self.dataflow.difference(&before.entry, &now.entry).await?, others).await
    }

    /// Some columns of a table's rows, stored by themselves if they are scattered. Every plan would decode all pages that have one.
    async fn gathered(&self, rows: Arc<Relation>, positions: &BTreeSet<usize>) -> Result<Arc<Relation>> {
        let masked: u64 = rows.loose_files().iter().map(|file| file.mask.len()).sum();
        if masked < self.dataflow.thresholds.shrink(SCATTERED_AMONG_MIN).max(rows.statistics.rows) {
            return Ok(rows);
        }
        let mask_bytes: usize = rows.loose_files().iter().map(|file| file.mask.size_bytes()).sum();
        let longest = self.sources.values().map(|current| current.rows.rows()).max().unwrap_or(0);
        if rows.statistics.rows * SCATTERED_ONE_IN > longest.max(SCATTERED_AMONG_MIN)
            && 2 * mask_bytes as u64 > rows.statistics.rows
        {
            return declined("many rows were removed from all over a table");
        }
        let key = if let Distribution::Sharded { key, .. } = rows.statistics.distribution { key } else { None };
        let plan = padded_scan(&view(0), &rows, &positions.iter().copied().chain(key).collect(), vec![]);
        self.store(&rows, &plan, &[(view(0), Input::Staged(rows.clone()))].into()).await.map(Arc::new)
    }

    /// A source's difference as the views and these `others` are to see it, unless there is none.
    pub async fn netted(
        &self,
        source: &Source,
        mut difference: Difference,
        others: &[Plan],
    ) -> Result<Option<Difference>> {
        let (mut positions, mut rows_read) = (BTreeSet::new(), 0);
        let views = self.places().into_iter().map(|place| &self.definitions[&place]);
        for reader in views.chain(others).filter(|reader| reader.sources().contains(source)) {
            positions.extend(dataflow::positions_read(reader, source));
            let read = reader.sources().into_iter().filter_map(|source| self.sources.get(&source));
            rows_read = rows_read.max(read.map(|current| current.rows.rows()).sum());
        }
        if is_borrowed(&difference.removed) && !positions.is_empty() {
            difference.removed = Box::pin(self.gathered(difference.removed, &positions)).await?;
        }
        let gain = self.dataflow.thresholds.shrink(NETTING_GAIN);
        let joined = rows_read.saturating_sub(difference.before.statistics.rows);
        let is_long = difference.counts().iter().all(|rows| *rows > NETTED_TERMS_ALONE_MAX.max(joined / gain / gain));
        if is_borrowed(&difference.before) || !is_long {
            let editor = Editor::new(self.dataflow, &Plan::unit(), &self.sources);
            difference = Box::pin(editor.net(difference, &positions, NETTED_ROWS_MAX.min(rows_read / gain))).await?;
        }
        Ok(Some(difference).filter(|difference| difference.counts() != [0; 2]))
    }
}
