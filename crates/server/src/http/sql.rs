//! `POST /api/sql` and `/api/copy`. Each request is a session of its own. Every value is returned as PostgreSQL's text for
//! it, because JSON's readers turn numbers into floats.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{ConnectInfo, Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, Uri};
use axum::{Extension, Json};
use exact::{Code, Error, Result};
use futures::TryStreamExt;
use language::{Argument, Command, Statement};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use session::{CopyIn, Notices, Outcome, Rows};

use super::Refusal;
use crate::Server;
use crate::conversation::{Conversation, HangUpTest};
use crate::limits::{self, HTTP_ANSWER_BYTES_MAX, MESSAGE_BYTES_SMALL, NOTICES_QUEUED_MAX, SIGN_IN_TIMEOUT};
use crate::users::Identity;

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
pub struct Response {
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
    /// The rows that it took from the request's body.
    #[serde(skip)]
    copied: u64,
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
) -> Result<Json<Response>, Refusal> {
    let name = identity.user.name.clone();
    let mut conversation = Conversation::open(&server, identity, client, hang_up_test)?;
    let bytes_max = body.size_hint().exact().map_or(MESSAGE_BYTES_SMALL, |bytes| bytes as usize);
    let _reservation = server.messages.reserve(bytes_max).await?;
    let request = read(&headers, body, bytes_max).await?;
    Ok(Json(run_all(&mut conversation, name, request, &mut None).await?))
}

