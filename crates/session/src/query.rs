//! Queries, and results as `COPY` sends them.

use algebra::Plan;
use bytes::Bytes;
use capture::ask;
use dataflow::{Batches, Executor, Flow, statistics};
use exact::{Dates, Error, Result, Type, Value};
use fallback::Fallback;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use language::{CopyOptions, Explain, Select, WhatIf};
use load::Dialect;
use statement::{Call, Rows, Scope};
use term_executor::Batch;

use crate::outcome::CopyOut;

/// The rows of any `SELECT`, or with `explain` how they would come about.
pub(crate) async fn rows(
    call: &Call,
    scope: &Scope,
    what_if: &WhatIf,
    select: &Select,
    explain: Option<Explain>,
) -> Result<Rows> {
    let start = || match what_if.is_empty() && reads_only_tables(scope) && explain != Some(Explain::Analyze) {
        true => plain(call, scope, select, explain.is_some()).boxed(),
        false => ask::select(call, scope, what_if, select, explain).boxed(),
    };
    let rows = Rows::when_there_is_room(&call.dataflow, start).await?;
    Ok(Rows { batches: call.interrupt.clone().guard_stream(rows.batches), ..rows })
}

pub(crate) fn reads_only_tables(scope: &Scope) -> bool {
    scope.answers.is_empty() && scope.pinned.is_empty() && !scope.stored.keys().any(|name| scope.is_capture(name))
}

async fn plain(call: &Call, scope: &Scope, select: &Select, explain: bool) -> Result<Rows> {
    let query = call.bind(scope, |mut binder| binder.query(select))?;
    if explain {
        let inputs = scope.inputs();
        let plan = algebra::optimize(query.plan, &statistics(&inputs))?;
        return Ok(Rows::explanation(call.dataflow.explain(plan, &inputs, algebra::Goal::Answer)?));
    }
    Ok(Rows { fields: query.fields, batches: run(call, scope, query.plan).await?, tag: None })
}

/// The rows of a plan that reads only tables and system views, and is not yet optimised.
pub(crate) async fn run(call: &Call, scope: &Scope, plan: Plan) -> Result<Batches> {
    let start = async |plan: Plan| {
        let inputs = scope.inputs();
        let plan = algebra::optimize(plan, &statistics(&inputs))?;
        call.dataflow.run(plan, inputs, Executor::Tables).await
    };
    if !plan.has_failing_subquery() {
        return Ok(start(plan).await?.batches);
    }
    let attempt = |is_gated| {
        let plan = if is_gated { plan.clone().gated() } else { Ok(plan.clone()) };
        futures::future::ready(plan).and_then(&start).and_then(Flow::begun)
    };
    Ok(Fallback::Gates.retry(true, attempt).await?.batches)
}

/// The rows as `COPY … TO STDOUT` sends them.
pub fn copy_out(rows: Rows, options: &CopyOptions, dates: Dates) -> Result<CopyOut> {
    let columns = rows.fields.len();
    if options.format == language::Format::Binary {
        let lines =
            rows.batches.map_ok(|batch| stream::iter(0..batch.rows).map(move |row| Ok(binary_line(&batch, row))));
        return Ok(CopyOut { columns, is_binary: true, header: None, lines: lines.try_flatten().boxed() });
    }
    if options.format == language::Format::Json {
        let keys = rows.fields.iter().map(|field| Value::Text(field.name.as_str().into()).to_json(Type::Text, dates));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let lines = move |batch: Batch| {
            stream::iter(Vec::from_iter((0..batch.rows).map(|row| json_line(&keys, &batch, row, dates))))
        };
        return Ok(CopyOut {
            columns,
            is_binary: false,
            header: None,
            lines: rows.batches.map_ok(lines).try_flatten().boxed(),
        });
    }
    let dialect = Dialect::new(options).ok_or_else(|| Error::unsupported("Parquet to STDOUT"))?;
    let header = (options.header != language::Header::Absent).then(|| {
        let mut line = vec![];
        for (position, field) in rows.fields.iter().enumerate() {
            dialect.write(Some(field.name.as_bytes()), position + 1 == columns, &mut line);
        }
        line.into()
    });
    let shown = rows.batches.map(move |batch| {
        let Batch { rows, columns } = batch?;
        Ok(Batch { rows, columns: columns.into_iter().map(|column| dates.shown(column)).collect::<Result<_>>()? })
    });
    let lines = shown.map_ok(move |batch| stream::iter(lines(&batch, &dialect)).map(Ok));
    Ok(CopyOut { columns, is_binary: false, header, lines: lines.try_flatten().boxed() })
}

/// A `json` may have been written over several lines.
fn json_line(keys: &[String], batch: &Batch, row: usize, dates: Dates) -> Result<Bytes> {
    let pair = |(key, column): (&String, &exact::Vector)| {
        Ok(format!("{key}:{}", column.value(row).to_json(column.ty, dates)?))
    };
    let pairs = keys.iter().zip(&batch.columns).map(pair).collect::<Result<Vec<_>>>()?;
    Ok(format!("{{{}}}\n", pairs.join(",").replace(['\n', '\r'], " ")).into())
}

fn binary_line(Batch { columns, .. }: &Batch, row: usize) -> Bytes {
    let mut line = Vec::with_capacity(16 * columns.len());
    load::write_values(columns.len(), &mut line, |at, out| columns[at].value(row).write_binary(columns[at].ty, out));
    line.into()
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
