//! Plain queries, and results as `COPY` sends them.

use bytes::Bytes;
use dataflow::{Executor, statistics};
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use language::{CopyOptions, Select};
use load::Dialect;
use statement::{Call, Rows, Scope};
use term_executor::Batch;

use crate::outcome::CopyOut;

/// A `SELECT` that reads only tables and views.
pub(crate) async fn select(call: &Call, scope: &Scope, select: &Select, explain: bool) -> Result<Rows> {
    let query = call.binder(scope).query(select)?;
    let inputs = scope.inputs();
    let plan = algebra::optimize(query.plan, &statistics(&inputs))?;
    if explain {
        return Ok(Rows::explanation(call.dataflow.explain(plan, &inputs)?));
    }
    let flow = call.dataflow.run(plan, inputs, Executor::Tables).await?;
    Ok(Rows { fields: query.fields, batches: flow.batches, tag: None })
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
