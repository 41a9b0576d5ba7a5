//! Renames between a capture and its scenarios.
//!
//! The tables and columns get other names just before the capture is made, and their own again just after. So only the
//! capture's text has the other names, and PostgreSQL need not know of them.

use super::Case;
use crate::random::Random;
use crate::sql::Table;

#[derive(Clone, Debug)]
pub enum Rename {
    Table {
        from: String,
        to: String,
    },
    /// In every table that has it.
    Column {
        from: String,
        to: String,
    },
}

/// A new name for a table or a column, or the steps by which two swap theirs.
pub fn draw(random: &mut Random, tables: &[Table]) -> Vec<Rename> {
    let table = |from: &str, to: &str| Rename::Table { from: from.into(), to: to.into() };
    let column = |from: &str, to: &str| Rename::Column { from: from.into(), to: to.into() };
    let (one, other) = (&random.pick(tables).name, &random.pick(tables).name);
    let former = &format!("{one}_former");
    match random.between(0..=3) {
        0 if one != other && !one.contains('.') => vec![table(one, former), table(other, one), table(former, other)],
        0 | 1 => vec![table(one, former)],
        2 => vec![column("num0", "former")],
        _ => vec![column("id", "former"), column("k", "id"), column("former", "k")],
    }
}

impl Case {
    /// The statements that come before the capture, and those that undo them after it.
    pub fn renamings(&self) -> (Vec<String>, Vec<String>) {
        let names = |table: &Table| (table.name.clone(), table.columns.iter().map(|it| it.name.clone()).collect());
        let mut tables: Vec<(String, Vec<String>)> = self.tables.iter().map(names).collect();
        let (mut before, mut after) = (Vec::new(), Vec::new());
        let bare = |name: &str| name.split_once('.').map_or(name, |(_, bare)| bare).to_owned();
        for rename in &self.renames {
            for (table, columns) in &mut tables {
                match rename {
                    Rename::Table { from, to } if table == from => {
                        before.push(format!("ALTER TABLE {from} RENAME TO {}", bare(to)));
                        after.insert(0, format!("ALTER TABLE {to} RENAME TO {}", bare(from)));
                        table.clone_from(to);
                    }
                    Rename::Column { from, to } if let Some(column) = columns.iter_mut().find(|it| *it == from) => {
                        before.push(format!("ALTER TABLE {table} RENAME {from} TO {to}"));
                        after.insert(0, format!("ALTER TABLE {table} RENAME {to} TO {from}"));
                        column.clone_from(to);
                    }
                    _ => {}
                }
            }
        }
        (before, after)
    }

    /// The text with the names that hold while the capture is made.
    pub(super) fn with_former_names(&self, text: String) -> String {
        self.renames.iter().fold(text, |text, (Rename::Table { from, to } | Rename::Column { from, to })| {
            replace_name(&text, from, to)
        })
    }
}

fn replace_name(text: &str, from: &str, to: &str) -> String {
    let is_in_name = |sign: char| sign.is_alphanumeric() || sign == '_';
    let (mut replaced, mut done) = (String::new(), 0);
    for (start, _) in text.match_indices(from) {
        let end = start + from.len();
        if !text[..start].ends_with(is_in_name) && !text[end..].starts_with(is_in_name) {
            replaced.extend([&text[done..start], to]);
            done = end;
        }
    }
    replaced + &text[done..]
}
