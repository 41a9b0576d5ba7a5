//! Which columns of its tables a query compares with each other.
//!
//! A comparison needs no `<`: `id - min(id) OVER ()` is one as soon as anything is decided by it, under whatever name and however far
//! above. So every function of several rows' values that has a part in a decision compares them, but for those that are known not to.

use std::collections::BTreeSet;

use algebra::Plan;
use exact::{Column, Columns, Expr, Function, Type};
use itertools::Itertools;

use super::hidden_keys::hidden_keys;
use super::lineage::{Lineage, TableColumn};
use super::uses::{Uses, computed};

/// The query compares a value that is made of `own` with one that is made of `other`. Each link is there both ways.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Link<'a> {
    pub own: TableColumn<'a>,
    pub other: TableColumn<'a>,
    pub is_equality: bool,
    /// Only a new row picks by it. To set it tells no more than arithmetic on any column does.
    pub is_amount: bool,
    /// It only orders the result, to which rows may still be added.
    pub is_last_order: bool,
}

/// All equalities, all comparisons of two tables, and whatever else decides which rows go together, in a condition, a grouping or an order.
pub(super) fn links<'a>(query: &'a Plan) -> BTreeSet<Link<'a>> {
    let mut operators = vec![];
    query.walk(&mut |operator| operators.push(operator));
    operators.reverse();
    let lineage = &Lineage::new(&operators);
    let uses = &Uses::new(&operators, lineage);
    let reads_one_column = lineage.of(uses.deciding.iter().copied().chain(query.columns())).len() == 1;
    let mut search = Search { lineage, uses, reads_one_column, joined: vec![], links: BTreeSet::new() };
    operators.iter().for_each(|operator| search.take_in(operator));
    for (key, is_amount) in hidden_keys(&operators, lineage, uses) {
        let with_itself = |own| Link { own, other: own, is_equality: false, is_amount, is_last_order: false };
        search.links.extend(lineage.of([key]).into_iter().map(with_itself));
    }
    let last_order = lineage.of(query.order().iter().map(|key| key.column).filter(|key| !lineage.is_figure(*key)));
    let with_itself = |own| Link { own, other: own, is_equality: false, is_amount: false, is_last_order: true };
    search.links.extend(last_order.into_iter().filter(|own| uses.only_orders(own)).map(with_itself));
    search.links
}

struct Search<'q, 'a> {
    lineage: &'q Lineage<'a>,
    uses: &'q Uses<'a>,
    /// The answer then tells values, and not whose they are.
    reads_one_column: bool,
    /// The sets of scans whose rows equalities have made one row.
    joined: Vec<Columns>,
    links: BTreeSet<Link<'a>>,
}

