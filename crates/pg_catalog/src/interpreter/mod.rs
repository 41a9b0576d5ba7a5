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
//! | `query`, `order` | `WITH`, `UNION` and the catalog's own relations; `ORDER BY`, `DISTINCT` and `LIMIT` |
//! | `select`, `aggregate` | a `SELECT`'s list and its groups; aggregates and windows |
//! | `from`, `join` | joins and `WHERE`, as nested loops with a hash index for each equality |
//! | `expr`, `subquery`, `coerce` | operators, subqueries and casts |
//! | `call`, `arrays` | functions |

mod aggregate;
mod arrays;
mod call;
mod coerce;
mod expr;
mod from;
mod join;
mod order;
mod query;
mod select;
mod subquery;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;

use exact::{Code, Error, Result, Value};
use language::Argument;
use sqlparser::ast;

use self::select::Derived;
use crate::given::Given;
use crate::limits;
use crate::types::PgType;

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
    /// How many calls have been compiled that do something.
    effects: Cell<usize>,
    /// The name of each scalar subquery's column.
    subquery_names: RefCell<HashMap<*const ast::Query, String>>,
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
    /// A `*` has the columns in this order, in which those of `USING` come first.
    star_place: usize,
    /// Of the catalog's relation that it is read from, if it is.
    table_id: Option<i64>,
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
            effects: Cell::new(0),
            subquery_names: RefCell::default(),
            depth: Cell::new(0),
        }
    }

    fn nested<T>(&self, compile: impl FnOnce() -> Result<T>) -> Result<T> {
        limits::check_depth(self.depth.get())?;
        limits::check_memory()?;
        self.depth.update(|depth| depth + 1);
        let compiled = compile();
        self.depth.update(|depth| depth - 1);
        compiled
    }

    /// Compiles a part of `definitions.sql`, which sees no query that the client has named.
    fn defining<T>(&self, compile: impl FnOnce() -> Result<T>) -> Result<T> {
        let named = self.named.take();
        let compiled = compile();
        self.named.replace(named);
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

    /// One that could not be compiled.
    fn failing(error: Error) -> Scalar {
        Scalar::new(PgType::named("unknown"), move |_| Err(error.clone()))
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
    governor::checkpoint();
    let mut row = Vec::with_capacity(scalars.len());
    for scalar in scalars {
        row.push(scalar.value(frame)?);
    }
    Ok(row)
}

/// The same for all values that are equal, such as `1.0` and `1.00`.
fn key_of<'a>(values: impl IntoIterator<Item = &'a Value>) -> Row {
    governor::checkpoint();
    values.into_iter().map(Value::canonical).collect()
}

/// The places of the columns, as a `*` has them.
fn in_star_order(columns: &[Column]) -> Vec<usize> {
    let mut places: Vec<_> = (0..columns.len()).collect();
    places.sort_by_key(|place| columns[*place].star_place);
    places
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
            let project =
                |row: Row| limits::check_memory().and_then(|()| evaluate_all(&values, &Frame { row: &row, outer }));
            self.own_rows(outer)?.into_iter().map(project).collect()
        })
    }

    /// Its rows, which are copied if it keeps them.
    fn own_rows(&self, outer: Option<&Frame>) -> Result<Vec<Row>> {
        let copy = |row: &Row| limits::check_memory().map(|()| row.clone());
        Rc::try_unwrap((self.rows)(outer)?).or_else(|kept| kept.iter().map(copy).collect())
    }

    /// The rows of a whole query.
    pub fn run(&self) -> Result<Vec<Row>> {
        self.own_rows(None)
    }
}

/// How many scopes there are, from this one outwards.
fn depth_of(scope: Option<&Scope>) -> usize {
    std::iter::successors(scope, |scope| scope.outer).count()
}

pub fn push_row(rows: &mut Vec<Row>, row: Row) -> Result<()> {
    limits::check_memory()?;
    rows.push(row);
    Ok(())
}

impl Column {
    fn new(name: &str, ty: PgType) -> Column {
        Column { name: name.to_owned(), ty, table: String::new(), is_merged: false, star_place: 0, table_id: None }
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
        if name == "tableoid"
            && let Some(id) =
                self.columns.iter().filter(|it| table.is_none_or(|table| it.table == table)).find_map(|it| it.table_id)
        {
            return Ok(Some(Scalar::constant(PgType::named("oid"), Value::Int(id))));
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
