//! What a scenario does to a plan that is *open*: one that still has its parameters, `Vary`s and scans of inserted rows.

use std::collections::BTreeMap;

use exact::{Column, Expr, Function, Result, Type, Value, ZoneRules};
use serde::{Deserialize, Serialize};

use crate::build::{choose, is_true, listed, name, not, union};
use crate::{Fresh, Plan, Source, Vary};

/// Stands among a [`Vary`]'s columns, as if it were a position in the table, for whether an outer join's partner is there.
pub const PRESENT: usize = usize::MAX;

/// The columns that hold a table's values, by position.
pub type Row = BTreeMap<usize, Column>;

/// One statement. A column in its expressions is numbered by its position in the table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    /// Each value is already of its column's type, with the checks of an assignment.
    Update {
        set: Vec<(usize, Expr)>,
        condition: Expr,
    },
    Delete {
        condition: Expr,
    },
    /// Whole rows, as they would be stored.
    Insert {
        rows: Vec<Vec<Value>>,
    },
}

impl Edit {
    /// What picks its rows, unless it brings them.
    pub fn condition(&self) -> Option<&Expr> {
        if let Edit::Update { condition, .. } | Edit::Delete { condition } = self { Some(condition) } else { None }
    }

    /// These rules, and those of the time zones that it may look up.
    pub fn zone_rules(&self, mut rules: ZoneRules) -> ZoneRules {
        let set = if let Edit::Update { set, .. } = self { &set[..] } else { &[] };
        set.iter().map(|(_, value)| value).chain(self.condition()).for_each(|expr| rules.include(expr));
        rules
    }
}

/// A scenario, in a form that fits any copy of an open plan and any part of one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Edits {
    /// In order, each with the class that it fits. They insert nothing.
    pub statements: Vec<(usize, Edit)>,
    /// By table, the rows of each `INSERT` as later statements leave them, with all the table's columns.
    pub inserted: BTreeMap<String, Vec<Plan>>,
    /// Parameters beyond these stay open.
    pub parameters: Vec<Value>,
}

impl Edits {
    /// The ordinary plan that an open one is under this scenario.
    pub fn fill(&self, open: Plan) -> Result<Plan> {
        let mut fresh = Fresh::after([&open]);
        open.rewrite(&mut |operator| self.fill_operator(operator, &mut fresh))
    }

    /// The same for the topmost operator alone.
    pub fn fill_operator(&self, mut operator: Plan, fresh: &mut Fresh) -> Result<Plan> {
        for expr in operator.exprs_mut().into_iter().filter(|expr| expr.has_parameter()) {
            *expr = with_parameters(expr, &self.parameters)?;
        }
        Ok(match operator {
            Plan::Vary { input, vary } => {
                let mut rows = Edited::before(*input, &vary);
                self.at(&vary).for_each(|(scope, edit)| rows.edit(edit, scope, fresh));
                let name = |plan: Plan, (at, column): &(usize, Column)| plan.extend(*column, rows.row[at].into());
                vary.after.iter().fold(rows.plan.take(), name)
            }
            Plan::Scan { source: Source::Inserted(table), columns } => {
                let branch = |rows: &Plan| {
                    let rows = rows.renumbered(fresh);
                    let all = rows.columns();
                    let whole = if let Plan::Keep { input, .. } = rows { *input } else { rows };
                    whole.keep(columns.iter().map(|(position, _)| all[*position]).collect())
                };
                let branches = self.inserted.get(&table).into_iter().flatten().map(branch).collect();
                union(branches, columns.iter().map(|(_, column)| *column).collect())
            }
            Plan::Union { inputs, columns } => union(inputs, columns),
            Plan::Filter { input, mut conditions } => {
                conditions.retain(|condition| *condition != true.into());
                input.filter(conditions)
            }
            other => other,
        })
    }

