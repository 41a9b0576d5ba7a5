//! What a capture has to keep of its tables, to check declared scenarios once those are gone.

use std::collections::{BTreeMap, BTreeSet};

use language::{Action, Declaration};
use statement::Scope;
use tables::{Id, Rule};

use crate::Touch;

/// By table, the positions of the stored columns that a constraint compares after some declared statement.
pub fn columns_compared(scope: &Scope, declaration: &Declaration) -> BTreeMap<String, BTreeSet<usize>> {
    let tables = declaration.tables.keys().filter_map(|name| Some((name, &scope.stored.get(name)?.entry)));
    let tables = tables.filter(|(_, entry)| entry.constraints().is_some());
    let tables = BTreeMap::from_iter(tables.map(|(name, entry)| (entry.id, (name, entry.constrained()))));
    let mut compared = BTreeMap::<String, BTreeSet<usize>>::new();
    let mut add = |table: Id, columns: &[Id]| {
        if let Some((name, table)) = tables.get(&table).filter(|(_, table)| table.has_all(columns)) {
            compared.entry(name.to_string()).or_default().extend(table.positions(columns));
        }
    };
    for (name, table) in tables.values() {
        for class in declaration.classes.iter().filter(|class| class.table == **name) {
            let touch = match &class.action {
                Action::Update(set) => Touch::Sets(set.iter().map(|(position, _)| *position).collect()),
                Action::Delete => Touch::Deletes,
                Action::Insert => Touch::Inserts,
            };
            for own in table.constraints.enforced() {
                let adds = touch.adds_to(table, &own.columns);
                let is_compared = match own.rule {
                    Rule::Key { .. } => adds || (touch.removes_a_key(table) && touch.removes_from(table, &own.columns)),
                    _ => adds && class.action != Action::Insert,
                };
                if is_compared {
                    add(table.id, &own.columns);
                }
                if adds && let Rule::References { parent, key, .. } = &own.rule {
                    add(parent.id, key);
                }
            }
            for (_, child) in tables.values() {
                for own in child.constraints.enforced() {
                    if let Rule::References { parent, key, .. } = &own.rule
                        && parent.id == table.id
                        && touch.removes_from(table, key)
                    {
                        add(child.id, &own.columns);
                    }
                }
            }
        }
    }
    compared
}
