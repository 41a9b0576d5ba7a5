//! `EXPLAIN WHAT IF`, which answers the scenario in order to tell how.

use dataflow::Flow;
use exact::Result;
use futures::TryStreamExt;
use provenance::Strategy;
use statement::Call;

use super::Question;
use crate::build::classes;
use crate::stored::Capture;

pub(super) async fn lines(
    call: &Call,
    question: &Question<'_>,
    (flow, strategy): (Flow, Strategy),
) -> Result<Vec<String>> {
    let rows: usize = flow.batches.try_fold(0, async |rows, batch| Ok(rows + batch.rows)).await?;
    let routes = question.routes(call, strategy)?;
    let mut lines = vec![];
    for (asked, route) in question.asked.iter().zip(&routes) {
        let capture = Capture::of(&asked.found.entry)?.expect("it is a capture");
        let (name, live) = (&asked.found.entry.table.name, classes(&route.live, &capture.declaration));
        lines.push(format!("Capture {name}: level {}, {} terms, for {live}", route.level, route.terms));
        lines.push(match route.strategy {
            Strategy::Direct => "  Read directly".into(),
            Strategy::Factorised => "  Factorised: summed up into a coarser level's terms first".into(),
            Strategy::Corrected => {
                "  Corrected: only the terms that change are applied to a coarser level's answer".into()
            }
        });
    }
    let nodes = flow.route.nodes;
    lines.push(format!("{rows} rows, from {nodes} {}", if nodes == 1 { "node" } else { "nodes" }));
    for (stage, trace) in flow.route.traces.iter().enumerate() {
        lines.push(match trace {
            Some(trace) => format!("Stage {stage} on the term executor: {trace}"),
            None => format!("Stage {stage} on the table executor"),
        });
    }
    let (plan, inputs) = question.compose(routes);
    lines.extend(call.dataflow.explain(plan, &inputs)?);
    Ok(lines)
}
