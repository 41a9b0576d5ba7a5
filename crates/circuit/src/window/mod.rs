//! A window, whose rows have the numbers of its input's. It keeps their order, and computes only the partitions that are touched, or
//! [stretches] of them.

mod stretches;

use std::ops::Range;
use std::sync::OnceLock;

use algebra::{Plan, SortKey, Thresholds, Window};
use exact::{Columns, Expr, Result, SortedRows, Vector, WindowCall, lanes};
use keys::index::Index;
use keys::ranks::ABSENT;
use term_executor::factored::Table;
use term_executor::is_selected;

use self::stretches::SEARCH_COST;
use crate::change::Change;
use crate::node::{Node, NodeId, Now};
use crate::rule::Rule;
use crate::scene::{Scene, number_vector};
use crate::tables::joined;
use crate::values::{ascending, bits_of, index, index_bytes, look_up, places_among};

/// Where more of the rows move, the kept order spares nothing, and a scan need not even sort them if only leaders are read.
const MOVED_SHARE_MAX: f64 = 0.6;
const MOVED_ROWS_FEW: usize = 1 << 12;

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
    /// Likewise, in the order. Empty unless some partition is long.
    places: Vec<u32>,
    /// By row, in how many of the first keys it ties with a neighbour.
    ties: Vec<u8>,
    index: OnceLock<Index>,
}

/// What a change of its input does to a window's rows.
struct Moves {
    /// The rows whose arguments differ, and those that may have another place.
    valued: Vec<u32>,
    moved: Vec<u32>,
    /// The partitions that the moved rows are in now, and then the new rows. New partitions have numbers after the baseline's.
    homes: Vec<u32>,
    /// The baseline's that any of those, or a row that has gone, is or was in.
    touched: Vec<u32>,
}

fn window_of(plan: &Plan) -> &Window {
    let Plan::Window { window, .. } = plan else { unreachable!("it is a window") };
    window
}

/// For each of some sorted rows, in how many of the first keys it ties with the one before or after it.
fn ties(sorted: &Table, keys: &[SortKey]) -> Result<Vec<u8>> {
    // At each place, of the row there and the one before.
    let mut shared = vec![keys.len().min(u8::MAX.into()) as u8; sorted.rows + 1];
    for (at, key) in keys.iter().enumerate().take(u8::MAX.into()).rev() {
        let starts = SortedRows::boundaries(sorted.rows, &[sorted.vector(key.column)])?;
        starts.into_iter().for_each(|start| shared[start as usize] = at as u8);
    }
    Ok(shared.windows(2).map(|pair| pair[0].max(pair[1])).collect())
}

impl Partitions {
    /// `plan` is a window over a scan of the input, with the baseline's parameters.
    pub fn build(plan: &Plan, input: NodeId, base: &Table, thresholds: Thresholds) -> Result<(Table, Partitions)> {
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
        let ties = lanes::take(&ties(&sorted, &window.sort_keys())?, &places, 0).to_vec();
        let are_long = starts.windows(2).any(|ends| (ends[1] - ends[0]) as usize > thresholds.shrink(SEARCH_COST));
        let kept = if are_long { places.clone() } else { vec![] };
        let own =
            Partitions { input, window, order, starts, peers, partitions, places: kept, ties, index: OnceLock::new() };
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
        let below = &match scene.now(self.input) {
            Now::Changed(below) if !has_new_parameter => below.clone(),
            _ => return Ok(None),
        };
        let (mut change, moved) = (below.of(node.base()), self.moved(below));
        let moved_max =
            scene.thresholds().shrink(MOVED_ROWS_FEW).max((self.order.len() as f64 * MOVED_SHARE_MAX) as usize);
        if !node.is_referred_to && moved.len() > moved_max {
            return Ok(None);
        }
        let is_reordered = below.tail.rows > 0 || !moved.is_empty();
        let has_same_rows = !is_reordered && below.gone.is_empty();
        let mut window = self.window.clone();
        let measured = window.order.first().map(|key| key.column);
        let reads = |call: &WindowCall| -> Columns {
            call.exprs().flat_map(Expr::columns).chain(measured.filter(|_| call.frame.measures_keys())).collect()
        };
        window.calls.retain(|(_, call)| !has_same_rows || !reads(call).is_disjoint(&below.altered));
        let has_other_keys = window.sort_keys().iter().any(|key| below.altered.contains(&key.column));
        let rule = if is_reordered { Some(Rule::Merged) } else { has_other_keys.then_some(Rule::SameOrder) };
        if !window.calls.is_empty() {
            let read = window.calls.iter().flat_map(|(_, call)| reads(call)).collect();
            let moves = self.moves(below, moved, &read, node.base());
            self.compute(window, &read, (below, &moves), &mut change, node, scene)?;
        }
        rule.into_iter().for_each(|rule| scene.note(rule));
        Ok(Some(change))
    }

