//! Finding the keys of `GROUP BY` in the expressions that are computed from its groups.
//!
//! With one set it does not matter which of several keys a value is computed from. With more it does: under
//! `ROLLUP (k, k + 2)`, the key `k + 2` is NULL in the subtotals, and a sum that is computed from `k` is not. PostgreSQL
//! checks the expressions as they are written, but looks for the keys [as they are planned](super::planned).

use exact::{Column, Columns, Expr, Function, Type};
use itertools::Itertools;

use super::planned::{Connective, Planned};
use super::spelling::may_imply_key;
use super::stable::is_computed_when_planned;
use crate::build::expr::not;

/// Rewrites expressions over rows as expressions over their groups.
pub(super) struct OverGroups<'k> {
    keys: &'k [Expr],
    outputs: &'k [Option<usize>],
    /// The column that shows each key.
    representatives: &'k [Column],
    ungrouped: &'k [Column],
    has_several_sets: bool,
    /// Each key as it is planned. It is empty where that cannot matter.
    planned: Vec<Planned>,
    /// The keys of which nothing is left in the present conjunct of `HAVING`, once that is [factored](Planned::factored).
    factored_away: Vec<Planned>,
    /// Whether a key stands in `HAVING` only once that is factored.
    pub has_factored_key: bool,
    /// The first column of the rows that was read outside any key.
    pub stray: Option<Column>,
    /// Whether PostgreSQL [may find a key](may_imply_key) where we have found none.
    pub may_have_missed_key: bool,
    /// The columns of the keys that stand among the operands of a wider `AND` or `OR`. PostgreSQL accepts such a key, but
    /// then reads its columns from any row of the group.
    pub merged_columns: Columns,
}

/// Where a part of an expression stands, as far as that decides whether PostgreSQL takes it for a key.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// Whether it is all of an output column, or of a key by which rows are sorted.
    is_whole: bool,
    /// Whether a `NOT` has been moved inwards to it.
    is_denied: bool,
    /// What it is an operand of. An `AND` takes over the operands of an `AND`, which is then no key.
    within: Option<Connective>,
    /// Only columns are handed to a subquery.
    is_in_subquery: bool,
}

impl Place {
    pub const OPERAND: Place = Place { is_whole: false, is_denied: false, within: None, is_in_subquery: false };
    pub const WHOLE: Place = Place { is_whole: true, ..Place::OPERAND };
    pub const CONJUNCT: Place = Place { within: Some(Connective::And), ..Place::OPERAND };
    pub const SUBQUERY: Place = Place { is_in_subquery: true, ..Place::OPERAND };

    /// The place of an argument, if the call stands here and is `planned` so.
    fn of_argument(self, function: &Function, planned: Option<&Planned>, arg: &Expr) -> Place {
        let Some(planned) = planned.filter(|_| arg.ty() == Type::Bool) else {
            return Place { is_in_subquery: self.is_in_subquery, ..Place::OPERAND };
        };
        let own = Planned::of(arg);
        // Nothing is left of the call in `key AND true`, and only a `NOT` in `key = false`.
        if own == *planned {
            return Place { is_whole: false, ..self };
        } else if own.denied() == *planned {
            return Place { is_whole: false, is_denied: !self.is_denied, ..self };
        }
        match Connective::of(function) {
            Some(within) => Place { is_whole: false, within: Some(within.denied_if(self.is_denied)), ..self },
            None => Place::OPERAND,
        }
    }
}

impl<'k> OverGroups<'k> {
    pub fn new(
        keys: &'k [Expr],
        outputs: &'k [Option<usize>],
        representatives: &'k [Column],
        ungrouped: &'k [Column],
        has_several_sets: bool,
    ) -> Self {
        let matters = has_several_sets && keys.iter().any(|key| matches!(key, Expr::Call { .. }));
        OverGroups {
            keys,
            outputs,
            representatives,
            ungrouped,
            has_several_sets,
            planned: keys.iter().filter(|_| matters).map(Planned::of).collect(),
            factored_away: Vec::new(),
            has_factored_key: false,
            stray: None,
            may_have_missed_key: false,
            merged_columns: Columns::new(),
        }
    }

    /// Rewrites an expression that is no part of another.
    pub fn rewrite_outermost(&mut self, expr: &mut Expr, place: Place) {
        let is_conjunct = place.within.is_some();
        if is_conjunct && self.planned.iter().any(|key| key.connective().is_some()) {
            let planned = Planned::of(expr);
            let factored = planned.clone().factored();
            for key in self.planned.iter().filter(|key| key.connective().is_some()) {
                match (planned.connects(key), factored.connects(key)) {
                    (true, false) => self.factored_away.push(key.clone()),
                    (false, true) => self.has_factored_key = true,
                    // The operands of the key are among those of the whole, which has lost all the others.
                    (true, true) if factored == *key && planned != *key && key.connective() == Some(Connective::Or) => {
                        self.has_factored_key = true
                    }
                    _ => {}
                }
            }
        }
        self.rewrite(expr, place);
        self.factored_away.clear();
    }

