//! `POST /api/sql`. Each request is a session of its own. Every value is returned as PostgreSQL's text for it, because
//! JSON's readers turn numbers into floats.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{ConnectInfo, State};
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::IntoResponse;
use exact::{Code, Error, Result};
use futures::{TryStreamExt, stream};
use language::{Argument, Statement};
use parking_lot::Mutex;
use scheduler::{Account, Suspended};
use serde::{Deserialize, Serialize};
use session::{Notices, Outcome, Rows};

use super::Refusal;
use crate::Server;
use crate::audit::Entry;
use crate::conversation::{Conversation, HangUpTest};
use crate::limits::{self, HTTP_ANSWER_BYTES_MAX, MESSAGE_BYTES_SMALL, NOTICES_QUEUED_MAX, SIGN_IN_TIMEOUT};
use crate::users::Identity;

/// How much of a body is handed to the connection at a time.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    sql: String,
    /// The values of `$1`, `$2` and so on.
    #[serde(default)]
    parameters: Vec<Option<String>>,
    /// Whether each `WHAT IF (…) SELECT` is also to be answered without its scenario.
    #[serde(default)]
    with_baseline: bool,
}

/// The body of a request that has succeeded.
#[derive(Serialize)]
struct Response {
    user: String,
    results: Vec<Answer>,
    notices: Vec<String>,
    elapsed_us: u64,
}

#[derive(Default, Serialize)]
struct Answer {
    tag: String,
    columns: Vec<Column>,
    rows: Vec<Vec<Option<String>>>,
    elapsed_us: u64,
    /// The statements of its `WHAT IF`, as written.
    #[serde(skip_serializing_if = "Option::is_none")]
    scenario: Option<Vec<String>>,
    /// What the same query gives without them.
    #[serde(skip_serializing_if = "Option::is_none")]
    baseline: Option<Box<Answer>>,
}

#[derive(Serialize)]
struct Column {
    name: String,
    #[serde(rename = "type")]
    ty: &'static str,
}