    /// The changed rows that may have another place. One that no neighbour ties with in the keys before those that differ has not.
    fn moved(&self, below: &Change) -> Vec<u32> {
        let mut moved = vec![];
        for (at, key) in self.window.sort_keys().iter().enumerate().filter(|(_, it)| below.altered.contains(&it.column))
        {
            let is_partition = self.window.partition.contains(&key.column);
            let may_move = |row: &u32| is_partition || usize::from(self.ties[*row as usize]) >= at.min(u8::MAX.into());
            moved.extend(below.rows_in(&[key.column].into()).into_iter().filter(may_move));
        }
        ascending(moved, self.order.len())
    }

    fn moves(&self, below: &Change, moved: Vec<u32>, read: &Columns, base: &Table) -> Moves {
        let (count, valued, homes) = (self.starts.len() - 1, below.rows_in(read), self.homes(below, &moved, base));
        let left = lanes::take(&self.partitions, &[&valued[..], &moved, &below.gone].concat(), 0);
        let touched = left.iter().chain(homes.iter().filter(|home| (**home as usize) < count)).copied().collect();
        Moves { valued, moved, homes, touched: ascending(touched, count) }
    }

    fn range(&self, partition: u32) -> Range<u32> {
        self.starts[partition as usize]..self.starts[partition as usize + 1]
    }

    /// Takes the values of these calls, which `read` some columns, into the change.
    fn compute(
        &self,
        mut window: Window,
        read: &Columns,
        (below, moves): (&Change, &Moves),
        change: &mut Change,
        node: &Node,
        scene: &mut Scene,
    ) -> Result<()> {
        let (count, end, Moves { moved, homes, touched, .. }) = (self.starts.len() - 1, self.order.len() as u32, moves);
        let stretches = self.stretches(&window, (below, moves), node.base(), scene.thresholds());
        let whole = || touched.iter().map(|partition| self.range(*partition)).collect();
        let ranges = stretches.as_ref().map_or_else(whole, |own| own.ranges.clone());
        let mut rows = self.rows_of(ranges, &[&moved[..], &below.gone].concat());
        let is_all = rows.len() == self.order.len() && homes.is_empty();

        // The partitions' numbers stand for their keys.
        let order =
            Vec::from_iter(window.sort_keys().into_iter().filter(|key| !window.partition.contains(&key.column)));
        let compared = window.order.iter().filter(|_| !is_all).chain(order.iter().filter(|_| !homes.is_empty()));
        let read = read | &compared.map(|key| key.column).collect();
        let mut sorted = below.take(&rows, &read);
        let values = if is_all {
            self.of_all(&window, &sorted)?
        } else if is_selected(&window) {
            let groups = [&lanes::take(&self.partitions, &rows, 0)[..], homes].concat();
            let used = ascending(groups.clone(), count + homes.len());
            let groups = places_among(&used, count + homes.len())(&groups);
            let all = joined(vec![sorted, below.take(moved, &read), below.tail.project(&read)], &read);
            rows.extend(moved.iter().copied().chain(end..end + below.tail.rows as u32));
            let percentiles = all.percentiles(&window, &groups, used.len())?;
            percentiles.columns.iter().map(|(_, values)| values.take(&groups)).collect()
        } else {
            window.partition = vec![node.number];
            let name = |mut table: Table, ids: &[u32]| {
                table.columns.push((node.number, number_vector(ids)));
                table
            };
            sorted = name(sorted, &lanes::take(&self.partitions, &rows, 0));
            if !homes.is_empty() {
                // The others are still in order, so these are sorted by themselves and then merged in.
                let keys = [&[SortKey::ascending(node.number)], &order[..]].concat();
                let own = name(joined(vec![below.take(moved, &read), below.tail.project(&read)], &read), homes);
                let numbers = Vec::from_iter(moved.iter().copied().chain(end..end + below.tail.rows as u32));
                let order = own.order(&keys)?;
                rows.extend(lanes::take(&numbers, &order, 0).iter());
                sorted = joined(vec![sorted, own.take(&order)], &(&read | &[node.number].into()));
                let order = sorted.order(&keys)?;
                (sorted, rows) = (sorted.take(&order), lanes::take(&rows, &order, 0).to_vec());
            }
            let values = window.evaluate(rows.len(), &|column| sorted.vector(column))?;
            match &stretches {
                Some(stretches) if !rows.is_empty() => {
                    scene.note(Rule::Stretches);
                    let partitions = sorted.numbers(node.number);
                    let carry_on = |(call, values)| {
                        self.carried_on(call, (values, &partitions), (touched, stretches), node.base())
                    };
                    window.calls.iter().zip(values).map(carry_on).collect::<Result<_>>()?
                }
                _ => values,
            }
        };

        let mut tail = Table { distinct: false, ..below.tail.clone() };
        let (mut old_places, mut new_places) = (None, vec![0; tail.rows]);
        let margins =
            stretches.map(|own| own.margins).filter(|rows| !rows.is_empty()).map(|rows| bits_of(&rows, end as usize));
        scene.recomputed += rows.len();
        if tail.rows > 0 || margins.is_some() {
            let is_old = |(place, row): &(u32, u32)| {
                row.checked_sub(end).map(|new| new_places[new as usize] = *place).is_none()
                    && margins.as_ref().is_none_or(|margins| !margins.value(*row as usize))
            };
            let (places, old): (Vec<u32>, _) = (0..).zip(rows).filter(is_old).unzip();
            (old_places, rows) = (Some(places), old);
        }
        let mut columns = vec![];
        for ((column, _), values) in window.calls.iter().zip(values) {
            tail.columns.push((*column, values.take(&new_places)));
            columns.push((*column, old_places.as_ref().map_or_else(|| values.clone(), |places| values.take(places))));
        }
        change.compare(&rows, columns);
        change.tail = tail;
        Ok(())
    }

