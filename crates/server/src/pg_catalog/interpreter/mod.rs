//! Runs a query on the catalog, a row at a time.
//!
//! Clients' queries on the catalog are the most intricate SQL that we see: arrays, object ids that show as names, subqueries
//! in every place, functions that return sets. They read a few thousand rows, and most ask about indexes, triggers and other
//! things that do not exist here. So they need breadth and no speed, which is the opposite of what the engine is for.
//!
//! A query is compiled to closures, with its names resolved and its types known, so that it can be described without being
//! run. Operators and ordinary functions are [`exact`]'s. **What cannot be compiled fails only if it is reached**: a call of
//! `pg_get_triggerdef` is no obstacle where there are no triggers.
//!
//! | Module | Compiles |
//! |---|---|
//! | `query` | `WITH`, `UNION`, `ORDER BY`, `LIMIT`, and the catalog's own relations |
//! | `select` | a `SELECT`'s list, with its aggregates and its functions that return sets |
//! | `from` | joins and `WHERE`, as nested loops with a hash index for each equality |
//! | `expr`, `call` | operators, and functions |
//! | `coerce` | casts |

mod call;
mod coerce;
mod expr;
mod from;
mod query;
mod select;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use exact::{Code, Error, Result, Value};
use language::Argument;

use self::select::Derived;
use super::given::Given;
use super::types::PgType;
use crate::limits;

const DEPTH_MAX: usize = 400;
/// Of one intermediate result. Memory is counted anyway, but this tells the client why.
const ROWS_MAX: usize = 2_000_000;

pub type Row = Vec<Value>;
type Rows = Rc<Vec<Row>>;
type OfRow<T> = Rc<dyn Fn(&Frame) -> Result<T>>;
/// Takes the row of the query around it, if there is one.
type OfOuterRow = Rc<dyn Fn(Option<&Frame>) -> Result<Rows>>;

/// Compiles one query.
pub struct Compiler {
    given: Rc<Given>,
    arguments: Vec<Argument>,
    /// The type that each argument's first use gave it.
    pub inferred: RefCell<Vec<Option<PgType>>>,
    /// The queries that `WITH` has named, the innermost last, each with the [depth](depth_of) at which it was.
    named: RefCell<Vec<(String, Relation, usize)>>,
    /// The catalog's relations that have been compiled so far.
    known: RefCell<HashMap<String, Relation>>,
    /// How often one of them was read whose rows vary, as those of a recursive query do.
    varying_reads: Cell<usize>,
    depth: Cell<usize>,
}

/// A compiled expression.
#[derive(Clone)]
struct Scalar {
    ty: PgType,
    evaluate: OfRow<Value>,
    is_constant: bool,
    /// Which argument it is, if it is one that has no type yet.
    argument: Option<usize>,
}

/// A compiled query.
#[derive(Clone)]
pub struct Relation {
    pub columns: Vec<Column>,
    rows: OfOuterRow,
    /// Whether its rows are the same each time.
    is_fixed: bool,
}

/// One of a relation's.
#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub ty: PgType,
    table: String,
    /// Whether `USING` has made it one with an earlier column, so that it has to be named with its table.
    is_merged: bool,
}

/// The columns that an expression may name.
#[derive(Default)]
struct Scope<'a> {
    columns: Vec<Column>,
    /// Those before this place belong to earlier items of `FROM`, which the condition of a join does not see.
    first_visible: Cell<usize>,
    outer: Option<&'a Scope<'a>>,
    /// The places of the columns that have been named. `None` for each of an outer scope's.
    reads: RefCell<Vec<Option<usize>>>,
    /// The values that are computed from several rows, or make several. They follow the columns.
    derived: RefCell<Vec<Derived>>,
}

/// The values of a [`Scope`]'s columns.
#[derive(Clone, Copy)]
struct Frame<'a> {
    row: &'a [Value],
    outer: Option<&'a Frame<'a>>,
}

const NO_ROW: Frame = Frame { row: &[], outer: None };

impl Compiler {
    /// For a query whose placeholders have these arguments.
    pub fn new(given: Rc<Given>, arguments: Vec<Argument>) -> Compiler {
        Compiler {
            given,
            inferred: RefCell::new(vec![None; arguments.len()]),
            arguments,
            named: RefCell::default(),
            known: RefCell::default(),
            varying_reads: Cell::new(0),
            depth: Cell::new(0),
        }
    }

    fn nested<T>(&self, compile: impl FnOnce() -> Result<T>) -> Result<T> {
        governor::checkpoint();
        if self.depth.get() == DEPTH_MAX {
            return Err(limits::exceeded("the query is nested too deeply"));
        }
        self.depth.update(|depth| depth + 1);
        let compiled = compile();
        self.depth.update(|depth| depth - 1);
        compiled
    }
}

impl Scalar {
    fn new(ty: PgType, evaluate: impl Fn(&Frame) -> Result<Value> + 'static) -> Scalar {
        Scalar { ty, evaluate: Rc::new(evaluate), is_constant: false, argument: None }
    }

