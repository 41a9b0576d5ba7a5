//! Views that a version up to 0.2.2 stored, which did not record all that they read.
//!
//! What is missing is worked out from the other entries. Where it cannot be, and the rows may depend on it, the view is
//! marked as refused.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use language::{Kind, Mention, Rewritten, Role, in_schema, is_temporary, quote_relation, quote_with_schema};

use super::by_position::ByPosition;
use crate::v1::{Body, Entry, Old, View, ViewInput, is_pin};

pub(super) fn complete(entry: &mut Entry, all: &Old) -> Result<()> {
    if let (Body::View(view), false) = (&entry.body, entry.is_complete) {
        let refused = |error| View { refusal: Some(Error { position: None, ..error }), ..view.clone() };
        entry.body = Body::View(completed(entry, view, all).unwrap_or_else(refused));
    }
    Ok(())
}

/// What a name stands for, which may be a capture under a scenario.
fn relation_or_capture<'a>(all: &'a Old, name: &str) -> Option<&'a Entry> {
    all.get(name).or_else(|| {
        let (_, capture) = name.split_once('.').filter(|(schema, _)| *schema != "whatif")?;
        all.get(capture).filter(|entry| entry.kind() == Kind::Capture)
    })
}

/// A name as [`View::in_questions`] has it.
fn spelled(mention: &Mention) -> String {
    if mention.is_bare { quote_relation(&mention.name) } else { quote_with_schema(&mention.name) }
}

fn column_names(entry: &Entry) -> Vec<String> {
    entry.table.columns.iter().map(|column| column.name.clone()).collect()
}

/// The `view` of this entry, as version 0.2.3 would have recorded it.
fn completed(entry: &Entry, view: &View, all: &Old) -> Result<View> {
    let older = Older { entry, view };
    let mut completed = view.clone();
    for mention in Mention::all_in(&view.query)?.into_iter().filter(|mention| mention.name.contains('.')) {
        if view.inputs.iter().chain(&completed.under_scenarios).all(|input| input.written != mention.name)
            && let Some(capture) = relation_or_capture(all, &mention.name)
        {
            let columns = older.columns_then(capture, ByPosition::of(&mention, &view.query, None)?)?;
            let name = capture.table.name.clone();
            completed.under_scenarios.push(ViewInput { written: mention.name, name, structure: None, columns });
        }
    }
    let mentions = Mention::in_questions(&view.query)?;
    if mentions.is_empty() {
        return Ok(completed);
    }
    let entries = Vec::from_iter(all.iter().filter(|(name, _)| !is_pin(name)).map(|(_, entry)| entry));
    let qualify = |mention: &Mention| older.whole_name(mention, &entries);
    completed.query = Rewritten::with_whole_names_in_questions(&view.query, Some(&qualify))?.text;
    completed.in_questions.clear();
    for ((old, has_star), (new, _)) in mentions.iter().zip(Mention::in_questions(&completed.query)?) {
        let Role::Read { .. } = old.role else { continue };
        let Some(read) = relation_or_capture(all, &new.name) else { continue };
        let columns = match view.in_questions.iter().find(|input| input.written == spelled(old)) {
            Some(recorded) => recorded.columns.clone(),
            None => older.columns_then(read, ByPosition::of(old, &view.query, Some(*has_star))?)?,
        };
        if columns != column_names(read) || new.name != read.table.name {
            let name = read.table.name.clone();
            completed.in_questions.push(ViewInput { written: spelled(&new), name, structure: None, columns });
        }
    }
    Ok(completed)
}

struct Older<'a> {
    entry: &'a Entry,
    view: &'a View,
}

