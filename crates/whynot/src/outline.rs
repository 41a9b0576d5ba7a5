//! Comparing the plan that was searched with the one that relaxed SQL binds to.
//!
//! They are never the same tree: a conjunct has moved to `WHERE`, an inner join is a left one under a filter, ties are
//! spelled out, and a subquery is decorrelated otherwise. So each is reduced to what none of that changes: its
//! comparisons and computations, each with its constants and the stored columns that it derives from, its outer joins
//! and its limits. Plans that differ in those may still give the same rows, which only running them can show.

use std::collections::{BTreeSet, HashMap};

use algebra::{JoinKind, Plan, Source};
use exact::{Column, Columns, Expr, Fold, Function, Value};

/// Columns of tables, each by its position.
type Stored = BTreeSet<(Source, usize)>;

/// What a plan computes, without the order of its operators.
#[derive(Debug, Default, PartialEq)]
pub struct Outline {
    /// Each call's function and constants, and what it reads.
    calls: BTreeSet<(String, Stored)>,
    /// Each offset with its count.
    limits: BTreeSet<String>,
    /// The tables that each outer join may pad.
    padded: BTreeSet<BTreeSet<Source>>,
    /// What each column of the result derives from.
    outputs: Vec<Stored>,
}

impl Outline {
    /// Of a plan without parameters, whose constants are folded.
    pub fn of(plan: Plan) -> Outline {
        let (plan, mut outline) = (algebra::prune(plan), Outline::default());
        let mut origins = Origins::default();
        outline.add(&plan, false, &mut origins);
        outline.outputs = plan.columns().into_iter().map(|column| origins.of(&column.into())).collect();
        outline
    }

    /// `is_matched` tells that the operator above lets only those rows of a join through that have found a partner.
    fn add(&mut self, plan: &Plan, is_matched: bool, origins: &mut Origins) {
        let tests_presence = match plan {
            Plan::Filter { input, conditions } => conditions.iter().any(|it| is_presence_in(it, input)),
            Plan::Keep { .. } => is_matched,
            _ => false,
        };
        plan.inputs().into_iter().for_each(|input| self.add(input, tests_presence, origins));
        origins.define(plan);
        match plan {
            Plan::Limit { offset, count, .. } => {
                self.limits.insert(format!("{:?} {:?}", offset.literal(), count.literal()));
            }
            Plan::Join { kind: JoinKind::Left | JoinKind::Full, right, .. } if !is_matched && !is_grouped(right) => {
                self.padded.insert(right.sources());
            }
            _ => {}
        }
        for expr in plan.exprs() {
            expr.walk(&mut |part| self.add_call(part, origins));
        }
    }

    fn add_call(&mut self, call: &Expr, origins: &Origins) {
        let Expr::Call { function, args, .. } = call else { return };
        let mut add = |function: &Function, constants: Vec<Value>| {
            self.calls.insert((format!("{function:?} {constants:?}"), origins.of(call)));
        };
        let constants: Vec<_> = args.iter().filter_map(Expr::literal).map(Value::canonical).collect();
        match function {
            // A parameter in a list is compared by itself.
            Function::In(members) => {
                Vec::from(members.clone()).iter().for_each(|member| add(&Function::Equal, vec![member.canonical()]));
            }
            // A subquery under `IN` compares counts to tell NULL from false, which it need not without its switch.
            Function::Greater
                if call.columns().is_subset(&origins.counts) && constants.iter().all(|it| *it == Value::Int(0)) => {}
            _ if is_scaffolding(function) => {}
            _ => add(function, constants),
        }
    }
}

/// Where the columns of a plan come from.
#[derive(Default)]
struct Origins {
    /// What each derives from.
    stored: HashMap<Column, Stored>,
    /// Those that count rows or values.
    counts: Columns,
}

