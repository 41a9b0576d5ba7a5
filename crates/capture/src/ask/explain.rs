//! `EXPLAIN WHAT IF`, which answers the scenario in order to tell how.

use exact::Result;
use futures::TryStreamExt;
use provenance::{Declined, Strategy};
use statement::Call;

use super::question::Asked;
use super::strategy::{Answered, Method};

pub(super) async fn lines(call: &Call, asked: &[Asked<'_>], answered: Answered) -> Result<Vec<String>> {
    let Answered { flow, methods, plan } = answered;
    let rows: usize = flow.batches.try_fold(0, async |rows, batch| Ok(rows + batch.rows)).await?;
    let mut lines = vec![];
    for (asked, method) in asked.iter().zip(methods) {
        lines.extend(method_lines(asked, method));
    }
    let nodes = flow.report.nodes;
    lines.push(format!("{rows} rows, from {nodes} {}", if nodes == 1 { "node" } else { "nodes" }));
    for (stage, trace) in flow.report.traces.iter().enumerate() {
        lines.push(match trace {
            Some(trace) => format!("Stage {stage} on the term executor: {trace}"),
            None => format!("Stage {stage} on the table executor"),
        });
    }
    let (plan, inputs) = plan.expect("the plan was asked for");
    lines.extend(call.dataflow.explain(plan, &inputs)?);
    Ok(lines)
}

fn method_lines(asked: &Asked<'_>, method: Method) -> Vec<String> {
    let name = &asked.found.entry.table.name;
    match method {
        Method::Rerun(None) => vec![format!("Capture {name}: traced through its tables")],
        Method::Rerun(Some(reason)) => vec![format!("Capture {name}: rerun, because {}", reason.message)],
        Method::Terms { route, declined, standing } => {
            let live = route.live.text(&asked.capture.declaration);
            let how = match route.strategy {
                Strategy::Direct => "Read directly",
                Strategy::Factorised => "Factorised: summed up into a coarser level's terms first",
                Strategy::Corrected => "Corrected: only the terms that change are applied to a coarser level's answer",
            };
            let reason = |(strategy, reason): (Strategy, Declined)| {
                format!("  Not {}: {reason}", format!("{strategy:?}").to_lowercase())
            };
            let head = [
                format!("Capture {name}: level {}, {} terms, for {live}", route.level, route.terms),
                format!("  {how}"),
            ];
            head.into_iter().chain(declined.into_iter().map(reason)).chain([format!("  {standing}")]).collect()
        }
    }
}
