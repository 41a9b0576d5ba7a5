//! A window, whose rows have the numbers of its input's. It keeps their order, and computes only the partitions that are touched.

use std::sync::OnceLock;

use algebra::{Plan, Window};
use exact::{Column, Columns, Expr, Result, SortedRows, Vector, lanes};
use keys::index::Index;
use term_executor::factored::Table;

use crate::change::Change;
use crate::node::{Node, NodeId};
use crate::scene::Scene;
use crate::tables::joined;
use crate::values::{ascending, bits_of, index, index_bytes, look_up};

pub struct Partitions {
    input: NodeId,
    /// With the baseline's parameters.
    window: Window,
    /// The rows, sorted.
    order: Vec<u32>,
    /// The place there of each partition's first row, and lastly the number of rows. Likewise of each group of peers.
    starts: Vec<u32>,
    peers: Vec<u32>,
    /// By row.
    partitions: Vec<u32>,
    index: OnceLock<Index>,
}

fn window_of(plan: &Plan) -> &Window {
    let Plan::Window { window, .. } = plan else { unreachable!("it is a window") };
    window
}

impl Partitions {
    /// `plan` is a window over a scan of the input, with the baseline's parameters.
    pub fn build(plan: &Plan, input: NodeId, base: &Table) -> Result<(Table, Partitions)> {
        let window = window_of(plan).clone();
        let order = base.order(&window.sort_keys())?;
        let sorted = base.project(&plan.reads()).take(&order);
        let mut keys = Vec::from_iter(window.partition.iter().map(|key| sorted.vector(*key)));
        let starts = SortedRows::boundaries(base.rows, &keys)?;
        keys.extend(window.order.iter().map(|key| sorted.vector(key.column)));
        let peers = SortedRows::boundaries(base.rows, &keys)?;
        let (mut partitions, mut places) = (vec![0; base.rows], vec![0; base.rows]);
        for (partition, ends) in (0..).zip(starts.windows(2)) {
            for place in ends[0]..ends[1] {
                let row = order[place as usize] as usize;
                (partitions[row], places[row]) = (partition, place);
            }
        }
        let own = Partitions { input, window, order, starts, peers, partitions, index: OnceLock::new() };
        let values = own.of_all(&own.window, &sorted)?;
        let mut table = Table { distinct: false, ..base.clone() };
        table
            .columns
            .extend(own.window.calls.iter().zip(values).map(|((column, _), own)| (*column, own.take(&places))));
        Ok((table, own))
    }

    /// These calls' values for all rows, in the baseline's order.
    fn of_all(&self, window: &Window, sorted: &Table) -> Result<Vec<Vector>> {
        let measures = window.calls.iter().any(|(_, call)| call.frame.measures_keys());
        let leading = window.order.first().filter(|_| measures).map(|key| (sorted.vector(key.column), key.descending));
        let rows = SortedRows::with_boundaries(self.starts.clone(), self.peers.clone(), leading);
        window.calls.iter().map(|(_, call)| call.evaluate(&rows, &|column| sorted.vector(column))).collect()
    }

