//! What a `MERGE` does to the rows that it matches, as a `DELETE` and an `UPDATE`.
//!
//! The join is run once, and gives a pair for each stored row and source row that changes it. Stored rows have no
//! identity, but those that agree in all that the statement reads fare alike. So both edits look rows up by those columns.
//! No row may be changed twice, and that is so just if the edits change as many rows as there were pairs.

use exact::{Batch, Code, Error, Expr, Function, Result, Type, Value};
use language::{BoundMerge, Edit, Table};

use crate::apply::is_true;
use crate::constants::Constants;
use crate::inline::{Inlined, Reader, few_rows};

pub struct Matched {
    /// To be made in this order. No row is met by two.
    pub edits: Vec<Inlined>,
    pub pairs: u64,
}

impl Matched {
    pub async fn of(merge: &BoundMerge, table: &Table, reader: &impl Reader) -> Result<Matched> {
        let pairs = few_rows(merge.pairs.clone(), reader).await?;
        Ok(Matched { pairs: pairs.len() as u64, edits: edits_for(merge, table, pairs) })
    }
}

/// The edits that these of its pairs come to.
pub fn edits_for(merge: &BoundMerge, table: &Table, pairs: Vec<Vec<Value>>) -> Vec<Inlined> {
    let mut edits = vec![];
    let deletes = |pair: &Vec<Value>| matches!(pair[merge.reads.len()], Value::Int(action) if merge.actions[action as usize].is_empty());
    let (deleted, updated): (Vec<_>, Vec<_>) = pairs.into_iter().partition(deletes);
    let key = Vec::from_iter(merge.reads.iter().map(|position| Expr::from(table.column(*position))));
    let by_column = |pairs: &[Vec<Value>]| Batch::from_rows(pairs, merge.pairs.columns().iter().map(|it| it.ty));
    if !deleted.is_empty() {
        edits.push(Edit::Delete { condition: Constants::new(key.clone(), by_column(&deleted)).has_key() });
    }
    if !updated.is_empty() {
        let (condition, found) = Constants::new(key, by_column(&updated)).into_found();
        let set = merge.set.iter().zip(1..).map(|(at, place)| (*at, new_value(merge, table, &found, *at, place)));
        edits.push(Edit::Update { set: set.collect(), condition });
    }
    edits.into_iter().map(Inlined::from).collect()
}

/// To be given the count of the rows that a `MERGE`'s edits have changed.
pub fn check_changed_once(pairs: u64, changed: u64) -> Result<()> {
    if changed == pairs {
        return Ok(());
    }
    Err(Error::new(Code::new(b"21000"), "MERGE command cannot affect row a second time")
        .with_hint("Ensure that not more than one source row matches any one target row."))
}

/// What an updated row gets at a position of the table. Its pair has that at this place after the key.
fn new_value(merge: &BoundMerge, table: &Table, found: &Constants, position: usize, place: usize) -> Expr {
    let column = &table.columns[position];
    let mut value = found.value(place, column.ty);
    if merge.actions.iter().any(|set| !set.is_empty() && !set.contains(&position)) {
        let setters = (0..).zip(&merge.actions).filter(|(_, set)| set.contains(&position));
        let function = Function::In(setters.map(|(action, _)| Value::Int(action)).collect());
        let is_set = is_true(Expr::Call { function, args: vec![found.value(0, Type::Int4)], ty: Type::Bool });
        let args = vec![is_set, value, table.column(position).into()];
        value = Expr::Call { function: Function::Case, args, ty: column.ty };
    }
    if column.not_null {
        value =
            Expr::Call { function: Function::NotNull(column.name.as_str().into()), args: vec![value], ty: column.ty };
    }
    value
}
