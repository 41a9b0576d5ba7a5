//! The rows of a pass's source that get through its filters at the baseline.
//!
//! While a scenario leaves those filters alone, only these rows are run, and without the filters. A leaf has them first.

use algebra::{Edit, Plan};
use exact::{Column, Expr, Result, lanes};
use keys::ranks::ABSENT;
use term_executor::factored::{RowSet, Table};

use crate::altered::Altered;
use crate::marks::Marks;
use crate::node::Node;
use crate::pass::Pass;
use crate::scene::{Scene, View};

/// Fewer rows are soon filtered.
const ROWS_MIN: usize = 1 << 11;

pub struct Passing {
    /// The places of the filters that have one outcome for each row. There is at least one.
    filters: Vec<usize>,
    /// By part.
    rows: Vec<RowSet>,
}

/// The places of a pass's filters, and by the number of each row, zero if it gets through them and otherwise `ABSENT`.
pub type Verdicts = (Vec<usize>, Vec<u32>);

impl Passing {
    pub fn find(pass: &Pass, scene: &mut Scene) -> Result<Option<Verdicts>> {
        let is_by_row = |at: &usize| {
            let operator = &pass.steps[*at].operator;
            matches!(operator, Plan::Filter { .. }) && !pass.may_have_several(*at, operator.reads())
        };
        let filters = Vec::from_iter((0..pass.steps.len()).filter(is_by_row));
        if filters.is_empty() || scene.nodes[pass.from].rows() < scene.thresholds().shrink(ROWS_MIN) {
            return Ok(None);
        }
        let all = Expr::all(filters.iter().flat_map(|at| pass.steps[*at].operator.exprs()).cloned());
        let find = |table: &Table, names: &[Column]| {
            let truths = table.vector(names[0]).truths();
            truths.iter().map(|passes| if passes { 0 } else { ABSENT }).collect()
        };
        Ok(pass.number_rows((pass.steps.len(), &[all]), find, scene)?.map(|verdicts| (filters, verdicts)))
    }

    pub fn new((filters, verdicts): Verdicts, from: &Node) -> Passing {
        let rows = lanes::set_places(&lanes::test(&verdicts, |verdict| verdict != ABSENT));
        Passing { filters, rows: Marks::of_rows(from, &rows).into_parts() }
    }

    /// Whether the same rows get through under the scenario, and no other can fail before it is dropped.
    pub fn holds(&self, pass: &Pass, altered: &Altered, scene: &Scene) -> bool {
        let differs = |expr: &Expr| altered.is_among(&expr.columns()) || scene.has_new_parameter(expr);
        let can_fail = |edit: &Edit| {
            let set = if let Edit::Update { set, .. } = edit { &set[..] } else { &[] };
            set.iter().map(|(_, value)| value).chain(edit.condition()).any(Expr::can_fail)
        };
        pass.steps[..=self.filters[self.filters.len() - 1]].iter().enumerate().all(|(at, step)| match &step.operator {
            Plan::Vary { vary, .. } => !scene.edits(View::After).at(vary).any(|(_, edit)| can_fail(edit)),
            Plan::Series { .. } => false,
            operator if self.filters.contains(&at) => !operator.exprs().into_iter().any(differs),
            // A row that was dropped before may now come to it.
            operator => {
                !operator.exprs().into_iter().any(|expr| expr.can_fail() && (altered.has_membership || differs(expr)))
            }
        })
    }

    /// Takes the other rows out of some, and notes among the links that the filters are not needed.
    pub fn apply(&self, marks: &mut Marks, links: &mut [bool], from: &Node) {
        let own = Marks::from_iter(self.rows.iter().cloned());
        *marks = if marks.count() == from.rows() { own } else { marks.and(&own) };
        self.filters.iter().for_each(|at| links[*at] = true);
    }

    pub fn size_bytes(&self) -> usize {
        self.rows.iter().map(|rows| size_of_val(&rows.strips[..])).sum()
    }
}
