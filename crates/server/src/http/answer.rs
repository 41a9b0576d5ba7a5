//! One statement's result as JSON. Every value is PostgreSQL's text for it, because JSON's readers turn numbers into floats.

use exact::{Dates, Result, Value};
use futures::TryStreamExt;
use serde::Serialize;
use session::Rows;
use session::grain::{Grain, Role};

use crate::limits::{self, HTTP_ANSWER_BYTES_MAX};

#[derive(Default, Serialize)]
pub struct Answer {
    pub tag: String,
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Option<String>>>,
    pub elapsed_us: u64,
    /// The places of the rows that `ROLLUP` or its kin have added.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub subtotals: Vec<usize>,
    /// The statements of its `WHAT IF`, as written.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scenario: Option<Vec<String>>,
    /// What the same query gives without them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub baseline: Option<Box<Answer>>,
    /// The rows that it took from the request's body.
    #[serde(skip)]
    pub copied: u64,
}

#[derive(Default, Serialize)]
pub struct Column {
    name: String,
    #[serde(rename = "type")]
    ty: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<&'static str>,
    /// Why its sum would mislead.
    #[serde(skip_serializing_if = "Option::is_none")]
    no_total: Option<&'static str>,
}

impl Answer {
    /// All the rows or none: an answer is never cut short.
    pub async fn of(mut rows: Rows, grain: Option<Grain>, dates: Dates, bytes: &mut usize) -> Result<Answer> {
        let mut count = |more: usize| {
            *bytes += more;
            if *bytes > HTTP_ANSWER_BYTES_MAX {
                let error = limits::exceeded(format!("the answer is over {} MiB", HTTP_ANSWER_BYTES_MAX >> 20));
                return Err(error.with_hint("Add a LIMIT, or use psql or any driver, to which answers are streamed."));
            }
            Ok(())
        };
        count(rows.fields.iter().map(|field| size_of::<Column>() + field.name.len()).sum())?;
        let columns = rows
            .fields
            .into_iter()
            .map(|field| Column { name: field.name, ty: field.ty.name(), ..Column::default() })
            .collect();
        let mut answer = Answer { columns, ..Answer::default() };
        let has_subtotals = grain.as_ref().is_some_and(Grain::has_subtotals);
        let mut typed: Vec<Vec<Value>> = vec![];
        while let Some(batch) = rows.batches.try_next().await? {
            for row in 0..batch.rows {
                let values = batch.columns.iter().map(|column| dates.text_of(&column.value(row), column.ty));
                let values = values.collect::<Result<Vec<_>>>()?;
                let texts_bytes: usize = values.iter().flatten().map(String::len).sum();
                count(size_of_val(&values) + size_of_val(&values[..]) + texts_bytes)?;
                answer.rows.push(values);
                if has_subtotals {
                    typed.push(batch.columns.iter().map(|column| column.value(row)).collect());
                }
            }
        }
        if let Some(mut grain) = grain {
            answer.subtotals = grain.find_subtotals(&typed);
            for (column, role) in answer.columns.iter_mut().zip(grain.roles) {
                column.role = Some(match role {
                    Role::Key => "key",
                    Role::Stored => "stored",
                    Role::Amount | Role::Other(_) => "figure",
                });
                column.no_total = if let Role::Other(cause) = role { Some(cause.reason()) } else { None };
            }
        }
        answer.tag = Rows::command_tag(rows.tag, answer.rows.len() as u64);
        Ok(answer)
    }
}
