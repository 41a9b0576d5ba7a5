//! What a scenario may alter in a pass, as far as that can be told without reading a row.

use algebra::{Edit, Edited, JoinKind, PRESENT, Plan, Vary, build, with_parameters};
use exact::{Columns, Expr, Result};

use crate::partners::between;
use crate::pass::{Pass, Probe};
use crate::scene::{Scene, View};

/// Why a row of the source may give something else.
pub enum Cause {
    /// It has changed, in a column that is read.
    Source,
    /// At the baseline, this holds of a row that it brings to the step at this place.
    Holds(usize, Expr),
    /// At the baseline, it brings a row to the join at this place that a changed row matches, or did.
    Partner(usize),
    /// Any may.
    Unknown,
}

#[derive(Default)]
pub struct Altered {
    /// What the node makes its rows of.
    pub wanted: Columns,
    /// Those whose values may differ in a row of the source that stays.
    pub columns: Columns,
    /// Whether such a row may give more or fewer rows.
    pub has_membership: bool,
    /// By step, whether it has a link that still holds.
    pub links: Vec<bool>,
    pub causes: Vec<Cause>,
}

impl Altered {
    pub fn of(pass: &Pass, wanted: &Columns, scene: &Scene) -> Result<Altered> {
        let (mut altered, read) = (Altered { wanted: wanted.clone(), ..Altered::default() }, pass.read_from(0, wanted));
        if let Some(change) = scene.change(pass.from) {
            altered.columns = change.altered.clone();
            altered.causes.extend(altered.is_among(&read).then_some(Cause::Source));
        }
        for (at, step) in pass.steps.iter().enumerate() {
            let set = Vec::from_iter(step.operator.exprs().into_iter().filter(|expr| scene.has_new_parameter(expr)));
            for expr in &set {
                altered.causes.push(parameter_cause(at, &step.operator, expr, scene)?);
            }
            let mut is_linked = false;
            match (&step.operator, &step.probe) {
                (_, Some(probe)) => is_linked = altered.probe((at, probe), &read, !set.is_empty(), scene),
                (Plan::Vary { vary, .. }, _) => altered.vary(at, vary, scene),
                (operator, _) if !set.is_empty() || altered.is_among(&operator.reads()) => {
                    altered.columns.extend(operator.defines());
                    altered.has_membership |= !matches!(operator, Plan::Extend { .. });
                }
                _ => {}
            }
            altered.links.push(is_linked);
        }
        Ok(altered)
    }

    pub fn is_among(&self, columns: &Columns) -> bool {
        !self.columns.is_disjoint(columns)
    }

    fn vary(&mut self, at: usize, vary: &Vary, scene: &Scene) {
        let statements = Vec::from_iter(scene.edits(View::After).at(vary));
        let is_lifted = vary.before.iter().any(|(position, _)| *position == PRESENT);
        let sets = |edit: &Edit, position: usize| match edit {
            Edit::Update { set, .. } => set.iter().any(|(own, _)| *own == position),
            _ => position == PRESENT,
        };
        let mut acts = !is_lifted && statements.iter().any(|(_, edit)| matches!(edit, Edit::Delete { .. }));
        self.has_membership |= acts;
        for (position, after) in &vary.after {
            let is_set = statements.iter().any(|(_, edit)| sets(edit, *position));
            if is_set || vary.before.iter().any(|(own, before)| own == position && self.columns.contains(before)) {
                self.columns.insert(*after);
            }
            acts |= is_set;
        }
        if acts {
            // The first statement that picks a row sees it as it was.
            let rows = Edited::before(Plan::unit(), vary);
            let picks = |(scope, edit): (_, &Edit)| Some(Cause::Holds(at, rows.picks(edit.condition()?, scope)));
            self.causes.extend(statements.into_iter().filter_map(picks));
        }
    }

    /// Tells whether its link holds.
    fn probe(&mut self, (at, probe): (usize, &Probe), read: &Columns, has_new_parameter: bool, scene: &Scene) -> bool {
        let (change, right) = (scene.change(probe.right), &scene.nodes[probe.right]);
        let (has_gone, has_tail) = (change.is_some_and(|it| !it.gone.is_empty()), probe.has_new_candidates(scene));
        self.columns.extend(change.iter().flat_map(|change| &change.altered));
        let is_altered = |expr: &Expr| self.is_among(&expr.columns());
        let has_other_keys = probe.keys.iter().any(|key| is_altered(&key.left) || is_altered(&key.right));
        let has_other_order = right.first_match.as_ref().is_some_and(|first| self.is_among(&first.deciding));
        let has_other_tests = has_other_order || probe.rest.iter().any(is_altered);
        // A test of existence or a first match may have further partners, of which the link knows nothing.
        let is_link_lost = (probe.takes_first || probe.link.as_ref().is_some_and(|link| link.has_all_tested))
            && (has_other_tests || (has_gone && (probe.takes_first || probe.kind.is_existence_test())));
        let has_other_partners = has_tail || has_new_parameter || has_other_keys || is_link_lost;
        let has_other_matches = has_other_partners || has_gone || has_other_tests;
        match probe.kind {
            JoinKind::Mark(column) => self.columns.extend(has_other_matches.then_some(column)),
            kind => {
                self.has_membership |= has_other_matches && !(probe.takes_first && kind == JoinKind::Left);
                if has_other_partners || (has_other_matches && kind == JoinKind::Left) {
                    self.columns.extend(right.columns.iter().copied().chain([right.number]));
                }
            }
        }
        if has_gone || has_tail || has_other_order || change.is_some_and(|change| !change.altered.is_disjoint(read)) {
            self.causes.push(Cause::Partner(at));
        }
        probe.link.is_some() && !has_other_partners
    }
}

/// For an expression of this operator that has a new parameter.
fn parameter_cause(at: usize, operator: &Plan, expr: &Expr, scene: &Scene) -> Result<Cause> {
    let [old, new] = [View::Before, View::After].map(|view| with_parameters(expr, &scene.edits(view).parameters));
    Ok(match operator {
        Plan::Filter { .. } => Cause::Holds(at, Expr::all(between(&[old?], &[new?]))),
        Plan::Extend { .. } if !expr.ty().has_synonyms() => Cause::Holds(at, build::not(build::same(old?, new?))),
        _ => Cause::Unknown,
    })
}
