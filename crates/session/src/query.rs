//! Plain queries, and results as `COPY` sends them.

use algebra::{Goal, Plan, Runs};
use bytes::Bytes;
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use language::{CopyOptions, Select};

use crate::call::Call;
use crate::catalog::Scope;
use crate::dataflow::{Executor, Inputs, facts};
use crate::load::Dialect;
use crate::{Batch, CopyOut, Rows};

/// A `SELECT` that reads only tables and views.
pub(crate) async fn select(call: &Call, scope: &Scope, select: &Select, explain: bool) -> Result<Rows> {
    let query = call.binder(scope).query(select)?;
    let inputs = scope.inputs();
    let plan = algebra::optimize(query.plan, &facts(&inputs))?;
    if explain {
        return Ok(Rows::explanation(stages(call, plan, &inputs)?));
    }
    let flow = call.engine.run(plan, inputs, Executor::General).await?;
    Ok(Rows { fields: query.fields, batches: flow.batches, tag: None })
}

/// Lines that tell how an optimised plan would run.
pub(crate) fn stages(call: &Call, plan: Plan, inputs: &Inputs) -> Result<Vec<String>> {
    let cluster = &call.engine.cluster;
    let mut lines = vec![];
    for (number, stage) in call.engine.stage(plan, inputs, Goal::Answer)?.stages.iter().enumerate() {
        lines.push(match (&stage.runs, cluster.shard_count(), cluster.node_count()) {
            (Runs::Once, ..) => format!("Stage {number}, once"),
            (_, shards, 1) => format!("Stage {number}, for each of {shards} shards on 1 node"),
            (_, shards, nodes) => format!("Stage {number}, for each of {shards} shards on {nodes} nodes"),
        });
        if let Runs::Shuffled { key } = stage.runs {
            lines.push(format!("  Shuffle by #{}", stage.plan.columns()[key].id));
        }
        lines.extend(stage.plan.to_string().lines().map(|line| format!("  {line}")));
    }
    Ok(lines)
}

pub(crate) fn copy_out(rows: Rows, options: &CopyOptions) -> Result<CopyOut> {
    let dialect = Dialect::new(options).ok_or_else(|| Error::unsupported("Parquet to STDOUT"))?;
    let columns = rows.fields.len();
    let header = dialect.header.then(|| {
        let mut line = vec![];
        for (position, field) in rows.fields.iter().enumerate() {
            dialect.write(Some(field.name.as_bytes()), position + 1 == columns, &mut line);
        }
        line.into()
    });
    let lines = rows.batches.map_ok(move |batch| stream::iter(lines(&batch, &dialect)).map(Ok));
    Ok(CopyOut { columns, header, lines: lines.try_flatten().boxed() })
}

fn lines(batch: &Batch, dialect: &Dialect) -> Vec<Bytes> {
    let (mut text, mut value, mut ends) = (vec![], vec![], vec![0]);
    for row in 0..batch.rows {
        for (position, column) in batch.columns.iter().enumerate() {
            value.clear();
            let is_value = column.write_text(row, &mut value);
            dialect.write(is_value.then_some(&value), position + 1 == batch.columns.len(), &mut text);
        }
        ends.push(text.len());
    }
    let text = Bytes::from(text);
    ends.windows(2).map(|line| text.slice(line[0]..line[1])).collect()
}
