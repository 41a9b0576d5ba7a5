//! Finding the statements that pick no row, and the value that each may have meant.
//!
//! `WHERE service = 'roaming'`, where the table says `'roam'`, gives the baseline, and looks like a change without
//! impact. Every scenario is tried for that, so it is done on vectors that are at hand, with no plan.

use std::collections::BTreeMap;

use exact::{Column, Columns, Expr, Function, Result, Type, Value, Vector};
use language::{Edit, quote, string_literal};

use crate::Edits;
use crate::apply::{is_true, not, only_if};

/// False in the rows that have been deleted.
const ALIVE: Column = Column { id: u32::MAX, ty: Type::Bool };
/// Texts are compared by so many of their first characters.
const COMPARED_CHARS_MAX: usize = 48;

/// Some rows of a table, with some of its columns, as [`language::Table::column`] numbers them.
#[derive(Clone)]
pub struct Block {
    pub rows: usize,
    pub columns: BTreeMap<Column, Vector>,
}

/// A statement that picks no row.
pub struct Miss {
    /// Among the edits.
    pub place: usize,
    /// For a person: a value that its condition has, and the nearest that the rows have.
    pub nearest: Option<String>,
}

impl Block {
    fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate(self.rows, &|column| match self.columns.get(&column) {
            None if column == ALIVE => Vector::constant(Value::Bool(true), Type::Bool, self.rows),
            values => values.expect("the block has what the conditions depend on").clone(),
        })
    }

    /// NULL in the rows that have been deleted.
    fn alive(&self, expr: &Expr) -> Result<Vector> {
        if self.columns.contains_key(&ALIVE) {
            self.evaluate(&only_if(ALIVE, expr.clone()))
        } else {
            self.evaluate(expr)
        }
    }
}

