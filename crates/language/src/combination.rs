//! Lines of `ALLOW` that combine.
//!
//! The lines of one table that have the same scope keep their columns side by side in the same terms. So a statement
//! may set any column that one of them sets, and read any that one of them has. That is declared as further classes:
//!
//! ```text
//! UPDATE calls SET discount BY (kind)       UPDATE calls SET discount, seconds BY (kind, day)
//! UPDATE calls SET seconds BY ()        →
//! DELETE FROM calls BY (day)                DELETE FROM calls BY (discount, seconds, kind, day)
//! ```

use std::collections::{BTreeMap, BTreeSet};

use exact::Value;

use crate::{Action, Class, Declaration, Domain};

impl Declaration {
    /// Adds the combinations that allow more than any one line. They come last, so no line changes its place.
    pub(crate) fn combine_lines(&mut self) {
        let lines = Vec::from_iter(self.classes.iter().filter(|class| class.action != Action::Insert).cloned());
        for line in &lines {
            let group = || lines.iter().filter(|other| other.table == line.table && other.scope == line.scope);
            let read: BTreeSet<usize> = group().flat_map(Class::readable).collect();
            let action = if line.action == Action::Delete { Action::Delete } else { setting_all(group()) };
            let mut class = Class::of(&self.tables[&line.table], action, Some(&read));
            (class.scope, class.is_combination) = (line.scope.clone(), true);
            class.text.extend(line.scope_text().map(|scope| format!(" WHERE {scope}")));
            if !self.classes.iter().any(|known| allow_the_same(known, &class)) {
                self.classes.push(class);
            }
        }
    }
}

fn allow_the_same(a: &Class, b: &Class) -> bool {
    let set = |class: &Class| BTreeMap::from_iter(class.set().iter().cloned());
    let is_same_verb = std::mem::discriminant(&a.action) == std::mem::discriminant(&b.action);
    is_same_verb && (&a.table, &a.scope, set(a), a.readable()) == (&b.table, &b.scope, set(b), b.readable())
}

fn setting_all<'a>(lines: impl Iterator<Item = &'a Class>) -> Action {
    let mut set = BTreeMap::<usize, Domain>::new();
    for (position, domain) in lines.flat_map(Class::set) {
        set.entry(*position).and_modify(|known| *known = holding_both(known, domain)).or_insert(domain.clone());
    }
    Action::Update(set.into_iter().collect())
}

/// The least domain that has the values of two.
fn holding_both(a: &Domain, b: &Domain) -> Domain {
    let mut values: Vec<Value> = vec![];
    for domain in [a, b] {
        match domain {
            Domain::Any => return Domain::Any,
            Domain::List(own) => values.extend(Vec::from_iter(own.iter().filter(|it| !values.contains(it)).cloned())),
            Domain::Between(low, high) => values.extend([low.clone(), high.clone()]),
        }
    }
    if matches!((a, b), (Domain::List(_), Domain::List(_))) {
        return Domain::List(values);
    } else if values.contains(&Value::Null) {
        return Domain::Any;
    }
    values.sort_by(Value::compare);
    Domain::Between(values[0].clone(), values[values.len() - 1].clone())
}
