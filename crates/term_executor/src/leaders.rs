//! The first few rows of each partition, as `DISTINCT ON` or `row_number() <= 3` ask for. Most others are dropped unsorted.

use algebra::Window;
use arrow::buffer::BooleanBuffer;
use exact::{Expr, Function, WindowFunction};

/// Each row that is better than the last leader may have to move all the others.
const LEADERS_MAX: i64 = 100;

/// How many rows of each partition can pass these conditions, if the window computes nothing that the others could change.
pub fn wanted(window: &Window, conditions: &[Expr]) -> Option<usize> {
    let is_rank = |function| matches!(function, WindowFunction::RowNumber | WindowFunction::Rank);
    (!window.order.is_empty() && window.calls.iter().all(|(_, call)| is_rank(call.function))).then_some(())?;
    let bound = |condition: &Expr| {
        let Expr::Call { function: Function::Less | Function::LessOrEqual | Function::Equal, args, .. } = condition
        else {
            return None;
        };
        let [Expr::Column(rank), Expr::Literal(exact::Value::Int(last), _)] = args[..] else { return None };
        window.calls.iter().any(|(own, _)| *own == rank).then_some(last)
    };
    // An error in a row that is dropped would be missed.
    let last = conditions.iter().take_while(|condition| !condition.can_fail()).filter_map(bound).min()?;
    (1..=LEADERS_MAX).contains(&last).then_some(last as usize)
}

/// The rows before which fewer than `wanted` of their partition come, going by one key's ordinals. None if the partitions,
/// whose numbers are below `count`, are too short for that to pay.
pub fn find(partitions: &[u32], count: usize, ordinals: &[i64], wanted: usize) -> Option<BooleanBuffer> {
    (count * wanted * 2 <= ordinals.len()).then_some(())?;
    let mut all = vec![i64::MAX; count * wanted];
    for (&partition, &ordinal) in partitions.iter().zip(ordinals) {
        let least = &mut all[partition as usize * wanted..][..wanted];
        if ordinal < least[wanted - 1] {
            let mut place = wanted - 1;
            while place > 0 && least[place - 1] > ordinal {
                (least[place], place) = (least[place - 1], place - 1);
            }
            least[place] = ordinal;
        }
    }
    Some(BooleanBuffer::collect_bool(ordinals.len(), |row| {
        ordinals[row] <= all[(partitions[row] as usize + 1) * wanted - 1]
    }))
}
