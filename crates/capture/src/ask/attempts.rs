//! Answering from each capture's terms or by a rerun, and trying again where that turns out to be wrong.
//!
//! All of that is in [`answer_keeping`]. Three things show only once rows are read:
//!
//! * whether the statements stay within their classes' scopes and domains, and keep the constraints. They nearly always do, so the validation
//!   queries run beside the answer, which is thrown away if they find otherwise;
//! * whether a cached level is still there;
//! * whether an error is the scenario's own (see [`Care`]).

use std::sync::OnceLock;
use std::time::Instant;

use algebra::Plan;
use dataflow::{Executor, Flow, Input, Inputs};
use exact::{Code, Error, Result};
use fallback::Fallback;
use futures::future::{join, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use provenance::{Admission, Evaluation, Form, Valuation};
use statement::{Call, LevelCache};

use super::compose::{CapturePlan, compose, unread_positions};
use super::database::Database;
use super::question::Asked;
use super::validate::validate;
use super::{narrow, rerun};
use crate::cost_context;
use crate::levels::{self, Circuits, Levels, Standing, Wanted};

/// Above this many rows of tables on one node, a plan is work for the table executor, which also gives it a lower priority.
const TABLE_ROWS_FEW: u64 = 1_000_000;

/// How one capture was answered.
pub(super) enum Method {
    /// From its terms.
    Terms { evaluation: Box<Evaluation>, circuits: Option<Box<Circuits>>, standing: Standing },
    /// From its tables. With the reason why the scenario is not declared, or None for `sources()` and for gates.
    Rerun(Option<Error>),
}

/// What is left to run of one capture, and what was done ahead of that.
struct Evaluated {
    evaluation: Evaluation,
    inputs: Inputs,
    circuits: Option<Box<Circuits>>,
}

/// A running plan, and how it came about.
pub(super) struct Answered {
    pub flow: Flow,
    /// For each capture that was asked.
    pub methods: Vec<Method>,
    /// The whole plan and what it reads, if they were asked for.
    pub plan: Option<(Plan, Inputs)>,
    /// When that began to run.
    pub began: Instant,
}

/// What an attempt does to avoid errors that a rerun would not have. Each is tried only if the one before it fails.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Care {
    /// A circuit may compute with values that the query would never see.
    None,
    /// Each residual is read as it is.
    Plain,
    /// Nor does a subquery run unless a row asks for it. See [`Plan::gated`].
    Gated,
}

