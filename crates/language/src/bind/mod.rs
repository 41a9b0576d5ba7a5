//! From syntax to plans.
//!
//! The binder does what PostgreSQL's analyser does: it resolves names, gives types, and names the result's columns.
//! What it leaves is plain algebra. A comma join is a product under a filter, `DISTINCT` and the set operators are
//! aggregates, and a subquery is a join, so that no part of a finished plan refers to a row outside it.
//!
//! It does not make plans quick: that is [`algebra::optimize`]'s job.

mod aggregate;
mod call;
mod capture;
mod change;
mod decorrelate;
mod domain;
mod expr;
mod from;
mod group;
mod guard;
mod inherit;
mod membership;
pub(crate) mod naming;
mod operand;
mod order;
mod pull_up;
mod qualify;
mod query;
mod relax;
mod scope;
mod select;
mod set;
mod subquery;
mod types;

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Fresh, Plan, Source};
use exact::{Code, Column, Error, Expr, Function, Result, Type, Value};

pub(crate) use self::change::{column_default, free_constant};
use self::order::Consumer;
use self::query::{NamedQuery, Rows};
use self::relax::Relaxing;
use self::scope::{Clause, Frame, Scope};
use self::subquery::Subquery;
pub(crate) use self::types::stored_column;
use crate::limits::{MAX_COPIED_PARTS, too_complex};
use crate::syntax::Form;
use crate::{Condition, Coordinate, Field, Name, Parameter, Query, Select, Table};

/// Where the binder finds tables, captures and views, by the names that [`crate::Statement::relations`] gives.
pub trait Relations {
    fn relation(&self, name: &str) -> Option<&Table>;
}

impl Relations for BTreeMap<String, Table> {
    fn relation(&self, name: &str) -> Option<&Table> {
        self.get(name)
    }
}

/// What a client gives for a placeholder such as `$1`.
#[derive(Clone, Debug, PartialEq)]
pub enum Argument {
    /// Text, or NULL, that takes its type from where it is used, as a quoted literal does.
    Untyped(Option<String>),
    Typed(Value, Type),
    /// Not given yet, though its type may be. What is bound with one is good only for its fields and types.
    Pending(Option<Type>),
}

/// Checks the parts of one statement. After an error it is of no further use.
pub struct Binder<'a> {
    relations: &'a dyn Relations,
    arguments: &'a [Argument],
    /// The inputs of a sweep or a search.
    point: Vec<Coordinate>,
    /// The parameter that stands for the first of them, if they are left open.
    open_from: Option<usize>,
    /// The type that each argument's first use gave it.
    inferred: Vec<Option<Type>>,
    /// Whether some argument is pending, so that nothing can be computed yet.
    describing: bool,
    /// The parameters, while a capture's query is bound.
    parameters: Option<Vec<Parameter>>,
    relaxing: Option<Relaxing>,
    fresh: Fresh,
    /// What names can refer to, outermost first.
    frames: Vec<Frame>,
    /// The `WITH` queries in sight, outermost first.
    named_queries: Vec<NamedQuery>,
    /// The output columns of the subqueries that PostgreSQL would pull up.
    pullable: BTreeSet<Column>,
    /// By the column that stands for each one's value in expressions.
    subqueries: BTreeMap<Column, Subquery>,
    /// The text of each subquery that may be a group key or a use of one, by its stand-in.
    spellings: BTreeMap<Column, String>,
    /// While a subquery is attached: what holds of the outer rows for which its value is read.
    guards: Vec<Expr>,
    /// What each scalar subquery calls its column, by its position.
    scalar_names: BTreeMap<u32, String>,
    /// Each use of a column outside an aggregate, and its position.
    mentions: Vec<(Column, u32)>,
    spent: Spent,
}

/// What counts against [`crate::limits`].
#[derive(Default)]
struct Spent {
    expression_depth: usize,
    relations: usize,
    copied_parts: usize,
}