impl Origins {
    fn define(&mut self, plan: &Plan) {
        let defined: Vec<(Column, Stored)> = match plan {
            Plan::Scan { source, columns } => {
                columns.iter().map(|(position, column)| (*column, [(source.clone(), *position)].into())).collect()
            }
            Plan::Extend { column, value, .. } => vec![(*column, self.of(value))],
            Plan::Aggregate { aggregates, .. } => {
                self.counts
                    .extend(aggregates.iter().filter(|(_, it)| it.fold == Fold::Count).map(|(column, _)| column));
                aggregates.iter().map(|(column, fold)| (*column, self.of(&fold.argument))).collect()
            }
            Plan::Window { window, .. } => {
                window.calls.iter().map(|(column, call)| (*column, self.of_all(&call.arguments))).collect()
            }
            Plan::Union { inputs, columns } => {
                let branches: Vec<_> = inputs.iter().map(Plan::columns).collect();
                let at = |place: usize| branches.iter().flat_map(|own| self.of(&own[place].into())).collect();
                columns.iter().enumerate().map(|(place, column)| (*column, at(place))).collect()
            }
            _ => vec![],
        };
        self.stored.extend(defined);
    }

    fn of(&self, value: &Expr) -> Stored {
        match value {
            Expr::Column(column) => self.stored.get(column).cloned().unwrap_or_default(),
            // Its conditions may be guards, which stand wherever a value might fail.
            Expr::Call { function: Function::Case, args, .. } => {
                self.of_all(args.iter().skip(1).step_by(2).chain(args.last()))
            }
            _ => self.of_all(value.args()),
        }
    }

    fn of_all<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Stored {
        values.into_iter().flat_map(|value| self.of(value)).collect()
    }
}

/// Whether the binder makes calls of it for switches, guards, orders and subqueries.
fn is_scaffolding(function: &Function) -> bool {
    use Function::{And, Canonical, Case, Cast, Coalesce, IsNull, Not, Or, Same, Spelled, SplitPart};
    matches!(function, And | Or | Not | IsNull | Same | Case | Coalesce | Cast | Canonical | Spelled | SplitPart)
}

/// Whether it is `IS NOT NULL` of a column on the right of this join.
fn is_presence_in(condition: &Expr, join: &Plan) -> bool {
    match (condition, join) {
        (_, Plan::Keep { input, .. }) => is_presence_in(condition, input),
        (Expr::Call { function: Function::Not, args, .. }, Plan::Join { right, .. }) => {
            matches!(&args[0], Expr::Call { function: Function::IsNull, args, .. }
                if matches!(args[0], Expr::Column(column) if right.columns().contains(&column)))
        }
        _ => false,
    }
}

/// Whether it may stand for a scalar subquery.
fn is_grouped(plan: &Plan) -> bool {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } => is_grouped(input),
        _ => matches!(plan, Plan::Aggregate { .. }),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use exact::Type;
    use language::{Binder, Command, Field, Statement, Table};

    use super::*;

    fn outline(sql: &str) -> Outline {
        let table = |name: &str| {
            let fields = ["id", "region"].map(|name| Field::new(name, Type::Int4));
            (name.to_owned(), Table::of_fields(name, &fields))
        };
        let tables = BTreeMap::from([table("a"), table("b")]);
        let Command::Select { select, .. } = Statement::parse(sql).unwrap().command else { panic!("it is no query") };
        Outline::of(Binder::new(&tables, &[]).query(&select).unwrap().plan)
    }

    #[test]
    fn only_the_places_of_conjuncts_and_the_order_of_ties_may_differ() {
        let searched = outline("SELECT a.id FROM a JOIN b ON a.id = b.id AND b.region > 5 ORDER BY 1 LIMIT 2");
        let alike = "SELECT a.id FROM a, b WHERE b.region > 5 AND a.id = b.id ORDER BY 1, a.region LIMIT 2";
        assert_eq!(searched, outline(alike));
        for other in [
            "SELECT a.id FROM a JOIN b ON a.id = b.id AND a.region > 5 ORDER BY 1 LIMIT 2",
            "SELECT a.id FROM a JOIN b ON a.id = b.id AND b.region > 6 ORDER BY 1 LIMIT 2",
            "SELECT a.id FROM a JOIN b ON a.id = b.id ORDER BY 1 LIMIT 2",
            "SELECT a.id FROM a JOIN b ON a.id = b.id AND b.region > 5 ORDER BY 1",
            "SELECT a.id FROM a LEFT JOIN b ON a.id = b.id AND b.region > 5 ORDER BY 1 LIMIT 2",
            "SELECT b.id FROM a JOIN b ON a.id = b.id AND b.region > 5 ORDER BY 1 LIMIT 2",
        ] {
            assert_ne!(searched, outline(other), "{other}");
        }
    }
}
