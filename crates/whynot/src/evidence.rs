//! What each operator held back.
//!
//! Where a relaxed condition lets a row pass that it would have stopped, the row gets *clues*: a count of one, the value
//! that was compared, and a key to find it by. They travel up to the result as further columns, and an aggregate on
//! the way adds up the counts and keeps the ends of the values. So each row of a relaxed query tells which source rows
//! it owes to each operator. Clues decide nothing, and they are left out wherever they could raise an error or have no
//! way up, as from inside `EXISTS`.

use algebra::{Fresh, JoinKind, Plan, Source, Sources, join_keys};
use exact::{Aggregate, Column, Expr, Fold, Function, Type, Value};
use language::{Action, Declaration, Operator, OperatorKind};
use serde::{Deserialize, Serialize};

use crate::{Purpose, Relaxations};

/// A column serves as a table's key if it has this share of the distinct values of the one with the most.
const KEY_SHARE: f64 = 0.8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clue {
    pub operator: usize,
    pub about: About,
    /// How the values of several rows combine.
    pub fold: Fold,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum About {
    Count,
    /// A column that tells a table's rows apart.
    Key {
        table: String,
        column: String,
    },
    /// The operator's subject, and the bounds that the operator sets for it, which read no columns.
    Subject {
        low: Option<Expr>,
        high: Option<Expr>,
    },
}

/// Clues, each with its column in a plan.
type Carried = Vec<(Clue, Column)>;

pub(crate) struct Gathering<'a> {
    operators: &'a [Operator],
    declaration: &'a Declaration,
    tables: &'a Sources,
    purpose: Purpose,
    fresh: Fresh,
}

impl<'a> Gathering<'a> {
    pub fn new(
        plan: &Plan,
        operators: &'a [Operator],
        declaration: &'a Declaration,
        tables: &'a Sources,
        purpose: Purpose,
    ) -> Self {
        Gathering { operators, declaration, tables, purpose, fresh: Fresh::after([plan]) }
    }

    /// The plan with a column for each clue after its own.
    pub fn finish(mut self, mut plan: Plan) -> (Plan, Vec<Clue>) {
        let mut columns = plan.columns();
        let (clues, added): (Vec<_>, Vec<_>) = self.gather(&mut plan).into_iter().unzip();
        columns.extend(added);
        (plan.keep(columns), clues)
    }

