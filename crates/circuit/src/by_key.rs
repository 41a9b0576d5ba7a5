//! The rows of a pass's source, by the keys that they bring to a join which follows a series.
//!
//! A call is rated by joining each prefix of its number to a deck of rates. To find the calls that one new prefix matters to, a search
//! would make every prefix of every call again, which costs as much as the whole query. So the source's rows are kept in buckets, by a
//! hash of each key that they bring. A search reads only the buckets of the changed partners' keys. The keys themselves are not kept.

use algebra::{JoinKey, Plan, build, with_parameters};
use exact::{Code, Result, Vector, lanes};
use term_executor::Inputs;
use term_executor::factored::Table;

use crate::leaf::Sorted;
use crate::marks::Marks;
use crate::node::Node;
use crate::pass::{Pass, Picked, Way};
use crate::scene::{Scene, View};
use crate::values::ascending;

/// So many keys share a bucket on average, or up to half as many.
const KEYS_A_BUCKET: usize = 8;
/// The keys of so many of the source's rows are made at a time.
const PIECE_ROWS: usize = 1 << 14;
/// A key takes about so much memory until its bucket is known.
const BUILDING_BYTES: usize = 32;

pub struct RowsByKey {
    /// Where each bucket begins among the `rows`, and then their count. The buckets are a power of two.
    starts: Vec<u32>,
    rows: Vec<u32>,
}

impl RowsByKey {
    /// For a join that is to follow the pass. None if it would not pay or fit, or if a key fails in a row that may never come so far.
    pub fn build(pass: &Pass, keys: &[JoinKey], scene: &mut Scene) -> Result<Option<RowsByKey>> {
        let (from, end, links) = (&scene.nodes[pass.from], pass.steps.len(), pass.links());
        let way = Way { view: View::Before, links: &links, numbering: None };
        let mut plan = pass.slice(end, keys.iter().flat_map(|key| key.left.columns()).collect(), way, scene)?;
        if !plan.contains(&|operator| matches!(operator, Plan::Series { .. })) {
            return Ok(None);
        }
        let mut names = vec![];
        for key in keys {
            let value = with_parameters(&key.left, &scene.edits(View::Before).parameters)?;
            names.push(build::name(&mut plan, value, &mut scene.fresh));
        }
        let plan = plan.keep(names.iter().copied().chain([from.number]).collect());
        let keys_max = (scene.runner.limits.memory_bytes / BUILDING_BYTES).min(u32::MAX as usize);
        let (mut hashes, mut sources) = (vec![], vec![]);
        for piece in Marks::all(from).rows(from).chunks(PIECE_ROWS) {
            let marks = Marks::of_rows(from, piece);
            let tables = match pass.run(plan.clone(), Picked::Marked(&marks), way, Inputs::new(), scene) {
                Err(error) if error.code.may_depend_on_rows() || error.code == Code::OUT_OF_MEMORY => return Ok(None),
                tables => tables?,
            };
            for table in tables.iter().filter(|table| table.rows > 0) {
                hashes.extend(hashed(table.rows, names.iter().map(|name| table.vector(*name))));
                sources.extend_from_slice(&table.numbers(from.number));
            }
            if sources.len() > keys_max {
                return Ok(None);
            }
        }
        Ok(Some(RowsByKey::in_buckets(&hashes, &sources)))
    }

    fn in_buckets(hashes: &[u32], sources: &[u32]) -> RowsByKey {
        let count = sources.len().div_ceil(KEYS_A_BUCKET).next_power_of_two();
        let (mut starts, mut rows) = (vec![0_u32; count + 1], vec![0; sources.len()]);
        hashes.iter().for_each(|hash| starts[*hash as usize & (count - 1)] += 1);
        (1..=count).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        for (hash, source) in hashes.iter().zip(sources) {
            let place = &mut starts[*hash as usize & (count - 1)];
            *place -= 1;
            rows[*place as usize] = *source;
        }
        RowsByKey { starts, rows }
    }

    /// The same once the source has been sorted.
    pub fn sorted(&self, sorted: &Sorted, from: &Node) -> RowsByKey {
        let mut places = vec![0; from.end()];
        let former = sorted.moved(&Vec::from_iter(0..from.end() as u32));
        (0..).zip(&former).for_each(|(place, number)| places[*number as usize] = place);
        RowsByKey { starts: self.starts.clone(), rows: lanes::take(&places, &self.rows, 0).to_vec() }
    }

    /// The rows that bring the keys of any of these partners, and a few others.
    pub fn near(&self, partners: &Table, keys: &[JoinKey], from: &Node, scene: &Scene) -> Result<Marks> {
        let values = |key: &JoinKey| {
            with_parameters(&key.right, &scene.edits(View::Before).parameters)?
                .evaluate(partners.rows, &|column| partners.vector(column))
        };
        let (values, count) = (keys.iter().map(values).collect::<Result<Vec<_>>>()?, self.starts.len() - 1);
        let buckets = ascending(hashed(partners.rows, values).map(|hash| hash & (count as u32 - 1)).collect(), count);
        let rows_in = |bucket: u32| {
            let (start, end) = (self.starts[bucket as usize], self.starts[bucket as usize + 1]);
            &self.rows[start as usize..end as usize]
        };
        Ok(Marks::of_rows(from, &ascending(buckets.into_iter().flat_map(rows_in).copied().collect(), from.end())))
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.rows[..])
    }
}

/// Keys that are equal agree in it, whatever their types and spellings.
fn hashed(rows: usize, keys: impl IntoIterator<Item = Vector>) -> impl Iterator<Item = u32> {
    let mut hashes = vec![0; rows];
    keys.into_iter().for_each(|values| values.mix_hashes(&mut hashes));
    hashes.into_iter().map(|hash| hash as u32)
}
