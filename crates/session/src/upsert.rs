//! An `INSERT` with `ON CONFLICT` or `RETURNING`. Either needs the proposed rows in memory.

use constraints::{Draft, check_proposed};
use dataflow::batch_of;
use edits::{Conflicts, edits_for, few_rows};
use exact::{Code, Error, Result, Value};
use futures::{StreamExt, stream};
use language::{BoundChange, BoundMerge, ConflictTarget, Edit, UniqueKey};
use load::Loader;
use tables::{Constraint, Entry, Rule};

use crate::change::Tables;

type Row = Vec<Value>;

/// Carries the statement out. Gives the rows that it has inserted or updated as it has stored them, each followed by the place of
/// the row that proposed it.
pub(crate) async fn insert(
    tables: &Tables<'_>,
    loader: &Loader,
    draft: &mut Draft,
    proposed: BoundChange,
    keys: &[UniqueKey],
    update: Option<BoundMerge>,
) -> Result<Vec<Row>> {
    let (call, before) = (tables.call, draft.table());
    let table = &before.table;
    let mut proposed = match proposed {
        BoundChange::Plain(language::Change { edit: Edit::Insert { rows }, .. }) => rows,
        BoundChange::Joined(joined) => few_rows(joined.rows, tables).await?,
        BoundChange::Plain(_) => unreachable!("it is an INSERT"),
    };
    if !keys.is_empty() {
        check_proposed(call, &before, &proposed).await?;
        call.transaction.note_free_keys();
    }
    for (row, place) in proposed.iter_mut().zip(0..) {
        row.reserve_exact(1);
        row.push(Value::Int(place));
    }
    let mut conflicts = Conflicts::of(proposed, table, keys, tables).await?;

    let mut updated = vec![];
    if let Some(update) = update {
        let pairs_of = async |rows: &[Row]| match rows.is_empty() {
            true => Ok(vec![]),
            false => tables.rows_over_proposed(update.pairs.clone(), table, rows).await,
        };
        if conflicts.has_repeat || !pairs_of(&conflicts.earlier).await?.is_empty() {
            return Err(Conflicts::second_time());
        }
        let mut pairs = pairs_of(&conflicts.last_but_one).await?;
        conflicts.free_keys(&pairs, table, &keys[0])?;
        pairs.extend(pairs_of(&conflicts.take_last()).await?);
        updated.extend(pairs.iter().map(|pair| Conflicts::updated_in(pair, table).to_vec()));
        for inlined in edits_for(&update, table, pairs) {
            load::edit(call, loader, draft, inlined.edit).await?;
        }
    }
    if !conflicts.new.is_empty() {
        let rows = stream::iter([Ok(batch_of(&before.relations[0].types, &conflicts.new))]).boxed();
        load::insert_rows(call, loader, draft, rows).await?;
    }
    updated.append(&mut conflicts.new);
    Ok(updated)
}

pub(crate) fn keys_named_by(target: &ConflictTarget, entry: &Entry) -> Result<Vec<UniqueKey>> {
    let table = entry.constrained();
    let key = |constraint: &Constraint| match constraint.rule {
        Rule::Key { are_nulls_distinct, .. } if constraint.is_enforced => {
            Some(UniqueKey { positions: table.positions(&constraint.columns), are_nulls_distinct })
        }
        _ => None,
    };
    let all = table.constraints.own.iter().filter_map(key);
    match target {
        ConflictTarget::AnyKey => Ok(all.collect()),
        ConflictTarget::Columns(names) => {
            let named = names.iter().map(|name| table.table.position(name)).collect::<Result<Vec<_>>>()?;
            let is_named = |key: &UniqueKey| {
                key.positions.iter().all(|it| named.contains(it)) && named.iter().all(|it| key.positions.contains(it))
            };
            // One that takes NULLs for equal has all the conflicts of any other.
            let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
            let strictest = all.filter(is_named).min_by_key(|key| key.are_nulls_distinct);
            Ok(vec![strictest.ok_or_else(|| Error::new(Code::new(b"42P10"), message))?])
        }
        ConflictTarget::Constraint(name) => {
            let constraint = table.constraints.own.iter().find(|own| own.name == name.text).ok_or_else(|| {
                let message = format!("constraint \"{}\" for table \"{}\" does not exist", name.text, table.table.name);
                Error::new(Code::UNKNOWN_OBJECT, message).at(name.position)
            })?;
            let message = "constraint in ON CONFLICT clause has no associated index";
            Ok(vec![key(constraint).ok_or_else(|| Error::new(Code::new(b"42809"), message))?])
        }
    }
}
