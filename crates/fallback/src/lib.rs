//! What is tried instead after an error.
//!
//! Most quick ways have a plainer one behind them, which gives the same answer. So a quick way that is broken would pass
//! every test of answers. Two rules prevent that:
//!
//! * [`Fallback::answers`] alone says which [`Cause`]s each fallback is for, and none is for a bug.
//! * Each one that is taken is counted and logged. The tests' services fail on one that they did not expect.

use exact::{Cause, Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fallback {
    /// A subquery runs only if a row asks for it.
    Gates,
    /// A scenario's residual is read as it is, without the evaluator.
    PlainResidual,
    /// A scenario about a few keys goes the way of any other.
    AllKeys,
    /// A scenario does without the cached levels that lie beside their shards.
    CommittedLevel,
    /// The executor that can spill takes over.
    TableExecutor,
    /// The points of a sweep are asked one by one.
    PointByPoint,
    /// A level or a baseline is not cached.
    Uncached,
    /// A capture does without one of its coarser levels.
    FewerLevels,
    /// A query is cut into terms with fewer liberties.
    PlainerCut,
    /// Terms stay beside their shards.
    Unmerged,
    /// A capture keeps no terms for `WHY NOT`.
    NoRelaxedTerms,
    /// `WHY NOT` or `trace()` goes on with a plan that computes less ahead.
    PlainerInquiry,
    /// A refresh computes one table of terms again.
    Recomputed,
    /// A refresh makes the whole capture again.
    Afresh,
    /// A write or a refresh does without holding all its rows at once.
    InLots,
}

impl Fallback {
    /// Whether it may succeed where the quicker way has failed like this.
    pub fn answers(self, error: &Error) -> bool {
        use Fallback::*;
        let those: &[Fallback] = match error.cause() {
            Cause::Data | Cause::Unsupported | Cause::AmbiguousDate => &[
                Gates,
                PlainResidual,
                AllKeys,
                PointByPoint,
                Uncached,
                FewerLevels,
                PlainerCut,
                NoRelaxedTerms,
                PlainerInquiry,
                Afresh,
            ],
            Cause::Declined => {
                &[PlainResidual, AllKeys, PointByPoint, Uncached, FewerLevels, PlainerCut, Recomputed, Afresh]
            }
            Cause::TooLarge | Cause::TooLargeToGather => &[
                PlainResidual,
                TableExecutor,
                PointByPoint,
                Uncached,
                FewerLevels,
                Unmerged,
                PlainerInquiry,
                Afresh,
                InLots,
            ],
            Cause::CrowdedOut => &[PointByPoint, FewerLevels, Unmerged, PlainerInquiry, Afresh, InLots],
            Cause::LostLevel => &[CommittedLevel, PointByPoint],
            Cause::Statement | Cause::LostColumn | Cause::OverLimit => &[AllKeys, PointByPoint],
            Cause::Undeclared => &[PointByPoint, Afresh],
            // What is made afresh reads no old file.
            Cause::OverBudget | Cause::Unreachable | Cause::Unreadable => &[Afresh],
            Cause::NotMade | Cause::Interrupted | Cause::Other => &[],
            Cause::Bug | Cause::Crash | Cause::OpenParameter => &[],
        };
        those.contains(&self)
    }

    /// Whether it is taken after this error. If so it is counted, so ask this last.
    pub fn follows(self, error: &Error) -> bool {
        let answers = self.answers(error);
        if answers {
            self.count(error.cause());
        }
        answers
    }

    /// Makes an attempt, and after an error that this answers a second one, which is told so. Unless it `can_differ`
    /// there is only the first.
    pub async fn retry<T, F>(self, can_differ: bool, attempt: impl Fn(bool) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut is_second = false;
        loop {
            match attempt(is_second).await {
                Err(error) if can_differ && !is_second && self.follows(&error) => is_second = true,
                outcome => return outcome,
            }
        }
    }

    /// None, if the caller is to take this fallback.
    pub fn unless_needed<T>(self, outcome: Result<T>) -> Result<Option<T>> {
        outcome.map(Some).or_else(|error| if self.follows(&error) { Ok(None) } else { Err(error) })
    }

    /// For a caller that has taken it by itself.
    pub fn count(self, after: Cause) {
        let (to, after) = (format!("{self:?}"), format!("{after:?}"));
        tracing::info!(to, after, "fell back");
        metrics::counter!("whatif_fallbacks_total", "to" => to, "after" => after).increment(1);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use exact::Code;

    use super::*;

    /// Whether each attempt was told that it is the second.
    fn attempts(fallback: Fallback, can_differ: bool, error: Error) -> Vec<bool> {
        let told = std::cell::RefCell::new(vec![]);
        let failing = |is_second| {
            told.borrow_mut().push(is_second);
            std::future::ready(Err::<(), _>(error.clone()))
        };
        let outcome = pin!(fallback.retry(can_differ, failing)).poll(&mut Context::from_waker(Waker::noop()));
        assert_eq!(outcome, Poll::Ready(Err(error)));
        told.take()
    }

    #[test]
    fn only_an_error_that_it_answers_gets_a_second_attempt_and_none_a_third() {
        let zero = || Error::new(Code::DIVISION_BY_ZERO, "division by zero");
        assert_eq!(attempts(Fallback::Gates, true, zero()), [false, true]);
        assert_eq!(attempts(Fallback::Gates, false, zero()), [false]);
        assert_eq!(attempts(Fallback::Unmerged, true, zero()), [false]);
        assert_eq!(attempts(Fallback::PointByPoint, true, Error::internal("a broken invariant")), [false]);
    }
}