    pub fn rewrite(&mut self, expr: &mut Expr, place: Place) {
        governor::checkpoint();
        let planned = (!self.planned.is_empty() && !place.is_in_subquery).then(|| Planned::of(expr));
        let key = self.value_from_key(expr, planned.as_ref(), place);
        self.may_have_missed_key |= self.has_several_sets && key.is_none() && may_imply_key(expr, self.keys);
        match (key, expr) {
            // PostgreSQL has made a constant of it before it looks for the keys, so no set makes it NULL.
            (Some(_), expr) if self.has_several_sets && is_computed_when_planned(expr) => {
                if let Some(constant) = expr.clone().simplify().ok().filter(|_| !expr.columns().is_empty()) {
                    *expr = constant;
                }
            }
            (Some(key), expr) => *expr = key,
            (None, Expr::Column(column)) if self.ungrouped.contains(column) => _ = self.stray.get_or_insert(*column),
            (None, Expr::Call { function, args, ty }) => {
                match function {
                    Function::And | Function::Or if self.has_several_sets => self.note_merged_keys(args, function),
                    Function::And | Function::Or => gather_keys(args, function, self.keys),
                    _ => {}
                }
                let planned = planned.as_ref().filter(|_| *ty == Type::Bool);
                for arg in args {
                    self.rewrite(arg, place.of_argument(function, planned, arg));
                }
            }
            _ => {}
        }
    }

    pub fn note_merged_keys(&mut self, operands: &[Expr], connective: &Function) {
        for key in self.keys.iter().filter(|_| self.has_several_sets) {
            if matches!(key, Expr::Call { function, .. } if function == connective)
                && operands.windows(key.args().len()).contains(&key.args())
            {
                self.merged_columns.extend(key.columns());
            }
        }
    }

    /// The value of the part, if that comes straight from a key.
    fn value_from_key(&self, part: &Expr, planned: Option<&Planned>, place: Place) -> Option<Expr> {
        // A constant means the same with or without the group, and may have to stay one.
        if matches!(part, Expr::Literal(..) | Expr::Parameter(..)) {
            return None;
        }
        let as_written = self.first_key(self.keys.iter().positions(|key| key == part));
        let can_be_computed =
            || matches!(part, Expr::Call { .. }) && part.args().iter().all(|arg| self.is_grouped(arg));
        match planned {
            _ if place.is_in_subquery && self.has_several_sets => as_written.filter(|_| !can_be_computed()),
            _ if place.is_whole && as_written.is_some() => as_written,
            Some(planned) if !planned.is_constant() => {
                // Where PostgreSQL overlooks a key whose columns are no keys, it reads any row. We take the key.
                match (as_written.is_some(), can_be_computed()) {
                    (true, true) => self.as_planned(part, planned, place),
                    (true, false) => self.as_planned(part, planned, place).or(as_written),
                    (false, true) if !is_all_in_one_argument(part, planned) => self.as_planned(part, planned, place),
                    (false, _) => None,
                }
            }
            _ => as_written,
        }
    }

    /// The same, from the key that PostgreSQL's planner finds there.
    fn as_planned(&self, part: &Expr, planned: &Planned, place: Place) -> Option<Expr> {
        let planned = if place.is_denied { planned.clone().denied() } else { planned.clone() };
        if place
            .within
            .is_some_and(|within| planned.connective() == Some(within) || self.factored_away.contains(&planned))
        {
            return None;
        }
        let find = |planned: &Planned, is_denied: bool| {
            let key = self.first_key(self.planned.iter().positions(|key| key == planned))?;
            if is_denied { Some(not(key)) } else { key.cast(part.ty()).ok() }
        };
        find(&planned, place.is_denied).or_else(|| match &planned {
            Planned::Not(inner) => find(inner, !place.is_denied),
            _ => None,
        })
    }

    /// The column of that one of these keys which PostgreSQL comes to first.
    fn first_key(&self, keys: impl Iterator<Item = usize>) -> Option<Expr> {
        let first = keys.min_by_key(|key| self.outputs[*key].unwrap_or(usize::MAX))?;
        Some(self.representatives[first].into())
    }

    /// Whether it reads the rows only through keys, as they are written.
    fn is_grouped(&self, expr: &Expr) -> bool {
        governor::checkpoint();
        match expr {
            _ if self.keys.contains(expr) => true,
            Expr::Column(column) => !self.ungrouped.contains(column),
            _ => expr.args().iter().all(|arg| self.is_grouped(arg)),
        }
    }
}

/// Whether the planner leaves just one argument of the call, or its opposite. Any key is then found in that argument.
fn is_all_in_one_argument(call: &Expr, planned: &Planned) -> bool {
    let of_its_type = call.args().iter().filter(|arg| arg.ty() == call.ty());
    of_its_type.map(Planned::of).any(|own| own == *planned || own.denied() == *planned)
}

/// Puts together those operands of an `AND` or an `OR` that are a key, since the binder has dropped the parentheses of
/// `x AND (key)`. PostgreSQL drops those of `(key) AND x` too, and then finds no key there.
pub(super) fn gather_keys(operands: &mut Vec<Expr>, connective: &Function, keys: &[Expr]) {
    for key in keys {
        let Expr::Call { function, args, .. } = key else { continue };
        let mut at = usize::from(operands.len() > args.len());
        while function == connective && at + args.len() <= operands.len() {
            governor::checkpoint();
            if operands[at..].starts_with(args) && !args.iter().all(|arg| keys.contains(arg)) {
                operands.splice(at..at + args.len(), [key.clone()]);
            }
            at += 1;
        }
    }
}