    fn constant(ty: PgType, value: Value) -> Scalar {
        Scalar { is_constant: true, ..Scalar::new(ty, move |_| Ok(value.clone())) }
    }

    /// The column at this place of the innermost row.
    fn column(ty: PgType, place: usize) -> Scalar {
        Scalar::new(ty, move |frame| Ok(frame.row[place].clone()))
    }

    /// A function of some values. If they are constant, it is computed once.
    fn computed(ty: PgType, inputs: Vec<Scalar>, compute: impl Fn(&[Value]) -> Result<Value> + 'static) -> Scalar {
        let is_constant = inputs.iter().all(|input| input.is_constant);
        let known = OnceCell::new();
        let evaluate = move |frame: &Frame| {
            let fresh = || compute(&evaluate_all(&inputs, frame)?);
            if is_constant { known.get_or_init(fresh).clone() } else { fresh() }
        };
        Scalar { is_constant, ..Scalar::new(ty, evaluate) }
    }

    /// The same, but NULL if any of them is.
    fn strict(ty: PgType, inputs: Vec<Scalar>, compute: impl Fn(&[Value]) -> Result<Value> + 'static) -> Scalar {
        Scalar::computed(ty, inputs, move |values| match values.iter().any(Value::is_null) {
            true => Ok(Value::Null),
            false => compute(values),
        })
    }

    fn value(&self, frame: &Frame) -> Result<Value> {
        (self.evaluate)(frame)
    }

    fn holds(&self, frame: &Frame) -> Result<bool> {
        Ok(self.value(frame)? == Value::Bool(true))
    }
}

fn evaluate_all(scalars: &[Scalar], frame: &Frame) -> Result<Row> {
    scalars.iter().map(|scalar| scalar.value(frame)).collect()
}

impl Relation {
    fn new(columns: Vec<Column>, rows: impl Fn(Option<&Frame>) -> Result<Vec<Row>> + 'static) -> Relation {
        Relation { columns, rows: Rc::new(move |outer| rows(outer).map(Rc::new)), is_fixed: false }
    }

    /// One whose rows depend on nothing, and so are computed once.
    fn fixed(self) -> Relation {
        let known = OnceCell::new();
        let rows = move |outer: Option<&Frame>| known.get_or_init(|| (self.rows)(outer)).clone();
        Relation { columns: self.columns, rows: Rc::new(rows), is_fixed: true }
    }

    /// With these values for each of its rows.
    fn projected(self, values: Vec<(String, Scalar)>) -> Relation {
        let columns = values.iter().map(|(name, value)| Column::new(name, value.ty)).collect();
        let values: Vec<_> = values.into_iter().map(|(_, value)| value).collect();
        Relation::new(columns, move |outer| {
            (self.rows)(outer)?.iter().map(|row| evaluate_all(&values, &Frame { row, outer })).collect()
        })
    }

    /// The rows of a whole query.
    pub fn run(&self) -> Result<Vec<Row>> {
        (self.rows)(None).map(Rc::unwrap_or_clone)
    }
}

/// How many scopes there are, from this one outwards.
fn depth_of(scope: Option<&Scope>) -> usize {
    std::iter::successors(scope, |scope| scope.outer).count()
}

fn push_row(rows: &mut Vec<Row>, row: Row) -> Result<()> {
    governor::checkpoint();
    if rows.len() == ROWS_MAX {
        return Err(limits::exceeded(format!("a query on pg_catalog can make {ROWS_MAX} rows")));
    }
    rows.push(row);
    Ok(())
}

impl Column {
    fn new(name: &str, ty: PgType) -> Column {
        Column { name: name.to_owned(), ty, table: String::new(), is_merged: false }
    }
}

impl<'a> Scope<'a> {
    fn new(columns: Vec<Column>, outer: Option<&'a Scope<'a>>) -> Scope<'a> {
        Scope { columns, outer, ..Scope::default() }
    }

    /// The column of this name in the nearest scope that has one.
    fn find(&self, table: Option<&str>, name: &str) -> Result<Option<Scalar>> {
        let visible = self.columns.iter().enumerate().skip(self.first_visible.get());
        let mut found =
            visible.filter(|(_, it)| it.name == name && table.map_or(!it.is_merged, |table| it.table == table));
        if let Some((place, column)) = found.next() {
            if found.next().is_some() {
                return Err(Error::new(Code::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")));
            }
            self.reads.borrow_mut().push(Some(place));
            return Ok(Some(Scalar::column(column.ty, place)));
        }
        let Some(outer) = self.outer.map(|outer| outer.find(table, name)).transpose()?.flatten() else {
            return Ok(None);
        };
        self.reads.borrow_mut().push(None);
        Ok(Some(Scalar::new(outer.ty, move |frame| outer.value(frame.outer.expect("each scope has its frame")))))
    }

    /// What is compiled, and the columns that it names.
    fn watching<T>(&self, compile: impl FnOnce() -> Result<T>) -> Result<(T, Vec<Option<usize>>)> {
        let before = self.reads.borrow().len();
        let compiled = compile()?;
        Ok((compiled, self.reads.borrow()[before..].to_vec()))
    }
}
