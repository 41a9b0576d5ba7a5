//! Stored terms, and the fast evaluation of plans over them.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use algebra::{ColumnFacts, Plan, Source};
use bytes::Bytes;
use exact::{Result, Type, Vector};
use serde::{Deserialize, Serialize};

/// Rows in memory. There may be rows and no columns.
#[derive(Clone, Debug)]
pub struct Batch {
    pub rows: usize,
    pub columns: Vec<Vector>,
}

/// Which columns vary together. Only speed and size depend on it. Columns that it does not name are stored loose.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Layout {
    /// By position.
    Column(usize),
    Group(Vec<Layout>),
}

/// Turns a stream of rows into segments. Row order is not kept.
pub struct Encoder {}

impl Encoder {
    pub fn new(types: &[Type], layout: &Layout) -> Encoder {
        todo!()
    }

    /// Takes rows, and returns the segments that they filled: mostly none.
    pub fn push(&mut self, batch: &Batch) -> Vec<Bytes> {
        todo!()
    }

    /// The last segment, unless it would be empty, and what is known of all rows pushed.
    pub fn finish(self) -> (Option<Bytes>, Summary) {
        todo!()
    }
}

/// What an encoder saw. The default has seen nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub rows: u64,
}

impl Summary {
    pub fn merge(&mut self, other: &Summary) {
        todo!()
    }

    pub fn columns(&self) -> Vec<ColumnFacts> {
        todo!()
    }
}

/// One segment, open for reading. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Terms {}

impl Terms {
    /// Copies nothing large if the bytes are aligned to 8. Dictionaries are decoded on first use and then kept.
    pub fn open(bytes: Bytes) -> Result<Terms> {
        todo!()
    }

    pub fn rows(&self) -> usize {
        todo!()
    }

    pub fn types(&self) -> &[Type] {
        todo!()
    }

    /// The columns at these positions, a few thousand rows at a time.
    pub fn decode(&self, positions: &[usize]) -> impl Iterator<Item = Result<Batch>> + Send + use<> {
        std::iter::empty()
    }
}

/// A piece of a source.
#[derive(Clone, Debug)]
pub enum Part {
    Terms(Terms),
    Rows(Batch),
}

pub type Inputs = BTreeMap<Source, Vec<Part>>;

#[derive(Clone, Copy)]
pub struct Limits<'a> {
    /// Looked at every few thousand rows.
    pub cancel: &'a AtomicBool,
    pub memory_bytes: usize,
}

/// How a plan was run. Its `Display` is one line for `EXPLAIN`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub terms_read: u64,
}

#[derive(Clone, Debug)]
pub struct Answer {
    /// With the columns of [`Plan::columns`].
    pub batch: Batch,
    pub trace: Trace,
}

/// Runs a plan without `Vary` or parameters.
///
/// It declines with `Code::OUT_OF_MEMORY` if the plan needs more memory than allowed, and an error for which
/// `Code::is_about_data` holds may come from a row that the plan would never reach. In both cases the general executor
/// has the last word. An answer is always right.
pub fn run(plan: &Plan, inputs: &Inputs, limits: Limits) -> Result<Answer> {
    todo!()
}