    fn gather(&mut self, plan: &mut Plan) -> Carried {
        match plan {
            Plan::Filter { input, conditions } => {
                let (mut carried, mut rows) = (self.gather(input), input.take());
                for condition in conditions.drain(..) {
                    rows = self.filter(rows, condition, &mut carried);
                }
                *plan = rows;
                carried
            }
            Plan::Keep { input, columns } => {
                let carried = self.gather(input);
                columns.extend(carried.iter().map(|(_, column)| column));
                carried
            }
            Plan::Aggregate { input, aggregates, .. } => {
                let mut carried = self.gather(input);
                for (Clue { fold, ty, .. }, column) in &mut carried {
                    let argument = std::mem::replace(column, self.fresh.column(*ty)).into();
                    aggregates.push((*column, Aggregate { fold: *fold, argument, distinct: false, ty: *ty }));
                }
                carried
            }
            Plan::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_), left, .. } => self.gather(left),
            Plan::Recursion { .. } => Carried::new(),
            Plan::Union { inputs, columns } => self.gather_branches(inputs, columns),
            _ => {
                let mut carried = Carried::new();
                for input in plan.inputs_mut() {
                    // Two uses of a WITH query share its operators, and the first speaks for both.
                    let mut own = self.gather(input);
                    own.retain(|(clue, _)| !carried.iter().any(|(known, _)| known.operator == clue.operator));
                    carried.extend(own);
                }
                carried
            }
        }
    }

    fn gather_branches(&mut self, inputs: &mut [Plan], columns: &mut Vec<Column>) -> Carried {
        let branches: Vec<_> = inputs.iter_mut().map(|input| (input.columns(), self.gather(input))).collect();
        let mut carried = Carried::new();
        for (clue, _) in branches.iter().flat_map(|(_, own)| own) {
            if !carried.iter().any(|(known, _)| known == clue) {
                carried.push((clue.clone(), self.fresh.column(clue.ty)));
            }
        }
        for (input, (mut kept, own)) in inputs.iter_mut().zip(branches) {
            for (clue, _) in &carried {
                let found = own.iter().find(|(known, _)| known == clue).map(|(_, column)| *column);
                kept.push(found.unwrap_or_else(|| self.compute(input, Expr::null(clue.ty))));
            }
            *input = input.take().keep(kept);
        }
        columns.extend(carried.iter().map(|(_, column)| column));
        carried
    }

    fn compute(&mut self, plan: &mut Plan, value: Expr) -> Column {
        let column = self.fresh.column(value.ty());
        *plan = plan.take().extend(column, value);
        column
    }

    /// The operator whose switch leads a condition, and the rest of it.
    fn operator_in(&self, condition: &Expr) -> Option<(usize, Expr)> {
        let Expr::Call { function: Function::Or, args, .. } = condition else { return None };
        let Expr::Parameter(index, _) = args[0] else { return None };
        let rest = Expr::any(args[1..].iter().cloned());
        let first_switch = self.declaration.parameters.len();
        let has_switch = rest.contains(&|part| matches!(part, Expr::Parameter(other, _) if *other >= first_switch));
        Some((index.checked_sub(first_switch).filter(|_| !has_switch)?, rest))
    }

    fn filter(&mut self, mut rows: Plan, condition: Expr, carried: &mut Carried) -> Plan {
        let found = self.operator_in(&condition).filter(|(_, test)| is_harmless(test, &rows));
        let Some((operator, test)) =
            found.filter(|(operator, _)| !carried.iter().any(|(clue, _)| clue.operator == *operator))
        else {
            return rows.filter(vec![condition]);
        };
        let compared = match self.operators[operator].kind {
            OperatorKind::Join => looked_up(&rows),
            _ => compared(&test),
        };
        let key = self.key_of(compared.as_ref().map_or(&test, |(value, _)| value), &rows);
        let subject = compared.filter(|(value, _)| self.operators[operator].subject.is_some() && is_showable(value));

        let is_free = |value: &Expr| self.operators[operator].kind == OperatorKind::Having || self.varies(value, &rows);
        let (key, subject) = match self.purpose {
            Purpose::Baseline => (key, subject),
            Purpose::Scenarios => (None, subject.filter(|(value, _)| is_free(value))),
        };

        let switch = condition.args()[0].clone();
        let passes = Expr::from(self.compute(&mut rows, call(Function::Same, vec![test, true.into()], Type::Bool)));
        rows = rows.filter(vec![Expr::any([switch.clone(), passes.clone()])]);
        let fails = call(Function::Not, vec![passes], Type::Bool);
        let count = (Expr::Literal(Value::Int(1), Type::Int8), About::Count);
        for (value, about) in std::iter::once(count).chain(key).chain(subject) {
            // The switch adds nothing to the meaning. With it, operators on one table share their terms' coefficients.
            // Without it, the capture folds only the values of held rows, which are few as a rule.
            let is_shared = about == About::Count || self.purpose == Purpose::Scenarios;
            let held = if is_shared { Expr::all([switch.clone(), fails.clone()]) } else { fails.clone() };
            let ty = value.ty();
            let column = self.compute(&mut rows, call(Function::Case, vec![held, value, Expr::null(ty)], ty));
            for fold in if about == About::Count { &[Fold::Sum][..] } else { &[Fold::Min, Fold::Max] } {
                let own = if *fold == Fold::Max { self.compute(&mut rows, column.into()) } else { column };
                carried.push((Clue { operator, about: about.clone(), fold: *fold, ty }, own));
            }
        }
        rows
    }

    /// Whether it is a column that scenarios can set, which terms hold anyway as part of a variable.
    fn varies(&self, value: &Expr, rows: &Plan) -> bool {
        rows.contains(&|node| {
            let Plan::Scan { source: Source::Named(table), columns } = node else { return false };
            let Some((position, _)) = columns.iter().find(|(_, column)| *value == Expr::Column(*column)) else {
                return false;
            };
            let mut classes = self.declaration.classes.iter().filter(|class| class.table == *table);
            classes
                .any(|class| matches!(&class.action, Action::Update(set) if set.iter().any(|(at, _)| at == position)))
        })
    }

    /// The key of the table that an expression reads first, if the rows still have it.
    fn key_of(&self, expr: &Expr, rows: &Plan) -> Option<(Expr, About)> {
        let (read, mut scan) = (expr.columns(), None);
        rows.walk(&mut |node| match node {
            Plan::Scan { source: source @ Source::Named(table), columns }
                if columns.iter().any(|(_, c)| read.contains(c)) =>
            {
                scan.get_or_insert((source, table, columns));
            }
            _ => {}
        });
        let (source, table, columns) = scan?;
        let distinct = |at: usize| {
            self.tables.get(source).and_then(|statistics| statistics.columns.get(at)).map_or(0, |c| c.distinct)
        };
        let most = columns.iter().map(|(at, _)| distinct(*at)).max()?;
        let (at, key) = columns.iter().find(|(at, _)| distinct(*at) as f64 >= KEY_SHARE * most as f64)?;
        let column = self.declaration.tables[table].columns[*at].name.clone();
        let usable = rows.columns().contains(key) && is_showable(&(*key).into());
        usable.then(|| ((*key).into(), About::Key { table: table.clone(), column }))
    }
}