    /// None if its numbers are of no use to this scenario.
    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Option<Change>> {
        let has_new_parameter = node.plan.exprs().into_iter().any(|expr| scene.has_new_parameter(expr));
        let Some(below) = scene.change(self.input).filter(|_| !has_new_parameter) else { return Ok(None) };
        let mut change = below.of(node.base());
        let sort_keys = self.window.sort_keys();
        let is_reordered = below.tail.rows > 0 || sort_keys.iter().any(|key| below.altered.contains(&key.column));
        let has_same_rows = !is_reordered && below.gone.is_empty();
        let mut window = self.window.clone();
        let is_altered = |expr: &Expr| !expr.columns().is_disjoint(&below.altered);
        window.calls.retain(|(_, call)| !has_same_rows || call.exprs().any(is_altered));
        if window.calls.is_empty() {
            return Ok(Some(change));
        }

        let mut rows = self.touched_rows(below, node.base());
        let is_all = has_same_rows && rows.len() == self.order.len();
        let mut read: Columns =
            window.calls.iter().flat_map(|(_, call)| call.exprs()).flat_map(Expr::columns).collect();
        if !is_all || window.calls.iter().any(|(_, call)| call.frame.measures_keys()) {
            read.extend(sort_keys.iter().map(|key| key.column));
        }
        let mut moved = vec![];
        if is_reordered {
            let changed = bits_of(&below.rows, self.order.len());
            moved.extend(rows.extract_if(.., |row| changed.value(*row as usize)));
        }
        let mut sorted = below.take(&rows, &read);
        if is_reordered {
            // The others are still in order, so these are sorted by themselves and then merged in.
            let own = joined(vec![below.take(&moved, &read), below.tail.project(&read)], &read);
            moved.extend(self.order.len() as u32..(self.order.len() + below.tail.rows) as u32);
            let order = own.order(&sort_keys)?;
            rows.extend(lanes::take(&moved, &order, 0).iter());
            sorted = joined(vec![sorted, own.take(&order)], &read);
            let order = sorted.order(&sort_keys)?;
            (sorted, rows) = (sorted.take(&order), lanes::take(&rows, &order, 0).to_vec());
        }
        let values = match rows.len() {
            _ if is_all => self.of_all(&window, &sorted)?,
            0 => return Ok(Some(change)),
            count => window.evaluate(count, &|column| sorted.vector(column))?,
        };

        let mut tail = Table { distinct: false, ..below.tail.clone() };
        let (mut old_places, mut new_places) = (None, vec![0; tail.rows]);
        if tail.rows > 0 {
            let is_old = |(place, row): &(u32, u32)| {
                row.checked_sub(self.order.len() as u32).map(|new| new_places[new as usize] = *place).is_none()
            };
            let (places, old): (Vec<u32>, _) = (0..).zip(rows).filter(is_old).unzip();
            (old_places, rows) = (Some(places), old);
        }
        let recomputed = rows.len() + tail.rows;
        let mut columns = vec![];
        for ((column, _), values) in window.calls.iter().zip(values) {
            tail.columns.push((*column, values.take(&new_places)));
            columns.push((*column, old_places.as_ref().map_or_else(|| values.clone(), |places| values.take(places))));
        }
        change.compare(&rows, columns);
        change.tail = tail;
        scene.recomputed += recomputed;
        Ok(Some(change))
    }

    /// The baseline's rows that stay, of all partitions that have had or now have a changed row. They are in their old order.
    fn touched_rows(&self, below: &Change, base: &Table) -> Vec<u32> {
        let (keys, count): (&[Column], _) = (&self.window.partition, self.starts.len() - 1);
        let mut touched = lanes::take(&self.partitions, &[&below.rows[..], &below.gone].concat(), 0).to_vec();
        let have_moved = keys.iter().any(|key| below.altered.contains(key));
        let moved = have_moved.then(|| below.take(&below.rows, &keys.iter().copied().collect()));
        for rows in moved.iter().chain([&below.tail]).filter(|rows| rows.rows > 0 && count > 0) {
            let firsts = || {
                base.project(&keys.iter().copied().collect()).take(&lanes::take(&self.order, &self.starts[..count], 0))
            };
            let found = look_up(self.index.get_or_init(|| index(&firsts(), keys)), rows, keys);
            touched.extend(found.into_iter().filter(|partition| (*partition as usize) < count));
        }
        let range =
            |partition: u32| self.starts[partition as usize] as usize..self.starts[partition as usize + 1] as usize;
        let mut rows = vec![];
        ascending(touched, count)
            .into_iter()
            .for_each(|partition| rows.extend_from_slice(&self.order[range(partition)]));
        if !below.gone.is_empty() {
            let gone = bits_of(&below.gone, self.order.len());
            rows.retain(|row| !gone.value(*row as usize));
        }
        rows
    }

    pub fn size_bytes(&self) -> usize {
        let lists = [&self.order, &self.starts, &self.peers, &self.partitions];
        lists.iter().map(|list| size_of_val(&list[..])).sum::<usize>()
            + index_bytes(self.starts.len(), self.window.partition.len())
    }
}