    /// The statements that act at a `Vary`, each with the column that tells whether a row is in its scope.
    pub fn at<'a>(&'a self, vary: &'a Vary) -> impl Iterator<Item = (Option<Column>, &'a Edit)> {
        self.statements.iter().filter_map(|(class, edit)| {
            vary.classes.iter().find(|(acting, _)| acting == class).map(|(_, scope)| (*scope, edit))
        })
    }

    /// These rules, and those of the time zones that it may look up.
    pub fn zone_rules(&self, rules: ZoneRules) -> ZoneRules {
        let rules = self.statements.iter().fold(rules, |rules, (_, edit)| edit.zone_rules(rules));
        self.inserted.values().flatten().fold(rules, |rules, rows| rows.zone_rules(rules))
    }
}

/// The expression with the values of those of its parameters that have one.
pub fn with_parameters(expr: &Expr, parameters: &[Value]) -> Result<Expr> {
    let mut filled = expr.clone();
    filled.replace(&mut |part| match part {
        Expr::Parameter(index, ty) => parameters.get(*index).map(|value| Expr::Literal(value.clone(), *ty)),
        _ => None,
    });
    if expr.has_parameter() { filled.simplify() } else { Ok(filled) }
}

/// An expression over a table's positions, as one over the row's columns.
pub fn over(expr: &Expr, row: &Row) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |part| match part {
        Expr::Column(column) => Some(row[&(column.id as usize)].into()),
        _ => None,
    });
    expr
}

/// Rows of a table, part of the way through a scenario.
pub struct Edited {
    pub plan: Plan,
    /// The columns that hold the current values.
    pub row: Row,
}

impl Edited {
    /// The input of a `Vary`.
    pub fn before(plan: Plan, vary: &Vary) -> Edited {
        Edited { plan, row: vary.before.iter().copied().collect() }
    }

    /// Whole rows of a table whose columns have these types.
    pub fn values(types: impl Iterator<Item = Type>, rows: &[Vec<Value>], fresh: &mut Fresh) -> Edited {
        let row: Row = types.map(|ty| fresh.column(ty)).enumerate().collect();
        Edited { plan: listed(&Vec::from_iter(row.values().copied()), rows, fresh), row }
    }

    /// Whether a statement's condition picks the row, which it cannot if the row is not `within` reach.
    pub fn picks(&self, condition: &Expr, within: Option<Column>) -> Expr {
        let own = (*condition != true.into()).then(|| over(condition, &self.row));
        Expr::all(self.row.get(&PRESENT).copied().into_iter().chain(within).map(Expr::from).chain(own))
    }

    /// Gives the picked rows new values, all computed from the old ones.
    pub fn update(&mut self, set: &[(usize, Expr)], mut picked: Expr, fresh: &mut Fresh) {
        if set.len() > 1 && picked != true.into() {
            picked = name(&mut self.plan, picked, fresh).into();
        }
        let old = self.row.clone();
        let mut assign = |position: usize, value: Expr| {
            let value =
                if picked == true.into() { value } else { choose(picked.clone(), value, old[&position].into()) };
            let column = name(&mut self.plan, value, fresh);
            self.row.insert(position, column);
            column
        };
        // PostgreSQL computes all of a row's values before it checks any for NULL, which decides the error that it gives.
        let mut checks = vec![];
        for (position, value) in set {
            match over(value, &old) {
                Expr::Call { function: function @ Function::NotNull(_), mut args, ty } if set.len() > 1 => {
                    let args = vec![assign(*position, args.remove(0)).into()];
                    checks.push((*position, Expr::Call { function, args, ty }));
                }
                value => _ = assign(*position, value),
            }
        }
        checks.into_iter().for_each(|(position, check)| _ = assign(position, check));
    }

    pub fn edit(&mut self, edit: &Edit, within: Option<Column>, fresh: &mut Fresh) {
        match edit {
            Edit::Update { set, condition } => self.update(set, self.picks(condition, within), fresh),
            Edit::Delete { condition } if self.row.contains_key(&PRESENT) => {
                self.update(&[(PRESENT, false.into())], self.picks(condition, within), fresh);
            }
            Edit::Delete { condition } => {
                let survives = not(is_true(self.picks(condition, within)));
                self.plan = self.plan.take().filter(vec![survives]);
            }
            Edit::Insert { .. } => {}
        }
    }
}
