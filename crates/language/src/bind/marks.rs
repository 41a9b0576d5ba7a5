//! Binding a capture's query with a mark on each filter and join, for `trace()`.
//!
//! A join is one operator here, with all of its `ON`. A subquery in an expression or under `LATERAL` gets no marks,
//! since decorrelation leaves it no rows of its own to count.

use algebra::Plan;
use exact::{Expr, Function, Result};
use sqlparser::ast;

use super::Binder;
use super::naming::position;
use super::relax::{Conjunct, KeyEqualities, OperatorLabel, as_shown, key_equalities, looked_up, named, subject};
use super::scope::Scope;
use crate::build::decorrelate::depends;
use crate::build::mark::mark;
use crate::{Operator, OperatorKind, Parameter, Select, parse};

/// A query with its marks.
pub struct Traceable {
    pub plan: Plan,
    pub marks: Vec<Mark>,
    /// The number of the first mark's parameter.
    first: usize,
}

/// What is known of a marked operator.
pub struct Mark {
    pub operator: Operator,
    /// What tells its rows apart, as written.
    pub keys: Vec<String>,
    /// Whether it joins what reads its left side.
    pub is_lateral: bool,
}

/// The marks of a query that is being bound.
pub(super) struct Marking {
    first: usize,
    found: Vec<(Mark, OperatorLabel)>,
}

impl Traceable {
    /// If the condition is a mark: its number, its keys, and the conjunct that it stands for, which for a join is `true`.
    /// A number that is none of `marks` ties a subquery's join to the subquery's copies of the outer rows.
    pub fn mark_in<'e>(&self, condition: &'e Expr) -> Option<(usize, Vec<&'e Expr>, &'e Expr)> {
        let Expr::Call { function: Function::Case, args, .. } = condition else { return None };
        let [keys @ .., Expr::Parameter(..), Expr::Parameter(number, _), conjunct] = &args[..] else { return None };
        let keys = keys.iter().skip(1).step_by(2).map(|test| test.args().first().unwrap_or(test));
        Some((number.checked_sub(self.first)?, keys.collect(), conjunct))
    }
}

impl Marking {
    fn mark(&mut self, place: Place, keys: Vec<(String, Expr)>, conjunct: Expr) -> Expr {
        let number = self.first + self.found.len();
        let (names, keys): (Vec<_>, Vec<_>) = keys.into_iter().unzip();
        let Place { kind, position, label, is_lateral } = place;
        let operator =
            Operator { name: String::new(), kind, subject: None, position: position.unwrap_or(0), keys: vec![] };
        self.found.push((Mark { operator, keys: names, is_lateral }, label));
        mark(number, keys, conjunct)
    }

    pub(super) fn start_again(&mut self) {
        self.found.clear();
    }
}

struct Place {
    kind: OperatorKind,
    position: Option<u32>,
    label: OperatorLabel,
    is_lateral: bool,
}

/// A join that is to be marked.
pub(super) struct MarkedJoin<'a, 'q> {
    /// The side whose rows are counted, and the other.
    pub sides: [&'a Plan; 2],
    pub position: Option<u32>,
    /// Those of `USING`, or all conjuncts of `ON`.
    pub conditions: KeyEqualities<'q>,
    pub scope: &'a Scope,
}

impl Binder<'_> {
    /// The query of a capture that has these parameters.
    pub fn traceable(mut self, text: &str, parameters: &[Parameter]) -> Result<Traceable> {
        self.typing.parameters = Some(parameters.to_vec());
        self.marking = Some(Marking { first: parameters.len(), found: vec![] });
        self.builder.marks_outer_rows = true;
        let plan = self.query(&Select::of(parse::query(text)?))?.plan;
        let Marking { first, found } = self.marking.expect("it was set above");
        let (marks, labels): (Vec<Mark>, Vec<_>) = found.into_iter().unzip();
        let operators = named(text, marks.iter().map(|mark| mark.operator.clone()).zip(labels).collect())?;
        let marks = marks.into_iter().zip(operators).map(|(mark, operator)| Mark { operator, ..mark }).collect();
        Ok(Traceable { plan, marks, first })
    }

