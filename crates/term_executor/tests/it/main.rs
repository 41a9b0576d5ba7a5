//! The executor against its naive twin, the fast paths one by one, and the stored format.

mod computed;
mod kernels;
mod partitions;
mod paths;
mod random;
mod runs;
mod segments;
mod streamed;
mod twin;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use algebra::{Plan, Thresholds};
use exact::{Expr, Function, Result, Type, Value, Vector};
use term_executor::{Answer, Batch, Encoder, Inputs, Layout, Limits, Outcome, Part, Piece, TermFile, Terms};

type Rows = Vec<Vec<Value>>;

fn call<const N: usize>(function: Function, args: [Expr; N]) -> Expr {
    Expr::call(function, args.into()).unwrap()
}

fn batch(rows: &[Vec<Value>], types: &[Type]) -> Batch {
    let column = |(position, ty): (usize, &Type)| {
        Vector::from_values(&rows.iter().map(|row| row[position].clone()).collect::<Vec<_>>(), *ty)
    };
    Batch { rows: rows.len(), columns: types.iter().enumerate().map(column).collect() }
}

fn rows(batch: &Batch) -> Rows {
    (0..batch.rows).map(|row| batch.columns.iter().map(|column| column.value(row)).collect()).collect()
}

/// The segments of these rows, which arrive in batches that do not line up with blocks.
fn encode(rows: &[Vec<Value>], types: &[Type], layout: &Layout) -> Vec<bytes::Bytes> {
    let mut encoder = Encoder::new(types, layout);
    let mut segments: Vec<_> = rows.chunks(700).flat_map(|rows| encoder.push(&batch(rows, types))).collect();
    segments.extend(encoder.finish().0);
    segments
}

fn stored(rows: &[Vec<Value>], types: &[Type], layout: &Layout) -> Vec<Part> {
    encode(rows, types, layout).into_iter().map(|bytes| Part::Terms(Terms::open(bytes).unwrap())).collect()
}

/// It keeps some of its pieces.
struct File(bytes::Bytes, Arc<AtomicUsize>, Mutex<Vec<Piece>>);

impl TermFile for File {
    fn bytes(&self) -> usize {
        self.0.len()
    }

    fn read(&self, range: std::ops::Range<usize>) -> Result<bytes::Bytes> {
        self.1.fetch_add(range.len(), Ordering::Relaxed);
        Ok(self.0.slice(range))
    }

    fn close(&self) {}

    fn kept(&self, positions: &[usize]) -> Vec<Piece> {
        self.2.lock().unwrap().iter().filter(|piece| positions.iter().any(|at| piece.has(*at))).cloned().collect()
    }

    fn has_room(&self) -> bool {
        self.2.lock().unwrap().len() < 3
    }

    fn keep(&self, piece: &Piece) -> bool {
        self.has_room().then(|| self.2.lock().unwrap().push(piece.clone())).is_some()
    }
}

/// A segment that is not open. It counts the bytes that are read of it.
fn on_disk(bytes: bytes::Bytes, read_bytes: &Arc<AtomicUsize>) -> Part {
    let open = Terms::open(bytes.clone()).unwrap();
    Part::Terms(Terms::on_disk(
        Box::new(File(bytes, read_bytes.clone(), Mutex::default())),
        open.types().to_vec(),
        open.rows(),
    ))
}

fn run(plan: &Plan, inputs: &Inputs) -> Result<Answer> {
    run_within(plan, inputs, 1 << 30, Thresholds::FULL).map(answered)
}

fn run_within(plan: &Plan, inputs: &Inputs, memory_bytes: usize, thresholds: Thresholds) -> Result<Outcome> {
    term_executor::run(plan, inputs, Limits { memory_bytes, thresholds })
}

fn answered(outcome: Outcome) -> Answer {
    let Outcome::Answered(answer) = outcome else { panic!("{outcome:?}") };
    answer
}

/// These dimensions, with runs by so many of the first.
fn layout(dimensions: &[&[usize]], runs: usize) -> Layout {
    Layout { dimensions: dimensions.iter().map(|own| own.to_vec()).collect(), runs: dimensions[..runs].concat() }
}

/// Rows in an order that does not depend on how they were found.
fn sorted(mut rows: Rows) -> Rows {
    rows.sort_by_cached_key(|row| format!("{row:?}"));
    rows
}