/// Whether a scenario is declared, as far as is known.
enum Verdict<'a> {
    /// It is, if it passes its validation queries.
    Presumed(Admission<'a>),
    Declared(Valuation<'a>),
    Rerun(Option<Error>),
}

/// Runs a plan whose sources are the captures that are `asked`, and the tables of `database`.
pub(super) async fn answer(call: &Call, plan: Plan, asked: &[Asked<'_>], database: &Database<'_>) -> Result<Answered> {
    answer_keeping(call, plan, asked, database, false).await
}

/// As [`answer`], and with `keeps_plan` it also gives the plan that ran.
pub(super) async fn answer_keeping(
    call: &Call,
    plan: Plan,
    asked: &[Asked<'_>],
    database: &Database<'_>,
    keeps_plan: bool,
) -> Result<Answered> {
    let (plan, tables) = database.readable(database.edited(plan)).await?;
    let gated = OnceLock::new();
    let mut select = BoundSelect {
        call,
        plan: &plan,
        tables: &tables,
        asked,
        keeps_plan,
        care: Care::None,
        may_lose_levels: true,
        is_long: false,
        is_subquery: database.is_for_subquery && database.captured.is_some(),
    };
    let mut verdicts = try_join_all(asked.iter().map(|asked| presume(call, asked))).await?;
    let mut wanted = vec![];
    // To confirm a circuit's error is no fallback. To answer in its stead is.
    let mut unconfirmed = None;
    loop {
        let attempt = select.attempt(&verdicts, &mut wanted);
        let (outcome, is_plain) = if verdicts.iter().any(|verdict| matches!(verdict, Verdict::Presumed(_))) {
            let settling =
                try_join_all(asked.iter().zip(&verdicts).map(|(asked, verdict)| settle(call, asked, verdict)));
            let (settled, attempted) = try_join(settling, attempt.map(Ok)).boxed().await?;
            let stands = verdicts.iter().zip(&settled).all(|(old, new)| old.valuation() == new.valuation());
            verdicts = settled;
            if !stands {
                continue;
            }
            attempted?
        } else {
            attempt.await?
        };
        match outcome {
            Err(error) if select.may_lose_levels && Fallback::CommittedLevel.follows(&error) => {
                asked.iter().for_each(|asked| levels::forget_sharded(&call.dataflow.node.cache, asked.found));
                select.may_lose_levels = false;
            }
            Err(error) if !is_plain && Fallback::PlainResidual.answers(&error) => {
                (select.care, unconfirmed) = (Care::Plain, Some(error.cause()));
            }
            Err(error) if select.may_turn_to_tables() && Fallback::TableExecutor.follows(&error) => {
                (select.is_long, select.may_lose_levels) = (true, false);
            }
            Err(error) if select.may_need_gates() && Fallback::Gates.follows(&error) => {
                unconfirmed = None;
                // The query as it was bound shows best which rows ask for a subquery. So it is rerun, if that can be.
                for (asked, verdict) in asked.iter().zip(&mut verdicts) {
                    let needs_rerun = verdict.valuation().is_some() && asked.capture.query().has_failing_subquery();
                    if needs_rerun && asked.database.inputs(asked.capture.query()).await.is_ok() {
                        *verdict = Verdict::Rerun(None);
                    }
                }
                let plan = plan.clone().gated()?;
                select = BoundSelect { plan: gated.get_or_init(|| plan), care: Care::Gated, ..select };
            }
            outcome => {
                let mut answered = outcome?;
                if let Some(cause) = unconfirmed {
                    answered.flow = answered.flow.begun().await?;
                    Fallback::PlainResidual.count(cause);
                }
                for (asked, verdict) in asked.iter().zip(&verdicts) {
                    asked.note_edition(verdict.valuation().is_none())?;
                }
                for method in &mut answered.methods {
                    if let Method::Terms { circuits: Some(circuits), .. } = method {
                        wanted.extend(circuits.conclude());
                    }
                }
                answered.flow.batches = Wanted::begin_with(wanted, answered.flow.batches);
                return Ok(answered);
            }
        }
    }
}

/// Checks the scenario's statements without running the `SELECT`.
pub(super) async fn check(call: &Call, asked: &[Asked<'_>]) -> Result<()> {
    for asked in asked {
        admit(call, asked).await?;
    }
    Ok(())
}

/// The scenario's valuation if it is declared. Otherwise its rerun has begun.
pub(crate) async fn admit<'a>(call: &Call, asked: &'a Asked<'_>) -> Result<Option<Valuation<'a>>> {
    Ok(settle(call, asked, &presume(call, asked).await?).await?.valuation().cloned())
}

/// Gives the notices of [`admit`], and runs no validation query.
pub(crate) async fn tell_of_misses(call: &Call, asked: &Asked<'_>) -> Result<()> {
    presume(call, asked).await.map(|_| ())
}

/// What can be told from the scenario's text and the columns' ranges, before any validation query has run.
async fn presume<'a>(call: &Call, asked: &'a Asked<'_>) -> Result<Verdict<'a>> {
    // That a lake has let a pinned file go shows only in the scan, which is too late to turn to the terms.
    let reads_a_lake = || asked.found.entry.origin().is_some_and(|it| it.tables.iter().any(|it| it.in_lake.is_some()));
    let is_better_rerun = asked.capture.doubts.prefers_a_rerun(&asked.database.scenario)
        && !reads_a_lake()
        && !call.settings.refuses_undeclared()
        && asked.database.inputs(asked.capture.query()).boxed().await.is_ok();
    if asked.traced.is_some() || is_better_rerun {
        asked.database.run_changes().boxed().await?;
        return check_for_rerun(asked).boxed().await.map(|()| Verdict::Rerun(None));
    }
    match asked.capture.admission(call, &asked.found.entry, &asked.database.scenario).await {
        Ok(admission) => {
            if call.settings.counts_changes() {
                match asked.database.run_changes().boxed().await {
                    Err(gone) if [Code::UNDECLARED, Code::NOT_PERMITTED].contains(&gone.code) => {
                        call.notice(format!("{}, so the changed rows cannot be counted", gone.message))
                    }
                    counted => counted?,
                }
            } else {
                let by_ranges = admission.changing_nothing(&asked.capture.variables.content);
                let counts = Vec::from_iter(by_ranges.map(|changes_nothing| changes_nothing.then_some(0)));
                asked.database.tell_changed_rows(&asked.database.scenario.changes, counts, &[]).await;
            }
            let needs_validation = admission.validations().next().is_some() || asked.database.may_break_constraints();
            Ok(if needs_validation {
                Verdict::Presumed(admission)
            } else {
                Verdict::Declared(admission.presumed().clone())
            })
        }
        Err(error) => undeclared(call, asked, error, false).boxed().await,
    }
}

/// The final verdict.
async fn settle<'a>(call: &Call, asked: &Asked<'_>, verdict: &Verdict<'a>) -> Result<Verdict<'a>> {
    let of_one_edition = |own| asked.capture.check_one_edition(&asked.database.scenario, &own).map(|()| own);
    match verdict {
        Verdict::Presumed(admission) => {
            let (validated, kept) =
                join(validate(call, asked.found, admission), asked.database.check_constraints()).await;
            match validated.and_then(of_one_edition) {
                Ok(valuation) => kept.map(|()| Verdict::Declared(valuation)),
                Err(error) => undeclared(call, asked, error, call.settings.counts_changes()).await,
            }
        }
        Verdict::Declared(valuation) => Ok(Verdict::Declared(valuation.clone())),
        Verdict::Rerun(reason) => Ok(Verdict::Rerun(reason.clone())),
    }
}

async fn undeclared<'a>(call: &Call, asked: &Asked<'_>, error: Error, have_run: bool) -> Result<Verdict<'a>> {
    rerun::begin(call, asked, &error, have_run).await?;
    check_for_rerun(asked).boxed().await.map(|()| Verdict::Rerun(Some(error)))
}

/// Checks the constraints of a scenario that has not been admitted, and so needs the right to read the capture's tables.
pub(crate) async fn check_for_rerun(asked: &Asked<'_>) -> Result<()> {
    if asked.database.may_break_constraints() {
        asked.database.call.check_shows_all_rows(&asked.found.entry).await?;
    }
    asked.database.check_constraints().await
}

impl<'a> Verdict<'a> {
    fn valuation(&self) -> Option<&Valuation<'a>> {
        match self {
            Verdict::Presumed(admission) => Some(admission.presumed()),
            Verdict::Declared(valuation) => Some(valuation),
            Verdict::Rerun(_) => None,
        }
    }
}

/// A `SELECT`'s plan and all that it reads, which stay the same from one attempt to the next.
struct BoundSelect<'a> {
    call: &'a Call,
    plan: &'a Plan,
    /// The plan's other sources.
    tables: &'a Inputs,
    asked: &'a [Asked<'a>],
    keeps_plan: bool,
    care: Care,
    /// Whether it may read cached levels that stay beside their shards.
    may_lose_levels: bool,
    /// Whether its rows have proved too many for the term executor, which gathers them all at once.
    is_long: bool,
    /// Whether it is one of a scenario for a capture.
    is_subquery: bool,
}

