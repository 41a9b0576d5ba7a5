//! The terms that a run's filters have found. A patch reads the changed terms twice, as they were and as they are, and
//! need look for them only once.

use algebra::{Plan, Source};
use exact::{Column, Expr};

use crate::context::Context;
use crate::frame::Frame;
use crate::strips::RowSet;

/// A run remembers no more strips than this.
const STRIPS_MAX: usize = 1 << 19;

/// Conditions on a source, whose columns are named by their positions.
type Question = (Source, Vec<Expr>);

#[derive(Default)]
pub struct Sifted {
    /// With the rows that were left of each of the source's frames, if those are known.
    answers: Vec<(Question, Vec<Option<RowSet>>)>,
    strips: usize,
}

impl Sifted {
    /// The number of a filter that reads terms as they are stored. Equal filters get the same.
    pub fn number(&mut self, input: &Plan, conditions: &[Expr]) -> Option<usize> {
        let (source, columns) = match input {
            Plan::Keep { input, .. } => return self.number(input, conditions),
            Plan::Scan { source: source @ Source::Terms(_), columns } => (source, columns),
            _ => return None,
        };
        let mut stored = |part: &Expr| {
            let (position, own) = columns.iter().find(|(_, own)| *part == Expr::Column(*own))?;
            Some(Column { id: *position as u32, ty: own.ty }.into())
        };
        let mut question = (source.clone(), conditions.to_vec());
        question.1.iter_mut().for_each(|condition| condition.replace(&mut stored));
        self.answers.iter().position(|(own, _)| *own == question).or_else(|| {
            self.answers.push((question, vec![]));
            Some(self.answers.len() - 1)
        })
    }
}

/// Applies the filter with this number to the frame at that place in its source.
pub fn filter(frame: &mut Frame, conditions: &[Expr], number: Option<usize>, place: usize, context: &mut Context) {
    if let Some(rows) = number.and_then(|number| context.sifted.answers[number].1.get(place)?.clone()) {
        return frame.narrow_to(rows, context);
    }
    let before = frame.live_rows();
    conditions.iter().for_each(|condition| frame.filter(condition, context));
    let Sifted { answers, strips } = &mut context.sifted;
    if let Some((_, answers)) = number.map(|number| &mut answers[number]).filter(|(_, own)| own.len() == place) {
        let rows = (!frame.has_steps() && frame.live_rows() < before && *strips < STRIPS_MAX).then(|| frame.live());
        *strips += rows.as_ref().map_or(0, |rows| rows.strips.len());
        answers.push(rows);
    }
}