impl<'a> Binder<'a> {
    pub fn new(relations: &'a dyn Relations, arguments: &'a [Argument]) -> Binder<'a> {
        Binder {
            relations,
            arguments,
            point: Vec::new(),
            open_from: None,
            inferred: vec![None; arguments.len()],
            describing: arguments.iter().any(|argument| matches!(argument, Argument::Pending(_))),
            parameters: None,
            relaxing: None,
            fresh: Fresh::default(),
            frames: Vec::new(),
            named_queries: Vec::new(),
            pullable: BTreeSet::new(),
            spellings: BTreeMap::new(),
            guards: Vec::new(),
            subqueries: BTreeMap::new(),
            scalar_names: BTreeMap::new(),
            mentions: Vec::new(),
            spent: Spent::default(),
        }
    }

    /// From now on, each `$name` stands for its value at this point.
    pub fn move_to(&mut self, point: Vec<Coordinate>) {
        self.point = point;
    }

    /// From now on, the point's inputs are parameters with these numbers, and not values.
    pub fn leave_open(&mut self, first_parameter: usize) {
        self.open_from = Some(first_parameter);
    }

    pub fn query(&mut self, select: &Select) -> Result<Query> {
        self.spent = Spent::default();
        let tree = match &select.0 {
            Form::Bare(name) => return self.whole_relation(name),
            Form::Tree(tree) => tree,
        };
        let consumer = if self.parameters.is_some() { Consumer::Capture } else { Consumer::Client };
        let Rows { mut plan, outputs } = self.rows(tree, consumer)?;
        if !self.describing {
            plan = pull_up::behind_guards(plan.rewrite(&mut simplify_operator)?, &self.pullable)?;
        }
        let fields = outputs.into_iter().map(|output| Field { name: output.name, ty: output.column.ty }).collect();
        Ok(Query { plan, fields })
    }

    fn whole_relation(&mut self, name: &Name) -> Result<Query> {
        let table = self.table(name)?;
        let fields = table.columns.iter().map(|column| Field { name: column.name.clone(), ty: column.ty }).collect();
        let columns = table.columns.iter().map(|column| self.fresh.column(column.ty)).enumerate().collect();
        Ok(Query { plan: Plan::Scan { source: Source::Named(name.text.clone()), columns }, fields })
    }

    /// A predicate over the rows of `relation`, in which a field's column is numbered by its position.
    pub fn condition(&mut self, condition: &Condition, relation: &str, fields: &[Field]) -> Result<Expr> {
        let scope = Scope::of_table(relation, &Table::of_fields(relation, fields));
        let predicate = self.within(scope, Clause::Question, |binder| binder.predicate(&condition.0, "WHERE"))?;
        self.simplified(predicate)
    }

    /// The type of each argument: as given, or else as it has been used so far, or else text.
    pub fn argument_types(&self) -> Vec<Type> {
        let types = self.arguments.iter().zip(&self.inferred).map(|(argument, inferred)| match argument {
            Argument::Typed(_, ty) | Argument::Pending(Some(ty)) => *ty,
            _ => inferred.unwrap_or(Type::Text),
        });
        types.collect()
    }

    fn table(&self, name: &Name) -> Result<&'a Table> {
        self.relations.relation(&name.text).ok_or_else(|| {
            Error::new(Code::UNKNOWN_RELATION, format!("relation \"{}\" does not exist", name.text)).at(name.position)
        })
    }

    fn simplified(&self, expr: Expr) -> Result<Expr> {
        if self.describing { Ok(expr) } else { expr.simplify() }
    }

    /// The value of an expression that reads no columns.
    fn constant(&self, expr: Expr) -> Result<Value> {
        match self.simplified(expr)? {
            Expr::Literal(value, _) => Ok(value),
            _ if self.describing => Ok(Value::Null),
            unfolded => unfolded.evaluate_row(&|_| Value::Null),
        }
    }

    fn copy_expr(&mut self, expr: &Expr) -> Result<Expr> {
        self.count_copied(size(expr)).map(|()| expr.clone())
    }

    /// The same plan with columns of its own.
    fn copy_plan(&mut self, plan: &Plan) -> Result<Plan> {
        let mut parts = 0;
        plan.walk(&mut |node| parts += 1 + node.defines().len() + node.exprs().into_iter().map(size).sum::<usize>());
        self.count_copied(parts)?;
        let copy = plan.renumbered(&mut self.fresh);
        for (original, copied) in defined_in(plan).into_iter().zip(defined_in(&copy)) {
            if self.pullable.contains(&original) {
                self.pullable.insert(copied);
            }
        }
        Ok(copy)
    }

    fn count_copied(&mut self, parts: usize) -> Result<()> {
        self.spent.copied_parts += parts;
        if self.spent.copied_parts > MAX_COPIED_PARTS {
            return Err(too_complex("parts, once the repeated ones are written out", MAX_COPIED_PARTS));
        }
        Ok(())
    }

    /// Adds a column to `plan`.
    fn compute(&mut self, plan: &mut Plan, value: Expr) -> Column {
        let column = self.fresh.column(value.ty());
        *plan = plan.take().extend(column, value);
        column
    }
}

fn defined_in(plan: &Plan) -> Vec<Column> {
    let mut columns = Vec::new();
    plan.walk(&mut |node| columns.extend(node.defines()));
    columns
}

fn size(expr: &Expr) -> usize {
    1 + expr.args().iter().map(size).sum::<usize>()
}

/// A call with a boolean result whose arguments need no casts.
fn test(function: Function, args: Vec<Expr>) -> Expr {
    Expr::Call { function, args, ty: Type::Bool }
}

fn not(condition: Expr) -> Expr {
    test(Function::Not, vec![condition])
}

fn is_null(value: Expr) -> Expr {
    test(Function::IsNull, vec![value])
}

fn bigint(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::Int8)
}

/// The value by which rows group and sort.
fn canonical(value: Expr) -> Expr {
    let ty = value.ty();
    if ty.has_synonyms() { Expr::Call { function: Function::Canonical, args: vec![value], ty } } else { value }
}

/// Replaces columns in an expression.
fn substitute(expr: &mut Expr, with: &BTreeMap<Column, Expr>) {
    expr.replace(&mut |part| if let Expr::Column(column) = part { with.get(column).cloned() } else { None });
}

/// Adds the conjuncts of `condition` to `conjuncts`, but for those that are plainly true.
fn split(condition: Expr, conjuncts: &mut Vec<Expr>) {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.into_iter().for_each(|arg| split(arg, conjuncts)),
        Expr::Literal(Value::Bool(true), _) => {}
        other => conjuncts.push(other),
    }
}

fn simplify_operator(mut plan: Plan) -> Result<Plan> {
    if let Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } = &mut plan {
        // As one conjunction, so that a false conjunct spares those after it.
        split(Expr::all(std::mem::take(conditions)).simplify()?, conditions);
    } else {
        for expr in plan.exprs_mut() {
            *expr = std::mem::replace(expr, false.into()).simplify()?;
        }
    }
    Ok(match plan {
        Plan::Filter { input, conditions } => input.filter(conditions),
        other => other,
    })
}