impl BoundSelect<'_> {
    /// Whether an error may be that of a subquery which no row asks for.
    fn may_need_gates(&self) -> bool {
        let mut plans = self.asked.iter().map(|asked| asked.capture.query()).chain([self.plan]);
        self.care != Care::Gated && plans.any(Plan::has_failing_subquery)
    }

    /// Whether it may have been on the term executor.
    fn may_turn_to_tables(&self) -> bool {
        !self.is_long && self.call.settings.fast_paths() && (!self.asked.is_empty() || self.is_subquery)
    }

    /// What came of running the plan, and whether all of it was plain. The outer error is of planning, and is final.
    async fn attempt(&self, verdicts: &[Verdict<'_>], wanted: &mut Vec<Wanted>) -> Result<(Result<Answered>, bool)> {
        if let Some((mut evaluation, inputs)) = self.narrow(verdicts)? {
            let plan = evaluation.plan.take();
            let method = Method::Terms { evaluation: Box::new(evaluation), circuits: None, standing: Standing::NARROW };
            return Ok((self.answer(plan, inputs, vec![method], true).await, true));
        }
        let (mut methods, mut parts, mut is_plain) = (vec![], vec![], true);
        let mut all_levels = vec![];
        for (asked, verdict) in self.asked.iter().zip(verdicts) {
            let (plan, inputs) = if let Verdict::Rerun(reason) = verdict {
                methods.push(Method::Rerun(reason.clone()));
                rerun::plan(self.call, asked, self.care == Care::Gated).boxed().await?
            } else {
                let valuation = verdict.valuation().expect("it is no rerun");
                let levels =
                    levels::for_scenario(self.call, asked.found, asked.capture, valuation, self.may_lose_levels).await;
                let Evaluated { mut evaluation, inputs, circuits } =
                    match self.evaluate(asked, &levels, valuation).await {
                        Err(error) if self.care == Care::None => return Ok((Err(error), false)),
                        evaluated => evaluated?,
                    };
                let plan = evaluation.plan.take();
                is_plain &= evaluation.form == Form::Plain;
                methods.push(Method::Terms { evaluation: Box::new(evaluation), circuits, standing: levels.standing() });
                all_levels.push(levels);
                let needs_gates = self.care == Care::Gated && asked.capture.query().has_failing_subquery();
                (if needs_gates { provenance::gated(plan)? } else { plan }, inputs)
            };
            parts.push(CapturePlan { source: &asked.source, plan, inputs });
        }
        let (plan, inputs) = compose(self.plan, self.tables, parts)?;
        let answered = self.answer(plan, inputs, methods, is_plain).await;
        let readings = answered.iter().flat_map(|it| &it.methods).filter_map(|method| match method {
            Method::Terms { evaluation, circuits, .. } => Some((evaluation.terms, circuits.as_deref())),
            Method::Rerun(_) => None,
        });
        wanted.extend(
            all_levels
                .iter_mut()
                .zip(readings)
                .filter_map(|(own, (terms, circuits))| own.wanted_after(terms, circuits)),
        );
        Ok((answered, is_plain))
    }

    fn narrow(&self, verdicts: &[Verdict<'_>]) -> Result<Option<(Evaluation, Inputs)>> {
        let ([asked], [verdict], Care::None) = (self.asked, verdicts, self.care) else { return Ok(None) };
        let may_be_narrow = self.tables.is_empty() && self.call.settings.level_cache() != LevelCache::Wait;
        let Some(valuation) = verdict.valuation().filter(|_| may_be_narrow) else { return Ok(None) };
        let planned = narrow::plan(self.plan, asked, valuation, self.call.dataflow.thresholds);
        Ok(Fallback::AllKeys.unless_needed(planned)?.flatten())
    }

    async fn answer(&self, plan: Plan, inputs: Inputs, methods: Vec<Method>, is_plain: bool) -> Result<Answered> {
        let (kept, began) = (self.keeps_plan.then(|| (plan.clone(), inputs.clone())), Instant::now());
        let is_rerun = methods.iter().any(|method| matches!(method, Method::Rerun(_)));
        let flow = self.run(plan, inputs, is_plain, is_rerun).await?;
        Ok(Answered { flow, methods, plan: kept, began })
    }

    async fn evaluate(&self, asked: &Asked<'_>, levels: &Levels<'_>, valuation: &Valuation<'_>) -> Result<Evaluated> {
        let (polynomials, settings, mut circuits) = (levels.polynomials(), &self.call.settings, None);
        let may_be_wired = self.care == Care::None && settings.circuits() && settings.fast_paths() && !self.is_long;
        if may_be_wired && let Some(wired) = polynomials.wired(valuation, cost_context(self.call)) {
            let unread = unread_positions(self.plan, &asked.source, asked.capture.query().columns().len());
            let (own, left) = levels.ask_circuits(self.call, wired.level, valuation, &unread).boxed().await?;
            circuits = Some(Box::new(own));
            if let Some((plan, inputs)) = left {
                return Ok(Evaluated { evaluation: Evaluation { plan, ..wired }, inputs, circuits });
            }
        }
        let evaluation = match self.care {
            Care::None => polynomials.unwired(valuation, cost_context(self.call))?,
            _ => polynomials.plain(valuation)?,
        };
        Ok(Evaluated { inputs: levels.inputs(evaluation.plan.sources()), evaluation, circuits })
    }

    async fn run(&self, plan: Plan, inputs: Inputs, is_plain: bool, is_rerun: bool) -> Result<Flow> {
        let dataflow = &self.call.dataflow;
        let of_tables = inputs.iter().filter(|(source, _)| matches!(source, algebra::Source::Named(_)));
        let nodes = |input: &Input| match input.relation() {
            Some(table) if !table.is_replicated() => dataflow.cluster.node_count().max(1) as u64,
            _ => 1,
        };
        let are_few = of_tables.map(|(_, input)| input.rows() / nodes(input)).sum::<u64>() <= TABLE_ROWS_FEW;
        let executor =
            if are_few && !is_rerun && self.may_turn_to_tables() { Executor::Terms } else { Executor::Tables };
        let mut flow = dataflow.run_or_gather(plan, inputs, executor).await?;
        if is_plain {
            return if self.may_need_gates() { flow.begun().await } else { Ok(flow) };
        }
        // No row may reach the client while another attempt may be needed.
        let mut held = dataflow.node.transit.hold();
        while let Some(batch) = flow.batches.try_next().await? {
            held.push(batch)?;
        }
        Ok(Flow { batches: stream::iter(held.batches().to_vec()).inspect(move |_| _ = &held).map(Ok).boxed(), ..flow })
    }
}