/// Runs the statements in the address, of which a `COPY … FROM STDIN` reads the body.
pub async fn copy(
    State(server): State<Arc<Server>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Extension(identity): Extension<Identity>,
    Extension(hang_up_test): Extension<HangUpTest>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Response>, Refusal> {
    let name = identity.user.name.clone();
    let mut conversation = Conversation::open(&server, identity, client, hang_up_test)?;
    require_type(&headers, "application/octet-stream")?;
    let Query(request) = Query::try_from_uri(&uri).map_err(|error| malformed(&error))?;
    let mut data = Some(body.into_data_stream());
    let response = run_all(&mut conversation, name, request, &mut data).await;
    drop(conversation);
    // A browser that is cut off while it sends reports that, and not the error.
    if let Some(mut rest) = data {
        let _ = tokio::time::timeout(SIGN_IN_TIMEOUT, async { while let Ok(Some(_)) = rest.try_next().await {} }).await;
    }
    Ok(Json(response?))
}

async fn run_all(
    conversation: &mut Conversation,
    name: String,
    request: Request,
    data: &mut Option<BodyDataStream>,
) -> Result<Response> {
    let arguments: Vec<_> = request.parameters.into_iter().map(Argument::Untyped).collect();
    let started = Instant::now();
    let heard = Arc::new(Mutex::new(vec![]));
    let notices = collect_into(heard.clone());
    let mut results = vec![];
    let mut bytes = 0;
    let mut baseline_bytes = 0;
    let parsed = conversation.parse(&request.sql).await?;
    for statement in &parsed.statements {
        // As in PostgreSQL's protocol, several statements are one transaction. So a baseline has its scenario's snapshot.
        if parsed.statements.len() > 1 || (request.with_baseline && split_off_scenario(statement).is_some()) {
            conversation.session.begin_implicit_block();
        }
        let mut answer = audited(conversation, statement, &arguments, &notices, data, &mut bytes).await?;
        if request.with_baseline
            && let Some((scenario, query)) = split_off_scenario(statement)
        {
            answer.scenario = Some(scenario);
            match audited(conversation, &query, &arguments, &notices, &mut None, &mut baseline_bytes).await {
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
    conversation.session.end_implicit_block().await?;
    let notices = std::mem::take(&mut *heard.lock());
    Ok(Response { user: name, results, notices, elapsed_us: started.elapsed().as_micros() as u64 })
}

fn malformed(cause: &dyn std::fmt::Display) -> Error {
    Error::new(Code::PROTOCOL, format!("malformed request: {cause}"))
}

/// Another site's page can make a browser post a form or plain text here, but no other type.
fn require_type(headers: &HeaderMap, wanted: &str) -> Result<()> {
    if headers.get(CONTENT_TYPE).is_some_and(|ty| ty.as_bytes().starts_with(wanted.as_bytes())) {
        return Ok(());
    }
    Err(malformed(&format!("its Content-Type is not {wanted}")))
}

async fn read(headers: &HeaderMap, body: Body, bytes_max: usize) -> Result<Request> {
    require_type(headers, "application/json")?;
    let body = tokio::time::timeout(SIGN_IN_TIMEOUT, axum::body::to_bytes(body, bytes_max)).await;
    let body = body.map_err(|error| malformed(&error))?.map_err(|error| malformed(&error))?;
    serde_json::from_slice(&body).map_err(|error| malformed(&error))
}

fn collect_into(heard: Arc<Mutex<Vec<String>>>) -> Notices {
    Arc::new(move |notice| {
        let mut heard = heard.lock();
        heard.truncate(NOTICES_QUEUED_MAX - 1);
        heard.push(notice);
    })
}

/// For `WHAT IF (…) SELECT`, the scenario's statements and the query alone.
fn split_off_scenario(statement: &Statement) -> Option<(Vec<String>, Statement)> {
    let Command::Select { explain: false, what_if: Some(what_if), select } = &statement.command else {
        return None;
    };
    let command = Command::Select { explain: false, what_if: None, select: select.clone() };
    let text = format!("/* without its scenario */ {}", statement.text);
    Some((what_if.texts().map(str::to_owned).collect(), Statement { command, text, ..statement.clone() }))
}

async fn audited(
    conversation: &mut Conversation,
    statement: &Statement,
    arguments: &[Argument],
    notices: &Notices,
    data: &mut Option<BodyDataStream>,
    bytes: &mut usize,
) -> Result<Answer> {
    let started = Instant::now();
    let mut entry = conversation.record(statement);
    let answer = entry.cover(answer(conversation, statement, arguments, notices, data, bytes)).await;
    entry.end(answer.as_ref().map(|answer| answer.copied + answer.rows.len() as u64));
    Ok(Answer { elapsed_us: started.elapsed().as_micros() as u64, ..answer? })
}

async fn answer(
    conversation: &mut Conversation,
    statement: &Statement,
    arguments: &[Argument],
    notices: &Notices,
    data: &mut Option<BodyDataStream>,
    bytes: &mut usize,
) -> Result<Answer> {
    match conversation.execute(statement, arguments, notices).await?.0 {
        Outcome::Rows(rows) => collect(rows, bytes).await,
        Outcome::Done(tag) => Ok(Answer { tag, ..Answer::default() }),
        Outcome::CopyIn(copy) => {
            let hint = "One such statement can read the body of a request to /api/copy.";
            let chunks =
                data.as_mut().ok_or_else(|| Error::unsupported("COPY from STDIN without data").with_hint(hint))?;
            let copied = load(*copy, chunks).await?;
            *data = None;
            Ok(Answer { tag: format!("COPY {copied}"), copied, ..Answer::default() })
        }
        Outcome::CopyOut(..) => {
            Err(Error::unsupported("COPY to STDOUT over HTTP").with_hint("Use psql, or any driver."))
        }
    }
}

/// Gives the count of rows. A body that breaks off or stalls loads nothing.
async fn load(mut copy: CopyIn, chunks: &mut BodyDataStream) -> Result<u64> {
    loop {
        let chunk = tokio::time::timeout(SIGN_IN_TIMEOUT, chunks.try_next()).await;
        match chunk.map_err(|error| malformed(&error))?.map_err(|error| malformed(&error))? {
            Some(chunk) => copy.write(chunk).await?,
            None => return copy.finish().await,
        }
    }
}

/// All the rows or none: an answer is never cut short.
async fn collect(mut rows: Rows, bytes: &mut usize) -> Result<Answer> {
    let columns = rows.fields.into_iter().map(|field| Column { name: field.name, ty: field.ty.name() }).collect();
    let mut answer = Answer { columns, ..Answer::default() };
    while let Some(batch) = rows.batches.try_next().await? {
        for row in 0..batch.rows {
            let values: Vec<_> = batch.columns.iter().map(|column| column.value(row).to_text(column.ty)).collect();
            *bytes += size_of_val(&values) + size_of_val(&values[..]);
            *bytes += values.iter().flatten().map(String::len).sum::<usize>();
            if *bytes > HTTP_ANSWER_BYTES_MAX {
                let error = limits::exceeded(format!("the answer is over {} MiB", HTTP_ANSWER_BYTES_MAX >> 20));
                return Err(error.with_hint("Add a LIMIT, or use psql or any driver, to which answers are streamed."));
            }
            answer.rows.push(values);
        }
    }
    answer.tag = rows.tag.map_or_else(|| format!("SELECT {}", answer.rows.len()), str::to_owned);
    Ok(answer)
}
