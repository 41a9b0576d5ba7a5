//! What all operators of one run share.

use std::fmt;

use algebra::{Fresh, Plan, Thresholds};
use exact::{Code, Engine, Error, Result};
use serde::{Deserialize, Serialize};

use crate::decline::Decline;
use crate::frame::Frame;
use crate::table::{Columns, Table};

/// What a value is taken to cost. Most are 8 bytes, a text's view is 16, and buffers are copied as they grow.
const VALUE_BYTES: usize = 16;
/// Fewer rows are interpreted sooner than their code is assembled.
const MACHINE_CODE_ROWS_MIN: usize = 4096;

#[derive(Clone, Copy)]
pub struct Limits {
    pub memory_bytes: usize,
    pub thresholds: Thresholds,
}

/// Which paths a run took. Its `Display` is one line for `EXPLAIN`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// Stored terms, less those that a selective filter skipped.
    pub terms_read: u64,
    pub terms_skipped: u64,
    /// Expressions computed once for each row of a dimension, and not for each term.
    pub hoisted: u64,
    /// Pairs of dimensions made into one, so that an expression over both could be hoisted.
    pub crossed: u64,
    /// Joins made on a dimension's rows.
    pub dimension_joins: u64,
    /// Joins whose conditions on measures were filters of each candidate.
    pub layered_joins: u64,
    /// Joins whose candidates went to their groups side by side.
    #[serde(default)]
    pub unrolled_joins: u64,
    /// Joins whose rows were first tested against a sparse set of keys.
    pub sifted_joins: u64,
    /// Rows of a product's small side that were taken as constants.
    pub constant_partners: u64,
    /// Filters whose terms an index found.
    pub index_searches: u64,
    /// Filters that a kernel applied before all else.
    pub sieves: u64,
    /// Aggregates that a kernel computed.
    pub compiled_aggregates: u64,
    /// Terms that a kernel added in machine code.
    pub terms_by_machine_code: u64,
    /// Terms that went to their groups a cell at a time.
    pub terms_added_by_cell: u64,
    /// Terms whose distinct values were counted by a bit each.
    pub terms_counted_in_bits: u64,
    /// Terms that a kernel left to exact arithmetic.
    pub doubtful_terms: u64,
    /// Rows whose groups or windows were computed a chunk at a time, with no table of all of them.
    pub terms_streamed: u64,
    /// Rows that a kernel found to be of no use to a `LIMIT`, or to a filter on their groups.
    #[serde(default)]
    pub terms_ruled_out: u64,
    /// Pairs of a product that a kernel added to their groups, a key range at a time.
    #[serde(default)]
    pub pairs_added: u64,
    /// Ranges of keys whose rows were brought together from several segments.
    pub slices_merged: u64,
    /// Aggregates whose argument was computed row by row.
    pub general_aggregates: u64,
    /// Rows that had to be written to memory between operators.
    pub rows_materialised: u64,
    /// What was left to the table executor.
    pub declined: Vec<Decline>,
}

impl Trace {
    /// Takes in the trace of a run of the same plan over other terms.
    pub fn add(&mut self, other: Trace) {
        self.terms_read += other.terms_read;
        self.terms_skipped += other.terms_skipped;
        self.hoisted += other.hoisted;
        self.crossed += other.crossed;
        self.dimension_joins += other.dimension_joins;
        self.sifted_joins += other.sifted_joins;
        self.constant_partners += other.constant_partners;
        self.layered_joins += other.layered_joins;
        self.unrolled_joins += other.unrolled_joins;
        self.index_searches += other.index_searches;
        self.sieves += other.sieves;
        self.compiled_aggregates += other.compiled_aggregates;
        self.terms_by_machine_code += other.terms_by_machine_code;
        self.terms_added_by_cell += other.terms_added_by_cell;
        self.terms_counted_in_bits += other.terms_counted_in_bits;
        self.doubtful_terms += other.doubtful_terms;
        self.terms_streamed += other.terms_streamed;
        self.terms_ruled_out += other.terms_ruled_out;
        self.pairs_added += other.pairs_added;
        self.slices_merged += other.slices_merged;
        self.general_aggregates += other.general_aggregates;
        self.rows_materialised += other.rows_materialised;
        if self.declined.is_empty() {
            self.declined = other.declined;
        }
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} terms read", self.terms_read)?;
        let counts = [
            (self.terms_skipped, "skipped"),
            (self.hoisted, "expressions hoisted"),
            (self.crossed, "dimensions crossed"),
            (self.dimension_joins, "joins on dimensions"),
            (self.layered_joins, "joins in layers"),
            (self.unrolled_joins, "joins unrolled"),
            (self.sifted_joins, "joins sifted"),
            (self.constant_partners, "partners as constants"),
            (self.index_searches, "index searches"),
            (self.sieves, "sieves"),
            (self.compiled_aggregates, "compiled aggregates"),
            (self.terms_by_machine_code, "terms by machine code"),
            (self.terms_added_by_cell, "terms added by cell"),
            (self.terms_counted_in_bits, "terms counted in bits"),
            (self.doubtful_terms, "doubtful terms"),
            (self.terms_streamed, "terms streamed"),
            (self.terms_ruled_out, "terms ruled out"),
            (self.pairs_added, "pairs added"),
            (self.slices_merged, "slices merged"),
            (self.general_aggregates, "general aggregates"),
            (self.rows_materialised, "rows materialised"),
        ];
        counts.iter().filter(|(count, _)| *count > 0).try_for_each(|(count, what)| write!(f, ", {count} {what}"))?;
        self.declined.iter().try_for_each(|decline| write!(f, "; left to the table executor: {decline}"))
    }
}

