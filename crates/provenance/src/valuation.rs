//! What a scenario does to the variables, and how that turns a residual into an ordinary plan.

use algebra::{Edited, Edits, Fresh, Plan, Source, Vary, with_parameters};
use exact::{Column, Expr, Result, Value};
use language::{Declaration, Edit};

use crate::classes::Line;
use crate::footprint::{Access, Footprint};
use crate::resolution::Resolution;
use crate::vary::positions;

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

    /// What it does to an open plan.
    pub fn edits(&self) -> Edits {
        let mut all = Edits { parameters: self.parameters.clone(), ..Edits::default() };
        let table_of = |class: &usize| &self.declaration.classes[*class].table;
        for (index, (class, edit)) in self.edits.iter().enumerate() {
            let Edit::Insert { rows } = edit else {
                all.statements.push((*class, (*edit).clone()));
                continue;
            };
            let (table, fresh) = (table_of(class), &mut Fresh::default());
            let mut rows = Edited::values(self.declaration.tables[table].columns.iter().map(|it| it.ty), rows, fresh);
            let later = self.edits[index + 1..].iter().filter(|(class, _)| table_of(class) == table);
            later.for_each(|(_, later)| rows.edit(later, None, fresh));
            all.inserted.entry(table.clone()).or_default().push(rows.plan.keep(rows.row.into_values().collect()));
        }
        all
    }

    /// Fills in the plan's parameters, `Vary`s and inserted rows. Parameters beyond the declared ones stay open.
    pub(crate) fn apply(&self, plan: Plan) -> Result<Plan> {
        self.edits().fill(plan)
    }

    /// The same for the topmost operator alone.
    pub(crate) fn fill(&self, node: Plan, fresh: &mut Fresh) -> Result<Plan> {
        match node {
            Plan::Vary { .. } | Plan::Scan { source: Source::Inserted(_), .. } => self.edits(),
            _ => Edits { parameters: self.parameters.clone(), ..Edits::default() },
        }
        .fill_operator(node, fresh)
    }

    /// Fails if a constant of the query does, once it has the parameters' values.
    pub fn check_constants(&self, query: &Plan) -> Result<()> {
        query.exprs().into_iter().filter(|expr| expr.can_fail()).try_for_each(|expr| self.filled(expr).map(drop))?;
        query.inputs().into_iter().try_for_each(|input| self.check_constants(input))
    }

    /// The expression with its parameters' values.
    pub(crate) fn filled(&self, expr: &Expr) -> Result<Expr> {
        with_parameters(expr, &self.parameters)
    }
}