impl<'a> Search<'_, 'a> {
    fn take_in(&mut self, operator: &Plan) {
        if let Plan::Series { .. } = operator {
            operator
                .exprs()
                .into_iter()
                .tuple_combinations()
                .for_each(|(a, b)| self.combined(&Function::Subtract, [a, b]));
        }
        let keys = match operator {
            Plan::Aggregate { keys, .. } => &keys[..],
            Plan::Window { window, .. } => &window.partition,
            Plan::Extend { .. } => &[],
            _ => return operator.exprs().into_iter().for_each(|value| self.look_into(value, true, true)),
        };
        // Grouping by a union's column pairs the rows of its branches, as `INTERSECT` does.
        for key in keys {
            for (a, b) in self.lineage.of([*key]).iter().tuple_combinations().filter(|(a, b)| a.0 != b.0) {
                self.link([*a, *b], true, |_| false);
            }
        }
        for (column, value) in computed(operator) {
            self.look_into(&value, self.uses.deciding.contains(&column), false);
        }
    }

    fn look_into(&mut self, value: &Expr, decides: bool, is_condition: bool) {
        use Function::*;
        let Expr::Call { function, args, ty } = value else { return };
        args.iter().for_each(|arg| self.look_into(arg, decides || *ty == Type::Bool, is_condition));
        match function {
            And | Or | Not | Case | Coalesce | Append | Concat => {}
            // `IS TRUE` compares no more than its operand does.
            Same if matches!(args[1], Expr::Literal(_, Type::Bool)) => {}
            // Not side by side, since `a - b = 0` joins too.
            _ if *ty == Type::Bool => {
                for (one, other) in value.columns().iter().tuple_combinations() {
                    self.tested(function, [*one, *other], is_condition);
                }
            }
            _ if decides || *function == NullIf => {
                args.iter().tuple_combinations().for_each(|(a, b)| self.combined(function, [a, b]))
            }
            _ => {}
        }
    }

    /// Two columns in one test.
    fn tested(&mut self, function: &Function, columns: [Column; 2], is_condition: bool) {
        let Search { lineage, uses, .. } = *self;
        let is_equality = matches!(function, Function::Equal | Function::NotEqual | Function::Same);
        let ([ours, theirs], scans) = (columns.map(|it| lineage.of([it])), columns.map(|it| lineage.scans([it])));
        if is_condition && *function == Function::Equal {
            let mut rows = &scans[0] | &scans[1];
            let earlier = Vec::from_iter(self.joined.extract_if(.., |it| !it.is_disjoint(&rows)));
            rows.extend(earlier.into_iter().flatten());
            self.joined.push(rows);
        }
        let rows = |own: &TableColumn| columns.map(|it| lineage.rows_of(*own, Columns::from_iter([it])));
        // `Same` pairs a subquery's outer rows with themselves.
        let kinds = |rows: &Columns| (rows.is_disjoint(&lineage.summaries), rows.is_subset(&lineage.summaries));
        let is_pairing = |own| *function == Function::Same && rows(own).iter().map(kinds).all_equal();
        for (a, b) in ours.iter().cartesian_product(&theirs).filter(|(a, b)| a != b || !is_pairing(*a)) {
            if is_equality || is_condition || a.0 != b.0 {
                self.link([*a, *b], is_equality, |_| false);
            } else if scans[0] != scans[1]
                || (a == b && rows(a).iter().any(|it| it.len() > 1) && !rows(a).iter().all_equal())
            {
                let is_summary = !scans[0].is_disjoint(&scans[1]) || columns.iter().any(|it| lineage.is_total(*it));
                self.link([*a, *b], false, |own| is_summary && uses.stored_amounts.contains(own));
            }
        }
    }

    /// Two operands of a function whose value has a part in a decision.
    fn combined(&mut self, function: &Function, operands: [&Expr; 2]) {
        let Search { lineage, uses, .. } = *self;
        let [our_rows, their_rows] = operands.map(|it| lineage.scans(it.columns()));
        if self.reads_one_column
            || our_rows == their_rows
            || operands.iter().flat_map(|it| it.columns()).all(|it| lineage.is_total(it))
        {
            return;
        }
        let measures = operands.iter().filter(|it| lineage.is_measure(it)).count();
        let builds_amount = measures > 0 || operands.iter().all(|operand| self.accumulates(function, operand));
        let [ours, theirs] = operands.map(|it| lineage.of(it.columns()));
        for (a, b) in ours.iter().cartesian_product(&theirs) {
            // A column that is on both sides, as in `fee - fee * discount`, may still be of one row.
            let [here, there] = [(a, 0), (b, 1)].map(|(it, side)| lineage.rows_of(*it, operands[side].columns()));
            let are_joined = a.0 != b.0 && self.joined.iter().any(|rows| here.is_subset(rows) && there.is_subset(rows));
            if here != there && !are_joined && (a == b || !builds_amount) {
                self.link([*a, *b], false, |own| measures == 2 || uses.stored_amounts.contains(own));
            }
        }
    }

    /// Whether an operand is added or multiplied in, and not taken away or divided by under cover of that.
    fn accumulates(&self, function: &Function, operand: &Expr) -> bool {
        use Function::*;
        let inverts = |part: &Expr| match (function, part) {
            (Add, Expr::Call { function: Subtract | Negate, args, .. })
            | (Multiply, Expr::Call { function: Divide, args, .. }) => !args[args.len() - 1].columns().is_empty(),
            (_, Expr::Literal(value, ty)) => value.to_text(*ty).is_some_and(|text| text.starts_with('-')),
            _ => false,
        };
        let parts = self.lineage.parts(operand.columns(), &Columns::new());
        let mut values = parts.iter().filter_map(|it| self.lineage.definitions.get(it).copied()).chain([operand]);
        matches!(function, Add | Multiply) && !values.any(|value| value.contains(&inverts))
    }

    fn link(&mut self, [a, b]: [TableColumn<'a>; 2], is_equality: bool, is_amount: impl Fn(&TableColumn<'a>) -> bool) {
        let link = |(own, other)| Link { own, other, is_equality, is_amount: is_amount(&own), is_last_order: false };
        self.links.extend([(a, b), (b, a)].map(link));
    }
}
