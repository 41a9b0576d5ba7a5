//! `DESCRIBE CAPTURE`: what a scenario may set and read, a row for each column of each class, with what is known of its
//! values. A person learns from it what can be asked, and the workbench makes its controls from it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use algebra::Fresh;
use dataflow::Executor;
use exact::{Aggregate, Fold, Result, Type, Value, Vector};
use futures::TryStreamExt;
use language::{Action, Class, Domain, Field, Name};
use statement::{Call, Rows, Scope};
use tables::Found;

use crate::stored::Capture;

/// A column's values are listed only if they are few, and quick to find.
const VALUES_LISTED_MAX: u64 = 32;
const VARIABLES_READ_MAX: u64 = 20_000_000;

pub fn fields() -> Vec<Field> {
    let texts = ["class", "action", "table", "scope", "use", "column", "type", "default", "least", "greatest"];
    let fields = texts.map(|name| (name, Type::Text)).into_iter().chain([("values", Type::Jsonb)]);
    fields.map(|(name, ty)| Field::new(name, ty)).collect()
}

pub async fn capture(call: &Call, scope: &Scope, name: &Name) -> Result<Rows> {
    let (found, capture) = Capture::named(scope, name)?;
    let (mut rows, mut read) = (vec![], BTreeMap::new());
    for class in capture.declaration.classes.iter().filter(|class| !class.is_combination) {
        let columns = &capture.declaration.tables[&class.table].columns;
        let shows_rows = call.check_shows_rows(&found.entry, &class.table).await.is_ok();
        let (action, set) = match &class.action {
            Action::Update(set) => ("update", set.clone()),
            Action::Delete => ("delete", vec![]),
            Action::Insert => ("insert", (0..columns.len()).map(|position| (position, Domain::Any)).collect()),
        };
        let by = class.by.iter().filter(|position| set.iter().all(|(own, _)| own != *position));
        let by = by.filter(|position| shows_rows || may_pick_by(capture, class, **position));
        let by: Vec<_> = by.map(|&position| ("by", position, Domain::Any)).collect();
        let scope = class.scope_text().as_deref().map_or(Value::Null, text);
        let head = [text(&class.text), text(action), text(&class.table), scope];
        if set.is_empty() && by.is_empty() {
            rows.push(head.iter().cloned().chain(std::iter::repeat(Value::Null)).take(fields().len()).collect());
        }
        for (usage, position, domain) in set.into_iter().map(|(position, domain)| ("set", position, domain)).chain(by) {
            let known = match domain {
                Domain::Any if shows_rows && class.action != Action::Insert => match read
                    .entry((&class.table, position))
                {
                    Entry::Vacant(new) => new.insert(captured(call, found, capture, class, position).await?).clone(),
                    Entry::Occupied(known) => known.get().clone(),
                },
                declared => Known::declared(&declared),
            };
            let column = &columns[position];
            let middle = [text(usage), text(&column.name), text(&column.ty.to_string()), Value::Null];
            rows.push([&head[..], &middle, &known.shown(column.ty)?].concat());
        }
    }
    for parameter in &capture.declaration.parameters {
        let (name, ty) = (&parameter.name, parameter.ty);
        let head = [text(&format!("SET ${name}")), text("set"), Value::Null, Value::Null];
        let middle = [text("set"), text(name), text(&ty.to_string()), shown(&parameter.default, ty)];
        rows.push([&head[..], &middle, &Known::declared(&parameter.domain).shown(ty)?].concat());
    }
    Ok(Rows::of_values(fields(), &rows))
}

fn may_pick_by(capture: &Capture, class: &Class, position: usize) -> bool {
    crate::exposure::first_without_by(&capture.declaration, &class.table, vec![position]).is_none()
}

#[derive(Clone, Default)]
struct Known {
    range: Option<(Value, Value)>,
    values: Option<Vec<Value>>,
}

impl Known {
    fn declared(domain: &Domain) -> Known {
        match domain {
            Domain::Any => Known::default(),
            Domain::List(values) => Known { range: None, values: Some(values.clone()) },
            Domain::Between(least, greatest) => Known { range: Some((least.clone(), greatest.clone())), values: None },
        }
    }

    /// The list holds strings, which no reader of JSON turns into floats.
    fn shown(self, ty: Type) -> Result<[Value; 3]> {
        let (least, greatest) = self.range.unwrap_or((Value::Null, Value::Null));
        let list = self.values.map(|values| {
            let present = values.iter().filter(|value| **value != Value::Null);
            whynot::jsonb_list(present.map(|value| shown(value, ty)), Type::Text)
        });
        Ok([shown(&least, ty), shown(&greatest, ty), list.unwrap_or(Ok(Value::Null))?])
    }
}

/// What the column held when it was captured. That is read from its rows: a range in its statistics may have the value of a
/// row that was deleted, or of one that a view has hidden.
async fn captured(call: &Call, found: &Found, capture: &Capture, class: &Class, position: usize) -> Result<Known> {
    let table = &capture.declaration.tables[&class.table];
    let (plan, rows, statistics) = capture.variables.content.values(table, position, &capture.declaration);
    let column = plan.columns()[0];
    let is_listed = statistics.distinct <= VALUES_LISTED_MAX && rows <= VARIABLES_READ_MAX;
    let plan = if is_listed {
        plan.aggregate(vec![column], vec![])
    } else {
        let mut fresh = Fresh::after([&plan]);
        let extreme = |fold| Ok((fresh.column(column.ty), Aggregate::new(fold, column.into(), false)?));
        let extremes = [Fold::Min, Fold::Max].into_iter().map(extreme).collect::<Result<_>>()?;
        plan.aggregate(vec![], extremes)
    };
    let batches: Vec<_> = capture.variables.run(call, found, plan, Executor::Terms).await?.try_collect().await?;
    let values = batches.iter().flat_map(|batch| batch.columns.iter().flat_map(Vector::values));
    let mut values = Vec::from_iter(values.filter(|value| !value.is_null()));
    values.sort_by(Value::compare);
    Ok(Known { range: values.first().cloned().zip(values.last().cloned()), values: is_listed.then_some(values) })
}

fn shown(value: &Value, ty: Type) -> Value {
    value.to_text(ty).map_or(Value::Null, |shown| text(&shown))
}

fn text(text: &str) -> Value {
    Value::Text(text.into())
}