impl Older<'_> {
    /// What a name in a question stood for, unless that is as written. Its maker's search path is not known.
    fn whole_name(&self, mention: &Mention, entries: &[&Entry]) -> Result<Option<String>> {
        let is_scenario = |name: &str| entries.iter().any(|it| it.kind() == Kind::Scenario && it.table.name == name);
        match mention.name.split_once('.') {
            _ if mention.is_bare => self.only_one_called(&mention.name, entries),
            Some((scenario, capture)) if is_scenario(scenario) && !capture.contains('.') => {
                Ok(self.only_one_called(capture, entries)?.map(|capture| in_schema(scenario, &capture)))
            }
            _ => Ok(None),
        }
    }

    /// The whole name of the one relation that has this bare name. A table that only a capture knows counts too.
    fn only_one_called(&self, bare: &str, entries: &[&Entry]) -> Result<Option<String>> {
        let stored = entries.iter().filter(|entry| entry.kind() != Kind::Scenario).map(|entry| &entry.table.name);
        let pinned = entries.iter().filter_map(|entry| entry.origin()).flat_map(|origin| &origin.tables);
        let names = stored.chain(pinned.map(|table| &table.name));
        let mut names: BTreeSet<_> =
            names.filter(|name| !is_temporary(name) && name.rsplit('.').next() == Some(bare)).collect();
        // One in another schema may only be what is left while the view's own is dropped.
        let schema_of = |name: &'_ str| name.split_once('.').map(|(schema, _)| schema.to_owned());
        let own = self.view.inputs.iter().map(|input| &input.name).chain([&self.entry.table.name]);
        let schemas: Vec<_> = own.map(|name| schema_of(name)).chain([None]).collect();
        match names.len() {
            0 | 1 if names.iter().all(|name| schemas.contains(&schema_of(name))) => Ok(names.pop_first().cloned()),
            _ => Err(self.refusal(&format!("which schema's \"{bare}\" it reads"))),
        }
    }

    /// The columns that a relation had when the view was made, in an order that gives the same rows.
    fn columns_then(&self, read: &Entry, by_position: ByPosition) -> Result<Vec<String>> {
        let now = column_names(read);
        let may_have_moved = read.version().map_or(read.kind() == Kind::Capture, |table| table.restructured_in > 0);
        if !may_have_moved {
            return Ok(now);
        } else if let Some(input) = self.view.inputs.iter().find(|input| input.name == read.table.name) {
            return Ok(if read.kind() == Kind::Capture { input.columns.clone() } else { now });
        }
        let own = column_names(self.entry);
        match by_position {
            ByPosition::Shown if self.is_one_star() && own.iter().all(|column| now.contains(column)) => Ok(own),
            ByPosition::Shown if self.starts_with_star() || now.iter().all(|column| own.contains(column)) => {
                let others = now.iter().filter(|column| !own.contains(column));
                Ok(own.iter().filter(|column| now.contains(column)).chain(others).cloned().collect())
            }
            ByPosition::Never | ByPosition::Shown => Ok(now),
            ByPosition::Matched if now.is_empty() || own.windows(now.len()).any(|part| part == now) => Ok(now),
            _ if now.len() == 1 => Ok(now),
            _ => Err(self.refusal(&format!("the order of the columns of \"{}\"", read.table.name))),
        }
    }

    /// Whether the view has all columns of what it reads, so that any other is new.
    fn is_one_star(&self) -> bool {
        let query = self.view.query.to_lowercase();
        let rest = query.strip_prefix("select * from").or(query.strip_prefix("table "));
        rest.is_some_and(|rest| !["select", "from", "using"].iter().any(|word| rest.contains(word)))
    }

    /// Whether its first select list may have a `*`, so that its own columns tell an order.
    fn starts_with_star(&self) -> bool {
        self.view.query.to_lowercase().split("from").next().is_some_and(|list| list.contains('*'))
    }

    fn refusal(&self, unknown: &str) -> Error {
        let name = &self.entry.table.name;
        let statement = format!("CREATE OR REPLACE VIEW {} AS {}", quote_relation(name), self.view.query);
        Error::new(
            Code::new(b"55000"),
            format!("an earlier version made view \"{name}\", and did not record {unknown}"),
        )
        .with_hint(format!("See that its query still means what it should, and make it again: {statement}"))
    }
}
