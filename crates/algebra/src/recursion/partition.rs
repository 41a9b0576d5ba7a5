//! What a step carries from each row to those that it makes of it.

use exact::{Column, Columns, Expr, Function};

use super::{LAST_ROUND, Recursion, reads};
use crate::stage::same_value_as;
use crate::{JoinKind, Plan, Source};

/// A step that makes each row from one row of the last round, whatever the others are.
struct RowByRow<'a> {
    /// From the top down to the scan of the last round.
    operators: Vec<&'a Plan>,
    scanned: &'a [(usize, Column)],
}

impl<'a> RowByRow<'a> {
    fn of(mut step: &'a Plan) -> Option<RowByRow<'a>> {
        let mut operators = vec![];
        loop {
            operators.push(step);
            step = match step {
                Plan::Scan { source, columns } if *source == LAST_ROUND => {
                    return Some(RowByRow { operators, scanned: columns });
                }
                Plan::Filter { input, .. }
                | Plan::Extend { input, .. }
                | Plan::Keep { input, .. }
                | Plan::Series { input, .. } => input,
                Plan::Join { kind, left, right, .. } if *kind != JoinKind::Full && !reads(right, &LAST_ROUND) => left,
                Plan::Join { kind: JoinKind::Inner, left, right, .. } if !reads(left, &LAST_ROUND) => right,
                _ => return None,
            }
        }
    }

    /// The columns that have the last round's value at this place, in every row that the step gives.
    fn copies_of(&self, place: usize) -> Columns {
        let mut pairs = vec![];
        for operator in &self.operators {
            match operator {
                Plan::Extend { column, value: Expr::Column(same), .. } => pairs.push([*column, *same]),
                Plan::Filter { conditions, .. } | Plan::Join { kind: JoinKind::Inner, on: conditions, .. } => {
                    pairs.extend(conditions.iter().filter_map(equated).filter(|[one, other]| one.ty == other.ty));
                }
                _ => {}
            }
        }
        let mut copies =
            Columns::from_iter(self.scanned.iter().filter(|(at, _)| *at == place).map(|(_, column)| *column));
        while let Some(pair) = pairs.iter().find(|[one, other]| copies.contains(one) != copies.contains(other)) {
            copies.extend(pair);
        }
        copies
    }

    /// Whether the column is one of these and a constant more.
    fn counts(&self, mut column: Column, from: &Columns) -> bool {
        for operator in &self.operators {
            match operator {
                Plan::Extend { column: own, value: Expr::Column(same), .. } if *own == column => column = *same,
                Plan::Extend { column: own, value, .. } if *own == column => {
                    let sum =
                        if let Expr::Call { function: Function::Cast, args, .. } = value { &args[0] } else { value };
                    let Expr::Call { function: Function::Add, args, .. } = sum else { return false };
                    return args[0].columns().len() == 1
                        && args[0].columns().is_subset(from)
                        && args[1].columns().is_empty();
                }
                _ => {}
            }
        }
        false
    }
}

/// The columns that a condition takes for equal, if they then have one spelling and one hash.
fn equated(condition: &Expr) -> Option<[Column; 2]> {
    let Expr::Call { function: Function::Equal, args, .. } = condition else { return None };
    let [one, other] = [same_value_as(&args[0])?, same_value_as(&args[1])?];
    ((one.ty == other.ty && !one.ty.has_synonyms()) || (one.ty.is_integer() && other.ty.is_integer()))
        .then_some([one, other])
}

/// A step's [partition](Recursion::partition) and [order](Recursion::order).
pub(super) fn carried(step: &Plan) -> (Vec<usize>, Option<usize>) {
    let Some(rows) = RowByRow::of(step) else { return (vec![], None) };
    let columns = step.columns();
    let is_carried =
        |place: &usize| !columns[*place].ty.has_synonyms() && rows.copies_of(*place).contains(&columns[*place]);
    let order = (0..columns.len()).find(|place| rows.counts(columns[*place], &rows.copies_of(*place)));
    ((0..columns.len()).filter(is_carried).collect(), order)
}

impl Recursion {
    /// Whether the step makes each row from one row of the last round, whatever the others are.
    pub fn goes_row_by_row(&self) -> bool {
        RowByRow::of(&self.step).is_some()
    }

    /// For each input, the column in which all that a partition reads of it has that one's key at this place, if there is one.
    pub fn keys_of_inputs(&self, place: usize) -> Vec<Option<Column>> {
        let mut keys = vec![None; self.rows.len()];
        let Some(rows) = RowByRow::of(&self.step) else { return keys };
        keys[0] = Some(self.rows[0][place]);
        let copies = rows.copies_of(place);
        for operator in &rows.operators {
            let Plan::Join { left, right, on, .. } = operator else { continue };
            for side in [left, right] {
                let Plan::Scan { source: source @ Source::Round(input @ 1..), columns } = &**side else { continue };
                let mut scans = 0;
                self.step.walk(&mut |node| {
                    scans += usize::from(matches!(node, Plan::Scan { source: own, .. } if own == source))
                });
                let pairs = on.iter().filter_map(equated).flat_map(|[one, other]| [(one, other), (other, one)]);
                let mut own = pairs.filter(|(key, _)| copies.contains(key) && !side.columns().contains(key));
                let position = own.find_map(|(_, own)| columns.iter().find(|(_, column)| *column == own));
                keys[*input as usize] =
                    position.filter(|_| scans == 1).map(|(position, _)| self.rows[*input as usize][*position]);
            }
        }
        keys
    }
}
