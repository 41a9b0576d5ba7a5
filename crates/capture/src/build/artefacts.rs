//! The parts of a capture, and the order in which they are made.

use algebra::{Sources, Statistics};
use cluster::Write;
use dataflow::Stored;
use exact::{Code, Error, Result};
use fallback::Fallback;
use futures::FutureExt;
use futures::future::{OptionFuture, join3, try_join};
use language::Definition;
use provenance::{Classes, Draft, Polynomials, Subject, TermQuery, Variables, VariablesDraft};
use statement::{Call, Scope};
use tables::from_cluster;

use super::explain::{over_budget, refuse_if_hopeless};
use super::sink::{ArtefactSink, Builder, FirstQueries};
use super::why_not::Relaxed;
use crate::cost_context;
use crate::stored::{Artefact, Kept, WhyNot};

/// All that a capture computes.
pub(super) struct Artefacts {
    pub polynomials: Artefact<Polynomials>,
    pub variables: Artefact<Variables>,
    pub why_not: Option<WhyNot>,
    /// The tables of terms that they read.
    pub stored: Vec<Stored>,
}

/// Polynomials whose finest terms are yet to be stored, and the sink for those.
struct Pending<'a> {
    draft: Draft<'a>,
    queries: Vec<TermQuery>,
    sink: ArtefactSink<'a>,
}

impl<'a> Pending<'a> {
    async fn new(subject: Subject<'a>, builder: &'a Builder<'a>) -> Result<Pending<'a>> {
        let mut sink = builder.begin_artefact();
        let draft = subject.draft(&mut sink).await?;
        Ok(Pending { queries: draft.queries()?, draft, sink })
    }

    fn queries(&mut self, may_subsume: bool) -> FirstQueries<'_, 'a> {
        FirstQueries { queries: self.queries.clone(), sink: &mut self.sink, may_subsume }
    }

    async fn complete(mut self, stored: Result<Vec<Statistics>>) -> Result<Artefact<Polynomials>> {
        let polynomials = self.draft.complete(stored, &mut self.sink).await?;
        self.sink.close(polynomials.tables(), polynomials)
    }
}

/// The query that a definition captures.
pub(super) fn subject<'a>(call: &Call, definition: &'a Definition, tables: &'a Sources) -> Subject<'a> {
    const NONE: &Classes = &Classes::new();
    let Definition { query, declaration, .. } = definition;
    Subject { plan: &query.plan, declaration, tables, always: NONE, context: cost_context(call) }
}

/// Computes a capture's artefacts, whose segments are staged under the write.
pub(super) async fn build(
    call: &Call,
    scope: &Scope,
    write: &Write,
    definition: &Definition,
    tables: &Sources,
    share_bytes: u64,
) -> Result<Artefacts> {
    let budget_bytes = match call.settings.capture_budget() {
        Some(bytes) => bytes,
        None => match call.dataflow.cluster.available_bytes().await.map_err(from_cluster)? {
            0 => return Err(from_cluster(cluster::Error::DiskFull("the disks have no room for a capture".into()))),
            bytes => bytes,
        },
    };
    let is_bound_by_share = share_bytes < budget_bytes;
    let budget_bytes = budget_bytes.min(share_bytes);
    let builder = Builder::new(call, write, scope.inputs(), budget_bytes);
    let subject = subject(call, definition, tables);
    let blame = |in_why_not| {
        move |error: Error| match error.code == Code::OVER_BUDGET && is_bound_by_share {
            true => super::share::exceeded(),
            false => over_budget(subject, error, in_why_not),
        }
    };

    let mut query = Pending::new(subject, &builder).await.map_err(blame(false))?;
    refuse_if_hopeless(&query.draft, budget_bytes).map_err(blame(false))?;
    let mut variables_sink = builder.begin_artefact();
    let compared = constraints::columns_compared(scope, &definition.declaration);
    let variables = VariablesDraft::new(&query.draft, &compared, &mut |id, table| variables_sink.borrow(id, table))?;
    let relaxed = Relaxed::both(definition, subject)?;
    let mut why_not = [None, None];
    for (relaxed, pending) in relaxed.iter().zip(&mut why_not) {
        *pending =
            OptionFuture::from(relaxed.as_ref().map(|relaxed| Pending::new(relaxed.subject(subject), &builder))).await;
    }

    // The queries that read the tables. Those of coarser levels come later, and read terms.
    let mut table_queries = vec![
        query.queries(false),
        FirstQueries { sink: &mut variables_sink, queries: variables.queries()?, may_subsume: false },
    ];
    // The relaxed query for scenarios is likely to have the query's rows and more, so the two may be run as one.
    // The one for the baseline is run apart.
    for (pending, may_subsume) in why_not.iter_mut().zip([true, false]) {
        if let Some(Ok(pending)) = pending {
            table_queries.push(pending.queries(may_subsume));
        }
    }
    let mut outcomes = builder.read_tables(table_queries).await?.into_iter();
    let mut next_outcome = || outcomes.next().expect("each artefact has an outcome");

    // The rest is done side by side, so that the nodes can work for one artefact while another waits for a merge.
    let polynomials = query.complete(next_outcome());
    let stored_variables = next_outcome();
    let variables = async {
        let variables = variables.complete(stored_variables?, &mut variables_sink).await?;
        variables_sink.close(variables.tables(), variables)
    };
    let [scenarios, baseline] = why_not.map(|pending| {
        let completing = pending.map(|pending| pending.map(|pending| pending.complete(next_outcome())));
        OptionFuture::from(completing.map(|completing| async { completing?.await }))
    });
    // An error of the query itself is reported rather than any other part's, even if that came earlier.
    let (polynomials, (variables, scenarios, baseline)) =
        try_join(polynomials, join3(variables, scenarios, baseline).map(Ok)).await.map_err(blame(false))?;

    // A relaxed query may fail on rows that the query keeps out. Then it has no terms, and is rerun for each question.
    let unless_failed = |outcome: Option<Result<_>>| match outcome {
        Some(Err(error)) if Fallback::NoRelaxedTerms.follows(&error) => Ok(None),
        outcome => outcome.transpose().map_err(blame(true)),
    };
    let (scenarios, baseline) = (unless_failed(scenarios)?, unless_failed(baseline)?);
    let kept = |relaxed: Option<Relaxed>, polynomials: Option<_>| {
        relaxed.zip(polynomials).map(|(relaxed, polynomials)| Kept { relaxations: relaxed.relaxations, polynomials })
    };
    let [for_scenarios, for_baseline] = relaxed;
    let is_kept = if for_scenarios.is_some() { scenarios.is_some() } else { baseline.is_some() };
    let why_not =
        is_kept.then(|| WhyNot { baseline: kept(for_baseline, baseline), scenarios: kept(for_scenarios, scenarios) });
    Ok(Artefacts { polynomials, variables: variables.map_err(blame(false))?, why_not, stored: builder.into_stored() })
}