    pub(super) fn without_marks<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let marking = self.marking.take();
        self.builder.marks_outer_rows = false;
        let bound = bind(self);
        self.builder.marks_outer_rows = marking.is_some();
        self.marking = marking;
        bound
    }

    /// The conjuncts of a `WHERE` or a `HAVING`, each with its switch or its mark if the query is to have those.
    pub(super) fn filters(&mut self, conjuncts: Vec<Conjunct>, kind: OperatorKind) -> Vec<Expr> {
        let Some(marking) = &mut self.marking else { return self.switches.droppable(conjuncts, kind) };
        let scope = &self.scopes.current().scope;
        let marked = conjuncts.into_iter().map(|Conjunct { written, bound }| {
            let compared = compared(written, &bound).filter(|_| !self.subqueries.has_subquery(&bound));
            let keys = match kind {
                // The groups may not have a column by itself.
                OperatorKind::Having => Vec::from_iter(compared.filter(|_| columns_in(&bound, scope).is_empty())),
                _ => compared.map_or_else(|| columns_in(&bound, scope), |compared| vec![compared]),
            };
            let label = OperatorLabel::Conjuncts(vec![written.clone()]);
            marking.mark(Place { kind, position: position(written), label, is_lateral: false }, keys, bound)
        });
        marked.collect()
    }

    /// The join's conditions, and then its mark.
    pub(super) fn marked_conditions(&mut self, join: MarkedJoin) -> Vec<Expr> {
        let MarkedJoin { sides: [ours, theirs], position, conditions, scope } = join;
        let own_columns = ours.columns();
        let is_ours = |value: &Expr| value.columns().iter().all(|column| own_columns.contains(column));
        let our_side = |equality: &Expr| equality.args().iter().find(|side| is_ours(side)).cloned();
        let (label, mut keys, mut on): (_, Vec<_>, Vec<_>) = match conditions {
            KeyEqualities::Using(names, on) => {
                let keys = names.iter().zip(&on).filter_map(|(name, key)| Some((name.clone(), our_side(key)?)));
                (OperatorLabel::Words(parse::using(&names)), keys.collect(), on)
            }
            KeyEqualities::Written(mut conjuncts) => {
                let (written, on) = conjuncts.iter().map(|each| (each.written.clone(), each.bound.clone())).unzip();
                let keys = key_equalities(&mut conjuncts, ours, theirs, &[], &self.subqueries).into_iter();
                let keys = keys.filter_map(|key| Some((as_shown(looked_up(&key, theirs)?), our_side(&key.bound)?)));
                (OperatorLabel::Conjuncts(written), keys.collect(), on)
            }
        };
        if keys.is_empty() {
            keys = columns_in(&Expr::all(on.clone()), scope);
            keys.retain(|(_, column)| is_ours(column));
        }
        let label = if on.is_empty() { OperatorLabel::Words("CROSS JOIN".into()) } else { label };
        let place = Place { kind: OperatorKind::Join, position, label, is_lateral: depends(theirs, &own_columns) };
        on.extend(self.marking.as_mut().map(|marking| marking.mark(place, keys, true.into())));
        on
    }
}

/// The columns of this scope that an expression reads, with their names.
fn columns_in(expr: &Expr, scope: &Scope) -> Vec<(String, Expr)> {
    expr.columns().into_iter().filter_map(|column| Some((scope.name_of(column)?, column.into()))).collect()
}

/// What a conjunct compares with a constant.
fn compared(written: &ast::Expr, bound: &Expr) -> Option<(String, Expr)> {
    let Expr::Call { function, args, .. } = bound else { return None };
    let mut varying = args.iter().filter(|side| function.is_comparison() && !side.columns().is_empty());
    let (Some(value), None) = (varying.next(), varying.next()) else { return None };
    Some((as_shown(subject(written, bound)?), value.clone()))
}
