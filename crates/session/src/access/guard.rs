//! What a statement may give back: rows while its rights last, and no error that quotes a hidden row.

use std::sync::Arc;
use std::time::{Duration, Instant};

use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use statement::{Call, Rows, Scope};
use tables::{Entry, Kind, Transaction};

use crate::outcome::{CopyOut, Outcome};

/// How long a statement goes on giving rows before its rights are checked again.
const CHECK_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Guard {
    /// Without its snapshot, which would keep whatever is dropped while a client reads slowly.
    call: Call,
    checked_at: Instant,
    captures: Vec<Arc<Entry>>,
    /// Whether it works on the rows of a table that the user may not read.
    has_unseen_rows: bool,
}

impl Guard {
    pub(super) fn new(call: &Call, scope: &Scope, has_unseen_rows: bool) -> Guard {
        let entries = scope.stored.values().map(|found| &found.entry);
        let captures = entries.filter(|entry| entry.kind() == Kind::Capture).cloned().collect();
        let transaction = Arc::new(Transaction::reading(&call.dataflow.cluster));
        let call = Call { transaction, kept: Arc::default(), taken_in: None, ..call.clone() };
        Guard { call, checked_at: Instant::now(), captures, has_unseen_rows }
    }

    /// Lets the outcome through for as long as the rights last. A write's are checked by its commit.
    pub fn over(self, outcome: Outcome) -> Outcome {
        match outcome {
            Outcome::Rows(rows) => Outcome::Rows(Rows { batches: self.over_stream(rows.batches), ..rows }),
            Outcome::CopyOut(copy) => Outcome::CopyOut(CopyOut { lines: self.over_stream(copy.lines), ..copy }),
            Outcome::Done(_) | Outcome::CopyIn(_) => outcome,
        }
    }

    fn over_stream<T: Send + 'static>(self, items: BoxStream<'static, Result<T>>) -> BoxStream<'static, Result<T>> {
        let next = |(mut guard, mut items): (Box<Guard>, BoxStream<'static, Result<T>>)| async move {
            let item = match items.try_next().await {
                Ok(None) => return Ok(None),
                Ok(Some(item)) => item,
                Err(error) => return Err(guard.censored(&error).boxed().await.unwrap_or(error)),
            };
            if guard.checked_at.elapsed() > CHECK_EVERY {
                guard.call.check_rights_last().await?;
                guard.checked_at = Instant::now();
            }
            Ok(Some((item, (guard, items))))
        };
        stream::try_unfold((Box::new(self), items), next).boxed()
    }

    /// What to give in the error's place, if that might quote a row which the user may not read.
    pub async fn censored(&self, error: &Error) -> Option<Error> {
        // A violation has its values only if the user may read the tables that they come from.
        if !can_quote_rows(error.code) || error.violation.is_some() || self.sees_all().await {
            return None;
        }
        let message = match error.code {
            Code::DIVISION_BY_ZERO => "division by zero",
            Code::OUT_OF_RANGE | Code::DATETIME_OVERFLOW => "a value is out of range",
            Code::TEXT_TOO_LONG => "a value is too long for its column",
            Code::BAD_TEXT | Code::BAD_DATETIME => "a value has invalid input syntax",
            Code::NOT_NULL => "a null value violates a not-null constraint",
            Code::CARDINALITY => "more than one row returned by a subquery used as an expression",
            Code::UNSUPPORTED => "some part of the statement, or some value, is not supported",
            _ => "the statement fails on some value",
        };
        let hint = "The details are withheld, since they could show a row of a table that you may not read.";
        Some(Error { position: error.position, ..Error::new(error.code, message).with_hint(hint) })
    }

    async fn sees_all(&self) -> bool {
        for capture in &self.captures {
            if self.call.check_shows_all_rows(capture).await.is_err() {
                return false;
            }
        }
        !self.has_unseen_rows
    }
}

/// All errors can but those about names, rights, limits, transactions and the state of the service.
fn can_quote_rows(code: Code) -> bool {
    !["08", "25", "2B", "3F", "40", "42", "53", "55", "57", "WI"].iter().any(|class| code.as_str().starts_with(class))
}