/// Runs the request's statements, up to the first error.
pub async fn run(
    State(server): State<Arc<Server>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Extension(identity): Extension<Identity>,
    Extension(hang_up_test): Extension<HangUpTest>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Refusal> {
    let name = identity.user.name.clone();
    let mut conversation = Conversation::open(&server, identity, client, hang_up_test)?;
    let bytes_max = body.size_hint().exact().map_or(MESSAGE_BYTES_SMALL, |bytes| bytes as usize);
    let reservation = server.messages.reserve(bytes_max).await?;
    let request = tokio::select! {
        biased;
        request = read(&headers, body, bytes_max) => request?,
        error = reservation.wanted_back() => return Err(error.into()),
    };

    let arguments: Vec<_> = request.parameters.into_iter().map(Argument::Untyped).collect();
    let started = Instant::now();
    let heard = Arc::new(Mutex::new(vec![]));
    let notices = collect_into(heard.clone());
    let results = run_all(&mut conversation, &request.sql, &arguments, request.with_baseline, &notices).await;
    let results = results.map_err(|error| Refusal { error, has_committed: conversation.has_committed() })?;
    let notices = std::mem::take(&mut *heard.lock());
    let response = Response { user: name, results, notices, elapsed_us: started.elapsed().as_micros() as u64 };
    send(response).await.map_err(|error| Refusal { error, has_committed: conversation.has_committed() })
}

/// A long body waits for its client as a cursor's rows do. If the node needs the memory, the connection ends short of its length.
async fn send(response: Response) -> Result<impl IntoResponse> {
    let account = Account::of(rand::random());
    let json = account.govern(async { serde_json::to_vec(&response).map_err(Error::internal) }).await?;
    let length = json.len();
    let body = if length <= PIECE_BYTES {
        Body::from(json)
    } else {
        let json = Suspended::new(&account, json);
        let piece = move |start: usize| json.read(|json| json[start..length.min(start + PIECE_BYTES)].to_vec());
        Body::from_stream(stream::iter((0..length).step_by(PIECE_BYTES).map(piece)))
    };
    Ok(([(CONTENT_TYPE, "application/json".to_owned()), (CONTENT_LENGTH, length.to_string())], body))
}

/// As the statements of one message, they are one transaction. So a scenario and its baseline read one snapshot.
async fn run_all(
    conversation: &mut Conversation,
    sql: &str,
    arguments: &[Argument],
    with_baseline: bool,
    notices: &Notices,
) -> Result<Vec<Answer>> {
    let mut results = vec![];
    let mut bytes = 0;
    let mut baseline_bytes = 0;
    let parsed = conversation.parse(sql).await?;
    for statement in &parsed.statements {
        let baseline = if with_baseline { statement.without_scenario()? } else { None };
        if parsed.statements.len() > 1 || baseline.is_some() {
            conversation.session.begin_implicit_block();
        }
        let mut answer = audited(conversation, statement, arguments, notices, &mut bytes).await?;
        if let (Some(query), Some(Some(what_if))) = (baseline, statement.command.what_if()) {
            answer.scenario = Some(what_if.texts().map(str::to_owned).collect());
            match audited(conversation, &query, arguments, notices, &mut baseline_bytes).await {
                Ok(baseline) => answer.baseline = Some(Box::new(baseline)),
                // A scenario may be just what mends a query, as by taking a zero from under a division.
                Err(error) if error.code.is_about_data() => {
                    notices(format!("there is no baseline to compare with: {}", error.message));
                }
                Err(error) => return Err(error),
            }
        }
        results.push(answer);
    }
    conversation.end_implicit_block().await?;
    if conversation.session.has_changes() {
        let error = Error::new(Code::IN_TRANSACTION, "the request ends inside a transaction, which is rolled back");
        return Err(error.with_hint("Each request is a session of its own. End it with COMMIT."));
    }
    Ok(results)
}

async fn read(headers: &HeaderMap, body: Body, bytes_max: usize) -> Result<Request> {
    let malformed = |cause: &dyn std::fmt::Display| Error::new(Code::PROTOCOL, format!("malformed request: {cause}"));
    // Another site's page can make a browser post a form here, but not JSON.
    if !headers.get(CONTENT_TYPE).is_some_and(|ty| ty.as_bytes().starts_with(b"application/json")) {
        return Err(malformed(&"its Content-Type is not application/json"));
    }
    let body = tokio::time::timeout(SIGN_IN_TIMEOUT, axum::body::to_bytes(body, bytes_max)).await;
    let body = body.map_err(|error| malformed(&error))?.map_err(|error| malformed(&error))?;
    let request: Request = serde_json::from_slice(&body).map_err(|error| malformed(&error))?;
    if request.parameters.iter().flatten().chain([&request.sql]).any(|text| text.contains('\0')) {
        return Err(Error::new(Code::new(b"22021"), "invalid byte sequence for encoding \"UTF8\": 0x00"));
    }
    Ok(request)
}

fn collect_into(heard: Arc<Mutex<Vec<String>>>) -> Notices {
    Arc::new(move |notice| {
        let mut heard = heard.lock();
        heard.truncate(NOTICES_QUEUED_MAX - 1);
        heard.push(notice);
    })
}

async fn audited(
    conversation: &mut Conversation,
    statement: &Statement,
    arguments: &[Argument],
    notices: &Notices,
    bytes: &mut usize,
) -> Result<Answer> {
    let started = Instant::now();
    let mut entry = conversation.record(statement);
    let answer = entry.cover(answer(conversation, &entry, statement, arguments, notices, bytes)).await;
    entry.end(answer.as_ref().map(|answer| answer.rows.len() as u64));
    Ok(Answer { elapsed_us: started.elapsed().as_micros() as u64, ..answer? })
}

async fn answer(
    conversation: &mut Conversation,
    entry: &Entry,
    statement: &Statement,
    arguments: &[Argument],
    notices: &Notices,
    bytes: &mut usize,
) -> Result<Answer> {
    match conversation.execute(entry, statement, arguments, notices).await? {
        Outcome::Rows(rows) => collect(rows, bytes).await,
        Outcome::Done(tag) => Ok(Answer { tag, ..Answer::default() }),
        Outcome::CopyIn(_) | Outcome::CopyOut(_) => {
            Err(Error::unsupported("COPY with STDIN or STDOUT over HTTP").with_hint("Use psql, or any driver."))
        }
    }
}

/// All the rows or none: an answer is never cut short.
async fn collect(mut rows: Rows, bytes: &mut usize) -> Result<Answer> {
    let mut count = |more: usize| {
        *bytes += more;
        if *bytes > HTTP_ANSWER_BYTES_MAX {
            let error = limits::exceeded(format!("the answer is over {} MiB", HTTP_ANSWER_BYTES_MAX >> 20));
            return Err(error.with_hint("Add a LIMIT, or use psql or any driver, to which answers are streamed."));
        }
        Ok(())
    };
    count(rows.fields.iter().map(|field| size_of::<Column>() + field.name.len()).sum())?;
    let columns = rows.fields.into_iter().map(|field| Column { name: field.name, ty: field.ty.name() }).collect();
    let mut answer = Answer { columns, ..Answer::default() };
    while let Some(batch) = rows.batches.try_next().await? {
        for row in 0..batch.rows {
            let values: Vec<_> = batch.columns.iter().map(|column| column.value(row).to_text(column.ty)).collect();
            let texts_bytes: usize = values.iter().flatten().map(String::len).sum();
            count(size_of_val(&values) + size_of_val(&values[..]) + texts_bytes)?;
            answer.rows.push(values);
        }
    }
    answer.tag = rows.tag.map_or_else(|| format!("SELECT {}", answer.rows.len()), str::to_owned);
    Ok(answer)
}