    fn homes(&self, below: &Change, moved: &[u32], base: &Table) -> Vec<u32> {
        let (keys, count): (Columns, _) = (self.window.partition.iter().copied().collect(), self.starts.len() - 1);
        let (stay, go) = if keys.is_disjoint(&below.altered) { (moved, &[][..]) } else { (&[][..], moved) };
        let mut homes = lanes::take(&self.partitions, stay, 0).to_vec();
        if go.is_empty() && below.tail.rows == 0 {
            return homes;
        }
        let rows = joined(vec![below.take(go, &keys), below.tail.project(&keys)], &keys);
        let firsts = || base.project(&keys).take(&lanes::take(&self.order, &self.starts[..count], 0));
        let index = self.index.get_or_init(|| index(&firsts(), &self.window.partition));
        let mut found = look_up(index, &rows, &self.window.partition);
        let new = lanes::set_places(&lanes::test(&found, |home| home == ABSENT));
        for (place, id) in new.iter().zip(&rows.take(&new).classes(&keys).all_ids()) {
            found[*place as usize] = count as u32 + id;
        }
        homes.append(&mut found);
        homes
    }

    /// The baseline's rows at some places in its order, but for those that have `left`.
    fn rows_of(&self, ranges: Vec<Range<u32>>, left: &[u32]) -> Vec<u32> {
        let mut rows = vec![];
        ranges
            .into_iter()
            .for_each(|range| rows.extend_from_slice(&self.order[range.start as usize..range.end as usize]));
        if !left.is_empty() {
            let left = bits_of(left, self.order.len());
            rows.retain(|row| !left.value(*row as usize));
        }
        rows
    }

    pub fn size_bytes(&self) -> usize {
        let lists = [&self.order, &self.starts, &self.peers, &self.partitions, &self.places];
        lists.iter().map(|list| size_of_val(&list[..])).sum::<usize>()
            + self.ties.len()
            + index_bytes(self.starts.len(), self.window.partition.len())
    }
}
