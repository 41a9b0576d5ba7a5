//! `EXPLAIN [ANALYZE] WHAT IF`, which answers the scenario in order to tell how.

use std::time::{Duration, Instant};

use dataflow::{RunReport, StageRun, Tally, Unwired};
use exact::Result;
use futures::TryStreamExt;
use provenance::Form;
use statement::Call;

use super::attempts::{Answered, Method};
use super::question::Asked;

/// For `ANALYZE`, it is told when the statement `began`.
pub(super) async fn lines(
    call: &Call,
    asked: &[Asked<'_>],
    answered: Answered,
    began: Option<Instant>,
) -> Result<Vec<String>> {
    let Answered { flow, methods, plan, began: last_began } = answered;
    let rows: usize = flow.batches.try_fold(0, async |rows, batch| Ok(rows + batch.rows)).await?;
    for each in asked {
        // A plan has rows of small tables for constants, and a step counts rows.
        if call.check_shows_all_rows(&each.found.entry).await.is_err() {
            let lines = asked.iter().zip(&methods).flat_map(|(asked, method)| method_lines(asked, method));
            return Ok(lines
                .chain(["The plan is withheld, since it could show rows that you may not read".into()])
                .collect());
        }
    }
    let (last_took, whole_took) = (last_began.elapsed(), began.map(|began| began.elapsed()));
    let timed = |took: Duration| if began.is_some() { format!(", in {}", milliseconds(took)) } else { String::new() };

    let (mut lines, mut plans, mut steps) = (vec![], vec![], 0);
    let (mut steps_took, mut terms_read, mut nodes) = (Duration::ZERO, terms_in(&flow.report), flow.report.nodes);
    for (asked, method) in asked.iter().zip(methods) {
        lines.extend(method_lines(asked, &method));
        let Method::Terms { circuits, .. } = method else { continue };
        for (number, stage) in circuits.and_then(|it| it.stages.ok()).into_iter().flatten().enumerate() {
            steps += 1;
            let (tally, title) = (stage.tally(), format!("Step {steps}"));
            let terms = tally.rows_read() as usize;
            let mut line = format!("  {title}. {}: ", stage_text(number, &stage, &tally));
            line += &match stage.ran {
                Some((rows, on, took)) => {
                    (steps_took, nodes) = (steps_took + took, nodes.max(on));
                    let [rows, terms, on] =
                        [counted(rows as usize, "row"), counted(terms, "term"), counted(on, "node")];
                    format!("{rows}, {terms} read on {on}{}", timed(took))
                }
                None => format!("{} read, within the last plan", counted(terms, "term")),
            };
            terms_read = terms_read.map(|before| before + terms);
            lines.push(line);
            if began.is_some() {
                lines.extend(tally.report.to_string().lines().map(|line| format!("    {line}")));
            }
            plans.push(title);
            plans.extend((tally.answered > 0).then(|| format!("  In circuits: {}", tally.report.trace)));
            plans.extend((tally.trace != Default::default()).then(|| format!("  Scanned: {}", tally.trace)));
            plans.extend(stage.plan.to_string().lines().map(|line| format!("  {line}")));
        }
    }
    lines.push(format!("{rows} rows, from {}{}", counted(nodes, "node"), timed(whole_took.unwrap_or_default())));
    if let Some(whole_took) = whole_took {
        lines.extend(terms_read.map(|terms| format!("Read in all: {}", counted(terms, "term"))));
        let planning = whole_took.saturating_sub(steps_took + last_took);
        let [planning, steps, last] = [planning, steps_took, last_took].map(milliseconds);
        lines.push(format!("Time: {planning} to bind, check and plan, {steps} in steps, {last} in the last plan"));
    }
    lines.extend(trace_lines(&flow.report));
    let (plan, inputs) = plan.expect("the plan was asked for");
    lines.extend(call.dataflow.explain(plan, &inputs, algebra::Goal::Answer)?);
    lines.append(&mut plans);
    Ok(lines)
}

fn method_lines(asked: &Asked<'_>, method: &Method) -> Vec<String> {
    let name = &asked.found.entry.table.name;
    match method {
        Method::Rerun(None) => vec![format!("Capture {name}: traced through its tables")],
        Method::Rerun(Some(reason)) => vec![format!("Capture {name}: rerun, because {}", reason.message)],
        Method::Terms { evaluation, standing, circuits, .. } => {
            let live = evaluation.live.text(&asked.capture.declaration);
            let how = match evaluation.form {
                Form::Plain => "Read directly",
                Form::Bracketed => "Bracketed: read directly, unless a rounding or an overflow is in doubt",
                Form::Factorised => "Factorised: summed up into a coarser level's terms first",
                Form::Wired { is_bracketed: false } => "Wired: only what differs from the baseline is recomputed",
                Form::Wired { is_bracketed: true } => {
                    "Bracketed and wired: only what differs is recomputed, unless a rounding or an overflow is in doubt"
                }
            };
            let level = format!("Capture {name}: level {}, {} terms, for {live}", evaluation.level, evaluation.terms);
            let mut lines = vec![level, format!("  {how}"), format!("  {standing}")];
            let unwired = circuits.as_ref().and_then(|it| it.stages.as_ref().err());
            lines.extend(unwired.filter(|it| **it != Unwired::Needless).map(|why| format!("  Not wired, since {why}")));
            lines
        }
    }
}

/// Where a wired stage ran, and how.
fn stage_text(number: usize, stage: &StageRun, tally: &Tally) -> String {
    let runs = |count: u32, noun, how| (count > 0).then(|| format!("{}{how}", counted(count as usize, noun)));
    let ways = [
        runs(tally.answered, "circuit", ""),
        runs(tally.missing, "scan", " for want of a circuit that is not built yet"),
        runs(tally.refused, "scan", " that no circuit can spare"),
    ];
    let ways = Vec::from_iter(ways.into_iter().flatten());
    let how = if ways.is_empty() { "too small for a circuit".into() } else { format!("by {}", ways.join(" and ")) };
    let behind = (tally.behind > 0).then(|| format!(", {} behind", counted(tally.behind as usize, "term")));
    let how = how + &behind.unwrap_or_default() + if tally.shared > 0 { ", shared with another statement" } else { "" };
    format!("Open stage {number}, {}, {how}", if stage.is_for_each_shard { "for each shard" } else { "once" })
}

fn trace_lines(report: &RunReport) -> impl Iterator<Item = String> {
    report.traces.iter().enumerate().map(|(stage, trace)| match trace {
        Some(trace) => format!("Stage {stage} on the term executor: {trace}"),
        None => format!("Stage {stage} on the table executor"),
    })
}

/// None if the table executor has run, which does not count them.
fn terms_in(report: &RunReport) -> Option<usize> {
    report.traces.iter().map(|trace| Some(trace.as_ref()?.terms_read as usize)).sum()
}

fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn milliseconds(time: Duration) -> String {
    format!("{:.2} ms", time.as_secs_f64() * 1e3)
}