pub struct Context {
    pub fresh: Fresh,
    pub trace: Trace,
    limits: Limits,
    claimed_bytes: usize,
    held_bytes: usize,
}

impl Context {
    pub fn new(plan: &Plan, limits: Limits) -> Context {
        Context { fresh: Fresh::after([plan]), trace: Trace::default(), limits, claimed_bytes: 0, held_bytes: 0 }
    }

    /// Accounts for rows that are about to be made. A plan that comes near the bound is better served by an executor
    /// that can spill, so the account is rough, and errs on the high side.
    pub fn claim(&mut self, rows: usize, columns: usize) -> Result<()> {
        self.claimed_bytes = self.claimed_bytes.saturating_add(rows.saturating_mul(columns.max(1) * VALUE_BYTES));
        // Rows are numbered in 32 bits, which this bound on the bytes guarantees.
        if self.claimed_bytes.saturating_add(self.held_bytes) > self.limits.memory_bytes.min(u32::MAX as usize) {
            return Err(Error::new(Code::OUT_OF_MEMORY, "the plan is too large to evaluate in memory"));
        }
        governor::checkpoint();
        Ok(())
    }

    /// Whether such a [claim](Context::claim) would take no more than half of what is left.
    pub fn has_room(&self, rows: usize, columns: usize) -> bool {
        2 * rows * columns * VALUE_BYTES + self.claimed_bytes + self.held_bytes
            <= self.limits.memory_bytes.min(u32::MAX as usize)
    }

    /// Does the work for one segment. What that claims is given back afterwards, unless it is [held](Context::hold).
    pub fn for_segment(&mut self, work: impl FnOnce(&mut Context) -> Result<()>) -> Result<()> {
        let before = self.claimed_bytes;
        work(self).map(|()| self.claimed_bytes = before)
    }

    /// Keeps a table while other frames are worked on.
    pub fn hold(&mut self, table: Table, tables: &mut Vec<Table>) -> Result<()> {
        self.held_bytes += table.rows * (table.columns.len() + table.dimensions.len()).max(1) * VALUE_BYTES;
        tables.push(table);
        self.claim(0, 0)
    }

    /// Accounts for a frame that is kept likewise.
    pub fn hold_frame(&mut self, frame: &Frame) -> Result<()> {
        self.held_bytes += frame.values_held() * VALUE_BYTES + frame.loaded_bytes;
        self.claim(0, 0)
    }

    /// For a run of its own within this one.
    pub fn limits_of_a_part(&self) -> Limits {
        let memory_bytes = self.limits.memory_bytes.saturating_sub(self.claimed_bytes + self.held_bytes);
        Limits { memory_bytes, ..self.limits }
    }

    /// What is accounted as held.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Notes that all else has been given back.
    pub fn hold_only(&mut self, bytes: usize) {
        self.held_bytes = bytes;
        self.claimed_bytes = 0;
    }

    /// How the sizes are scaled at which operators change their ways.
    pub fn thresholds(&self) -> Thresholds {
        self.limits.thresholds
    }

    /// What is quickest for a kernel over so many rows.
    pub fn engine(&self, rows: usize) -> Engine {
        if rows < self.thresholds().shrink(MACHINE_CODE_ROWS_MIN) {
            Engine::Interpreter
        } else {
            Engine::MachineCode { rows }
        }
    }

    /// The rows of all the tables, with these columns.
    pub fn concat(&mut self, tables: Vec<Table>, columns: &Columns) -> Result<Table> {
        if tables.len() != 1 {
            self.claim(tables.iter().map(|table| table.rows).sum(), columns.len())?;
        }
        Ok(Table::concat(tables, columns))
    }
}