fn call(function: Function, args: Vec<Expr>, ty: Type) -> Expr {
    Expr::Call { function, args, ty }
}

/// Whether evaluating the test on the rows can raise no error that they would not raise without it.
fn is_harmless(test: &Expr, rows: &Plan) -> bool {
    let risks = |columns: Vec<Column>| {
        let mut risks = 0;
        let needed = algebra::prune(rows.clone().keep(columns));
        needed.walk(&mut |node| risks += node.exprs().into_iter().filter(|expr| expr.can_fail()).count());
        risks
    };
    !test.can_fail() && risks(test.columns().into_iter().collect()) == risks(Vec::new())
}

fn is_showable(value: &Expr) -> bool {
    !value.can_fail() && value.ty() != Type::Bool && !value.ty().is_float()
}

/// The first key that the join at the top of a plan looks up.
fn looked_up(plan: &Plan) -> Option<(Expr, About)> {
    let Plan::Join { left, on, .. } = plan else { return None };
    let (keys, _) = join_keys(on, &left.columns());
    Some((keys.into_iter().next()?.left, About::Subject { low: None, high: None }))
}

/// What a condition compares with constants.
fn compared(test: &Expr) -> Option<(Expr, About)> {
    let Expr::Call { function, args, .. } = test else { return None };
    let constant = |expr: &Expr| expr.columns().is_empty();
    let unbounded = About::Subject { low: None, high: None };
    match (function, &args[..]) {
        (Function::Not, [inner]) => Some((compared(inner)?.0, unbounded)),
        // What it holds back is the constant itself.
        (Function::NotEqual, _) => None,
        (Function::In(_), [value]) => Some((value.clone(), unbounded)),
        (Function::Like | Function::ILike, [value, pattern, ..]) if constant(pattern) => {
            Some((value.clone(), unbounded))
        }
        (Function::And, [from, to]) => match (compared(from)?, compared(to)?) {
            ((value, About::Subject { low, .. }), (same, About::Subject { high, .. })) if value == same => {
                Some((value, About::Subject { low, high }))
            }
            _ => None,
        },
        (_, [a, b]) if function.is_comparison() && constant(a) != constant(b) => {
            let (value, bound) = if constant(b) { (a, b) } else { (b, a) };
            let (is_low, is_high) = match function {
                Function::Equal => (true, true),
                Function::Greater | Function::GreaterOrEqual => (constant(b), constant(a)),
                Function::Less | Function::LessOrEqual => (constant(a), constant(b)),
                _ => (false, false),
            };
            let (low, high) = (is_low.then(|| bound.clone()), is_high.then(|| bound.clone()));
            Some((value.clone(), About::Subject { low, high }))
        }
        _ => None,
    }
}

/// What the rows of a relaxed query show, once all have been looked at.
#[derive(Debug, Default)]
pub struct Findings {
    rows: u64,
    /// How many of them meet the question.
    pub(crate) matches: u64,
    /// The first row that meets the question, and its number among all.
    pub(crate) first: Option<(Vec<Value>, u64)>,
    /// Each clue, combined over all rows that meet the question.
    pub(crate) clues: Vec<Value>,
}

impl Findings {
    /// Looks at the next row of a plan from [`Relaxations::judged`], whose columns `value` gives.
    pub fn observe(&mut self, relaxations: &Relaxations, value: impl Fn(usize) -> Value) {
        let (width, clues) = (relaxations.width, &relaxations.clues);
        self.rows += 1;
        if value(width + clues.len()) != Value::Bool(true) {
            return;
        }
        self.matches += 1;
        self.first.get_or_insert_with(|| ((0..width).map(&value).collect(), self.rows));
        self.clues.resize(clues.len(), Value::Null);
        for ((so_far, clue), at) in self.clues.iter_mut().zip(clues).zip(width..) {
            *so_far = match (std::mem::replace(so_far, Value::Null), value(at), clue.fold) {
                (Value::Null, only, _) | (only, Value::Null, _) => only,
                (Value::Int(a), Value::Int(b), Fold::Sum) => Value::Int(a.saturating_add(b)),
                (a, b, Fold::Min) => std::cmp::min_by(a, b, Value::compare),
                (a, b, _) => std::cmp::max_by(a, b, Value::compare),
            };
        }
    }

    pub fn has_row(&self) -> bool {
        self.first.is_some()
    }

    /// The row to report, of a query that has one.
    pub fn row_mut(&mut self) -> &mut Vec<Value> {
        &mut self.first.as_mut().expect("the query has a matching row").0
    }
}