impl Edits<'_> {
    /// The columns on which it depends what the edits from this place on pick.
    pub fn deciding(&self, place: usize) -> Columns {
        let mut columns = Columns::new();
        for edit in self.edits[place..].iter().rev() {
            let read = Vec::from_iter(self.assignments(edit, &columns).flat_map(|(_, value)| value.columns()));
            columns.extend(read.into_iter().chain(edit.condition().into_iter().flat_map(Expr::columns)));
        }
        columns
    }

    /// What an edit assigns to any of these columns.
    fn assignments<'e>(&self, edit: &'e Edit, to: &Columns) -> impl Iterator<Item = (Column, &'e Expr)> {
        let set = if let Edit::Update { set, .. } = edit { &set[..] } else { &[] };
        set.iter().map(|(position, value)| (self.table.column(*position), value)).filter(|(own, _)| to.contains(own))
    }

    /// The edits that pick none of these rows, as those before leave them. The rows have the [`Edits::deciding`] columns.
    pub fn misses(&self, mut blocks: Vec<Block>) -> Result<Vec<Miss>> {
        let (mut misses, deciding) = (vec![], self.deciding(0));
        for (place, edit) in self.edits.iter().enumerate() {
            if let Some(condition) = edit.condition()
                && !picks_any(condition, &blocks)?
            {
                // A conjunct may fail when it is tested alone.
                misses.push(Miss { place, nearest: self.nearest(condition, &blocks).unwrap_or_default() });
            }
            let may_matter = !matches!(edit, Edit::Update { .. }) || self.assignments(edit, &deciding).next().is_some();
            if may_matter && place + 1 < self.edits.len() {
                self.apply(edit, &self.deciding(place + 1), &mut blocks)?;
            }
        }
        Ok(misses)
    }

    fn apply(&self, edit: &Edit, needed: &Columns, blocks: &mut Vec<Block>) -> Result<()> {
        let choice = |picked: &Expr, new: Expr, old: Column| {
            let args = vec![only_if(ALIVE, picked.clone()), new, old.into()];
            (old, Expr::Call { function: Function::Case, args, ty: old.ty })
        };
        let values: Vec<(Column, Expr)> = match edit {
            Edit::Update { condition, .. } => {
                self.assignments(edit, needed).map(|(old, new)| choice(condition, new.clone(), old)).collect()
            }
            Edit::Delete { condition } => vec![(ALIVE, is_true(only_if(ALIVE, not(is_true(condition.clone())))))],
            Edit::Insert { rows } => {
                let values = |column: &Column| Vec::from_iter(rows.iter().map(|row| row[column.id as usize].clone()));
                let columns = needed.iter().map(|column| (*column, Vector::from_values(&values(column), column.ty)));
                blocks.push(Block { rows: rows.len(), columns: columns.collect() });
                vec![]
            }
        };
        for block in blocks {
            let new = values.iter().map(|(column, value)| Ok((*column, block.evaluate(value)?)));
            let new = new.collect::<Result<Vec<_>>>()?;
            block.columns.extend(new);
        }
        Ok(())
    }

    /// For the first comparison with a constant, in a condition that picks no row, which picks none by itself.
    fn nearest(&self, condition: &Expr, blocks: &[Block]) -> Result<Option<String>> {
        let Expr::Call { function, args, .. } = condition else { return Ok(None) };
        let is_match = function.is_comparison() || matches!(function, Function::Like | Function::ILike);
        let (subject, wanted) = match (function, &args[..]) {
            (Function::And | Function::Or | Function::Coalesce, _) => {
                for part in args {
                    if !picks_any(part, blocks)? {
                        return self.nearest(part, blocks);
                    }
                }
                return Ok(None);
            }
            (Function::In(members), [subject]) if !members.is_empty() => (subject, &members[0]),
            (_, [subject, Expr::Literal(wanted, _)] | [Expr::Literal(wanted, _), subject]) if is_match => {
                (subject, wanted)
            }
            _ => return Ok(None),
        };
        let vectors = blocks.iter().map(|block| block.alive(subject)).collect::<Result<Vec<_>>>()?;
        let values = Vec::from_iter(vectors.iter().flat_map(Vector::values).filter(|value| !value.is_null()));
        let spelled = |value: &Value| {
            let text = value.to_text(subject.ty()).unwrap_or_default();
            if subject.ty().is_number() { text } else { string_literal(&text) }
        };
        let nearest = Vec::from_iter(nearest_to(wanted, &values).into_iter().map(spelled)).join(" or ");
        let name = match (subject, subject.args()) {
            (Expr::Column(column), _) | (Expr::Call { function: Function::Cast, .. }, [Expr::Column(column)]) => {
                quote(&self.table.columns[column.id as usize].name)
            }
            _ => "value".into(),
        };
        Ok((!nearest.is_empty()).then(|| format!("the nearest {name} to {} is {nearest}", spelled(wanted))))
    }
}

fn picks_any(condition: &Expr, blocks: &[Block]) -> Result<bool> {
    for block in blocks {
        if block.alive(condition)?.truths().count_set_bits() > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The text that is spelled most like it, or the neighbours on either side of any other value.
fn nearest_to<'v>(wanted: &Value, values: &'v [Value]) -> Vec<&'v Value> {
    let folded = |value: &Value| match value {
        Value::Text(text) => text.chars().take(COMPARED_CHARS_MAX).flat_map(char::to_lowercase).collect(),
        _ => String::new(),
    };
    let others = values.iter().filter(|value| !wanted.is_null() && value.compare(wanted).is_ne());
    if let Value::Text(_) = wanted {
        let wanted = folded(wanted);
        let scored = others.map(|value| (strsim::jaro_winkler(&wanted, &folded(value)), value));
        return Vec::from_iter(scored.max_by(|a, b| a.0.total_cmp(&b.0).then(b.1.compare(a.1))).map(|best| best.1));
    }
    let (below, above): (Vec<_>, Vec<_>) = others.partition(|value| value.compare(wanted).is_lt());
    let by_value = |a: &&Value, b: &&Value| a.compare(b);
    below.into_iter().max_by(by_value).into_iter().chain(above.into_iter().min_by(by_value)).collect()
}
