//! The first rows in an order. Only the changed rows, and the first of the others, can be among them.

use algebra::SortKey;
use exact::{Columns, Result};
use term_executor::Inputs;
use term_executor::factored::{RowSet, Table};

use crate::change::{Change, difference};
use crate::node::{Node, NodeId, source_of};
use crate::scene::{Scene, View, computed};
use crate::values::{ascending, is_none_of};

/// More than one row in so many are read where they lie, and so mostly only in the leading key.
const GATHERED_ONE_IN: usize = 8;

pub struct First {
    input: NodeId,
    count: usize,
    /// All the input's rows, sorted.
    order: Vec<u32>,
}

impl First {
    pub fn build(input: NodeId, base: &Table, keys: &[SortKey], count: usize) -> Result<(Table, First)> {
        let order = base.order(keys)?;
        Ok((base.take(&order[..count.min(order.len())]), First { input, count, order }))
    }

    pub fn patch(&self, node: &Node, scene: &mut Scene) -> Result<Change> {
        let below = scene.change(self.input).expect("nothing else can change it");
        let columns: Columns = node.columns.iter().copied().collect();
        let [is_unchanged, stays] = [&below.rows, &below.gone].map(|rows| is_none_of(rows, self.order.len()));
        let same = self.order.iter().copied().filter(is_unchanged).filter(stays).take(self.count);
        let rows = ascending(same.chain(below.rows.iter().copied()).collect(), self.order.len());
        let mut frames = vec![if rows.len() * GATHERED_ONE_IN > self.order.len() {
            scene.frame(self.input, 0, View::After, &columns)?.only(RowSet::of_numbers(&rows, 0))
        } else {
            scene.some_rows(self.input, View::After, &rows, &columns).into()
        }];
        frames.extend((below.tail.rows > 0).then(|| scene.tail(self.input, &columns).into()));
        scene.recomputed += rows.len() + below.tail.rows;
        let contenders = Inputs::from([(source_of(self.input), computed(frames, &node.columns))]);
        Ok(difference(node.base(), scene.run(node.plan.clone(), View::After, contenders)?, &columns))
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.order[..])
    }
}
