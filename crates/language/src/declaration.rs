//! What `ALLOW (…)` declares. Columns are positions in their table, and expressions use [`Table::column`].

use std::collections::{BTreeMap, BTreeSet};

use exact::{Expr, Type, Value, ZoneRules};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Declared, Query, Relaxable, Table, quote, quote_relation};

/// `CREATE CAPTURE`, checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    pub query: Query,
    /// The limit that each of its columns is declared with.
    pub declared: Vec<Option<Declared>>,
    pub declaration: Declaration,
    /// If `WHY NOT` is declared.
    pub why_not: Option<Relaxable>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// Every table that the query reads or a class names, as it was when captured.
    pub tables: BTreeMap<String, Table>,
    pub classes: Vec<Class>,
    pub parameters: Vec<Parameter>,
}

/// An `UPDATE`, `DELETE` or `INSERT` line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Class {
    /// The line as written.
    pub text: String,
    pub table: String,
    pub action: Action,
    /// The columns that a statement may read besides those that it may set: all of them, if there was no `BY`.
    pub by: Vec<usize>,
    pub scope: Option<Expr>,
    /// Whether it is no line, but what several allow [together](Declaration::combine_lines).
    #[serde(default)]
    pub is_combination: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Update(Vec<(usize, Domain)>),
    Delete,
    Insert,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Without the `$`.
    pub name: String,
    pub ty: Type,
    /// The `n` of `varchar(n)`.
    pub max_chars: Option<u32>,
    pub default: Value,
    pub domain: Domain,
}

/// The values that a parameter or a column may be given. They have its type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Domain {
    Any,
    List(Vec<Value>),
    Between(Value, Value),
}

impl Definition {
    /// These rules, and those of the time zones that any part of it may look up.
    pub fn zone_rules(&self, rules: ZoneRules) -> ZoneRules {
        let plans = [&self.query.plan].into_iter().chain(self.why_not.as_ref().map(|relaxable| &relaxable.plan));
        plans.fold(self.declaration.zone_rules(rules), |rules, plan| plan.zone_rules(rules))
    }
}

impl Declaration {
    /// These rules, and those of the time zones that its scopes may look up.
    pub fn zone_rules(&self, mut rules: ZoneRules) -> ZoneRules {
        self.classes.iter().filter_map(|class| class.scope.as_ref()).for_each(|scope| rules.include(scope));
        rules
    }
}

impl Action {
    /// Gives these columns any values.
    pub fn setting(positions: impl IntoIterator<Item = usize>) -> Action {
        Action::Update(positions.into_iter().map(|position| (position, Domain::Any)).collect())
    }
}

impl Domain {
    pub fn contains(&self, value: &Value) -> bool {
        match self {
            Domain::Any => true,
            Domain::List(members) => members.iter().any(|member| member.compare(value).is_eq()),
            Domain::Between(low, high) => low.compare(value).is_le() && value.compare(high).is_le(),
        }
    }
}

impl Class {
    /// The class without a scope whose statements `read` these columns, or any. Its text leaves out the domains.
    pub fn of(table: &Table, action: Action, read: Option<&BTreeSet<usize>>) -> Class {
        let by = read.map_or_else(|| (0..table.columns.len()).collect(), |read| read.iter().copied().collect());
        let class =
            Class { text: String::new(), table: table.name.clone(), action, by, scope: None, is_combination: false };
        let (name, set) = (quote_relation(&table.name), class.settable());
        let column = |position: &usize| quote(&table.columns[*position].name);
        let others = class.by.iter().filter(|position| !set.contains(position)).map(column).join(", ");
        let by = read.map(|_| format!(" BY ({others})")).unwrap_or_default();
        let text = match class.action {
            Action::Update(_) if read.is_none() && set.len() == table.columns.len() && set.len() > 1 => {
                format!("UPDATE {name} SET *")
            }
            Action::Update(_) => format!("UPDATE {name} SET {}{by}", set.iter().map(column).join(", ")),
            Action::Delete => format!("DELETE FROM {name}{by}"),
            Action::Insert => format!("INSERT INTO {name}"),
        };
        Class { text, ..class }
    }

    /// The columns that it may set, each with the values that it may be given.
    pub fn set(&self) -> &[(usize, Domain)] {
        if let Action::Update(set) = &self.action { set } else { &[] }
    }

    /// The positions of those columns.
    pub fn settable(&self) -> Vec<usize> {
        self.set().iter().map(|(position, _)| *position).collect()
    }

    /// The positions of the columns that make up its variables.
    pub fn readable(&self) -> BTreeSet<usize> {
        match self.action {
            Action::Insert => BTreeSet::new(),
            _ => self.by.iter().copied().chain(self.settable()).collect(),
        }
    }

    /// Whether a `BY` was written for it that names the column. Without one a statement may read every column.
    pub fn is_by(&self, column: &str) -> bool {
        !self.is_combination && crate::parse::by_names(&self.text, column)
    }

    pub fn scope_text(&self) -> Option<String> {
        crate::parse::scope_text(&self.text)
    }
}
