//! Running the search for explanations: see [`whynot::Search`].
//!
//! A `LIMIT` on the query makes every row matter to every other, so trials below it cannot be narrowed to the rows in
//! question. But a row that is among the first is also among all. So sets are first tried without the limit, which is
//! cheap and rules out most, and only those that pass are tried with it.

use exact::{Error, Expr, Result};
use language::Declaration;
use whynot::{Branch, Findings, Search, Set};

use super::Inquiry;
use super::trials::{Trials, cost};
use crate::data_error::unless_about_data;

/// Up to this many operators the search goes to its end, however long that takes.
const EXHAUSTIVE_OPERATORS: usize = 16;
/// With more, it stops after this much work, in terms read, which is some seconds.
const WORK_LIMIT_TERMS: u64 = 400_000_000;
/// While it has found nothing, it goes on this many times as long.
const FRUITLESS_FACTOR: u64 = 4;
/// So many failures are kept. Each may take a query to tell of.
const FAILURES_MAX: usize = 8;

/// What a search has found.
#[derive(Default)]
pub(super) struct Explanations {
    /// The smallest first. Each is a least set.
    pub found: Vec<(Set, Findings)>,
    /// If the search was cut short, the size from which on not every set was decided.
    pub undecided_from: Option<usize>,
    /// The first few sets that might have given the row, had their queries not failed.
    pub failed: Vec<(Set, Error)>,
}

pub(super) struct Searcher<'a> {
    inquiry: &'a Inquiry<'a>,
    question: &'a Expr,
    declaration: &'a Declaration,
    /// The query's own `LIMIT`.
    limit: Option<usize>,
    /// Trials of the query without it.
    unlimited: Trials,
    /// Trials of the query with it, once some set has needed them.
    limited: Option<Trials>,
    /// Known once some set's query has failed.
    remedies: Option<Set>,
    search: Search,
}

impl<'a> Searcher<'a> {
    /// For a question that the query as it stands does not meet. The declaration has the switches.
    pub async fn new(
        inquiry: &'a Inquiry<'a>,
        question: &'a Expr,
        declaration: &'a Declaration,
    ) -> Result<Searcher<'a>> {
        let relaxations = &inquiry.relaxations;
        let limit = relaxations.outermost_limit();
        let plan =
            limit.map_or_else(|| Ok(inquiry.plan.clone()), |limit| relaxations.relax_one(&inquiry.plan, limit))?;
        let unlimited = Trials::prepare(inquiry, plan, question, declaration).await?;
        Ok(Searcher {
            inquiry,
            question,
            declaration,
            limit,
            unlimited,
            limited: None,
            remedies: None,
            search: Search::among(relaxations.all()),
        })
    }

    pub async fn run(mut self) -> Result<Explanations> {
        let mut explanations = Explanations::default();
        while let Some(branch) = self.search.next() {
            let factor = if explanations.found.is_empty() { FRUITLESS_FACTOR } else { 1 };
            let suspects =
                self.limited.as_ref().unwrap_or(&self.unlimited).suspects | self.remedies.unwrap_or_default();
            if suspects.size() > EXHAUSTIVE_OPERATORS && self.inquiry.spent() > factor * WORK_LIMIT_TERMS {
                explanations.undecided_from = Some(branch.relaxed.size());
                return Ok(explanations);
            }
            if let Some(findings) = self.try_out(branch, &mut explanations.failed).await? {
                self.search.explained_by(branch.relaxed);
                explanations.found.push((branch.relaxed, findings));
            }
        }
        explanations.undecided_from = self.search.least_untried_size();
        Ok(explanations)
    }

    /// What the branch's set shows, if it is an explanation. If not, the search is told how to go on from it.
    async fn try_out(&mut self, mut branch: Branch, failed: &mut Vec<(Set, Error)>) -> Result<Option<Findings>> {
        let (inquiry, set) = (self.inquiry, branch.relaxed);
        if !branch.is_in_envelope && !self.unlimited.is_in_envelope(inquiry, Set::EMPTY, set).await? {
            let conflict = self.unlimited.conflict(inquiry, set).await?;
            self.search.conflict(branch, conflict);
            return Ok(None);
        }
        branch.is_in_envelope = true;
        if !self.unlimited.may_explain(inquiry, set).await? {
            self.search.grow(branch, self.unlimited.suspects);
            return Ok(None);
        }
        let may_explain = match &self.limited {
            _ if set == Set::EMPTY => false,
            Some(limited) => limited.may_explain(inquiry, set).await?,
            None => true,
        };
        if may_explain {
            inquiry.spend(cost(&inquiry.plan, inquiry.terms));
            let outcome = inquiry.findings(set, self.question).await;
            let error = outcome.as_ref().err().filter(|_| failed.len() < FAILURES_MAX).cloned();
            match unless_about_data(outcome)? {
                Some(findings) if findings.has_row() => return Ok(Some(findings)),
                Some(_) => {}
                None => {
                    failed.extend(error.map(|error| (set, error)));
                    let remedies = self.remedies().await?;
                    self.search.grow(branch, remedies);
                    return Ok(None);
                }
            }
        }
        match self.limit.filter(|limit| !set.contains(*limit)) {
            Some(limit) => self.grow_past_limit(branch, limit).await?,
            None => self.search.grow(branch, self.unlimited.suspects),
        }
        Ok(None)
    }

    /// The operators that may keep the query from failing, on whatever row: those that hold back any, and those that fail.
    async fn remedies(&mut self) -> Result<Set> {
        if let Some(remedies) = self.remedies {
            return Ok(remedies);
        }
        let inquiry = self.inquiry;
        let any_row = Trials::prepare(inquiry, inquiry.plan.clone(), &true.into(), self.declaration).await?;
        let fallible = inquiry.relaxations.fallible(&inquiry.plan)?;
        Ok(*self.remedies.insert(self.unlimited.suspects | any_row.suspects | fallible))
    }

    /// The row is there, but not among the first. Either the limit goes, or other operators bring the row forward.
    async fn grow_past_limit(&mut self, mut branch: Branch, limit: usize) -> Result<()> {
        self.search.grow(branch, Set::EMPTY.with(limit));
        branch.open = branch.open.without(limit);
        let inquiry = self.inquiry;
        if self.limited.is_none() && branch.open != Set::EMPTY {
            self.limited = Some(Trials::prepare(inquiry, inquiry.plan.clone(), self.question, self.declaration).await?);
        }
        if let Some(limited) = self.limited.as_ref().filter(|limited| limited.suspects & branch.open != Set::EMPTY)
            && limited.is_in_envelope(inquiry, branch.relaxed, branch.open).await?
        {
            self.search.grow(branch, limited.suspects);
        }
        Ok(())
    }
}
