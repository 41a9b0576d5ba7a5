//! What a scenario does to the variables, and how that turns a residual into an ordinary plan.

use std::collections::BTreeSet;

use algebra::{Fresh, Plan, Source, Vary};
use exact::{Column, Expr, Function, Result, Value};
use language::{Declaration, Edit, Table};

use crate::build::{choose, is_true, name, not, union};
use crate::classes::{Line, parameters_in};
use crate::footprint::{Access, Footprint};
use crate::lift::PRESENT;
use crate::resolution::Resolution;
use crate::vary::{Row, fresh_row, over, positions};

/// An admitted scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct Valuation<'a> {
    pub(crate) declaration: &'a Declaration,
    /// In order, each with the class that it fits.
    pub(crate) edits: Vec<(usize, &'a Edit)>,
    /// A value for every parameter.
    pub(crate) parameters: Vec<Value>,
}

impl<'a> Valuation<'a> {
    /// The one that changes nothing.
    pub fn baseline(declaration: &'a Declaration) -> Valuation<'a> {
        let parameters = declaration.parameters.iter().map(|parameter| parameter.default.clone()).collect();
        Valuation { declaration, edits: vec![], parameters }
    }

    pub fn parameters(&self) -> &[Value] {
        &self.parameters
    }

    /// All that it does not leave at the baseline.
    pub(crate) fn footprint(&self) -> Footprint {
        let mut footprint = Footprint::default();
        for (index, (parameter, value)) in self.declaration.parameters.iter().zip(&self.parameters).enumerate() {
            footprint.classes.extend((parameter.default != *value).then_some(Line::Parameter(index)));
        }
        for (class, edit) in &self.edits {
            match edit {
                Edit::Update { set, condition } => {
                    let reads = set.iter().map(|(_, value)| value).chain([condition]).flat_map(positions);
                    footprint.add_edit(*class, set.iter().map(|(position, _)| *position).collect(), reads);
                }
                Edit::Delete { condition } => footprint.add_edit(*class, vec![], positions(condition)),
                Edit::Insert { .. } => footprint.add_edit(*class, vec![], []),
            }
            let (set, condition) = match edit {
                Edit::Update { set, condition } => (&set[..], condition),
                Edit::Delete { condition } => (&[][..], condition),
                Edit::Insert { .. } => continue,
            };
            let mut note = |position: usize, own: Resolution| {
                let known = footprint.resolutions.entry(Access::Reads { class: *class, position }).or_insert(own);
                *known = known.and(own);
            };
            set.iter().for_each(|(position, _)| note(*position, Resolution::Full));
            for read in set.iter().map(|(_, value)| value).chain([condition]) {
                Resolution::of_uses(read, &mut |column, own| note(column.id as usize, own));
            }
        }
        footprint.resolutions.retain(|_, own| *own != Resolution::Full);
        footprint
    }

    /// The statements that act at a `Vary`, each with the condition that a row is in its scope.
    pub(crate) fn edits_at<'v>(&'v self, vary: &'v Vary) -> impl Iterator<Item = (Option<Column>, &'a Edit)> + 'v {
        self.edits.iter().filter_map(|(class, edit)| {
            vary.classes.iter().find(|(acting, _)| acting == class).map(|(_, scope)| (*scope, *edit))
        })
    }

    /// Fills in the plan's parameters, `Vary`s and inserted rows. Parameters beyond the declared ones stay open.
    pub(crate) fn apply(&self, plan: Plan) -> Result<Plan> {
        let mut fresh = Fresh::after([&plan]);
        plan.rewrite(&mut |node| self.fill(node, &mut fresh))
    }

    /// The same for the topmost operator alone.
    pub(crate) fn fill(&self, mut node: Plan, fresh: &mut Fresh) -> Result<Plan> {
        for expr in node.exprs_mut().into_iter().filter(|expr| !parameters_in(expr).is_empty()) {
            *expr = self.filled(expr)?;
        }
        Ok(match node {
            Plan::Vary { input, vary } => self.vary(*input, &vary, fresh),
            Plan::Scan { source: Source::Inserted(table), columns } => {
                self.inserted(&self.declaration.tables[&table], &columns, fresh)
            }
            Plan::Union { inputs, columns } => union(inputs, columns),
            Plan::Filter { input, mut conditions } => {
                conditions.retain(|condition| *condition != true.into());
                input.filter(conditions)
            }
            other => other,
        })
    }

    /// Fails if a constant of the query does, once it has the parameters' values.
    pub fn check_constants(&self, query: &Plan) -> Result<()> {
        query.exprs().into_iter().filter(|expr| expr.can_fail()).try_for_each(|expr| self.filled(expr).map(drop))?;
        query.inputs().into_iter().try_for_each(|input| self.check_constants(input))
    }

    /// The expression with its parameters' values.
    pub(crate) fn filled(&self, expr: &Expr) -> Result<Expr> {
        let mut filled = expr.clone();
        filled.replace(&mut |part| match part {
            Expr::Parameter(index, ty) => self.parameters.get(*index).map(|value| Expr::Literal(value.clone(), *ty)),
            _ => None,
        });
        if parameters_in(expr).is_empty() { Ok(filled) } else { filled.simplify() }
    }

    fn vary(&self, plan: Plan, vary: &Vary, fresh: &mut Fresh) -> Plan {
        let mut rows = Edited { plan, row: vary.before.iter().copied().collect() };
        for (scope, edit) in self.edits_at(vary) {
            rows.edit(edit, scope, fresh);
        }
        vary.after.iter().fold(rows.plan, |plan, (position, column)| plan.extend(*column, rows.row[position].into()))
    }

    /// The rows that the scenario inserts, as its later statements leave them.
    fn inserted(&self, table: &Table, wanted: &[(usize, Column)], fresh: &mut Fresh) -> Plan {
        let own = self.edits.iter().filter(|(class, _)| self.declaration.classes[*class].table == table.name);
        let edits: Vec<&Edit> = own.map(|(_, edit)| *edit).collect();
        let mut branches = vec![];
        for (index, edit) in edits.iter().enumerate() {
            let Edit::Insert { rows } = edit else { continue };
            let mut rows = Edited::values(table, rows, fresh);
            edits[index + 1..].iter().for_each(|later| rows.edit(later, None, fresh));
            let columns = wanted.iter().map(|(position, _)| rows.row[position]).collect();
            branches.push(rows.plan.keep(columns));
        }
        union(branches, wanted.iter().map(|(_, column)| *column).collect())
    }
}

/// Rows of a table, part of the way through a scenario.
pub(crate) struct Edited {
    pub plan: Plan,
    /// The columns that hold the current values.
    pub row: Row,
}

impl Edited {
    pub fn values(table: &Table, rows: &[Vec<Value>], fresh: &mut Fresh) -> Edited {
        let row = fresh_row(table, &(0..table.columns.len()).collect::<BTreeSet<_>>(), fresh);
        let literal = |(value, column): (&Value, &Column)| Expr::Literal(value.clone(), column.ty);
        let rows = rows.iter().map(|values| values.iter().zip(row.values()).map(literal).collect()).collect();
        Edited { plan: Plan::Values { columns: row.values().copied().collect(), rows }, row }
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
