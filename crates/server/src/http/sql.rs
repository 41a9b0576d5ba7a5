//! `POST /api/sql` and `/api/copy`. Each request is a session of its own.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use axum::extract::{ConnectInfo, Query, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use exact::{Code, Dates, Error, Result};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use language::{Argument, Command, Statement};
use parking_lot::Mutex;
use scheduler::{Account, Suspended};
use serde::{Deserialize, Serialize};
use session::grain::Grain;
use session::{CopyIn, Executed, Left, Notices, Outcome, Recipient, after_commit};

use super::Refusal;
use super::answer::Answer;
use crate::Server;
use crate::audit::Entry;
use crate::conversation::{Conversation, HangUpTest};
use crate::limits::{MESSAGE_BYTES_SMALL, NOTICES_QUEUED_MAX, SIGN_IN_TIMEOUT};
use crate::users::Identity;

/// How much of a body is handed to the connection at a time.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    sql: String,
    /// The values of `$1`, `$2` and so on.
    #[serde(default)]
    parameters: Vec<Option<String>>,
    /// Whether each `WHAT IF (…) SELECT` is also to be answered without its scenario, and to tell its keys.
    #[serde(default)]
    with_baseline: bool,
    /// Whether to refuse statements that count on their session to go on, as a person's in an editor may.
    #[serde(default)]
    self_contained: bool,
    /// A capture of which the response is to tell the version that the statements have seen.
    capture: Option<String>,
}

/// The address of an upload whose statements are too long for it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InBody {
    /// So many begin the body.
    sql_bytes: usize,
}

/// The body of a request that has succeeded.
#[derive(Serialize)]
struct Response {
    user: String,
    results: Vec<Answer>,
    notices: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    captured_at: Option<String>,
    elapsed_us: u64,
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
    let reservation = server.messages.reserve(None, bytes_max).await?;
    let request = tokio::select! {
        biased;
        request = read(&headers, body, bytes_max) => request?,
        error = reservation.wanted_back() => return Err(error.into()),
    };

    respond(&mut conversation, name, request, &mut None).await
}

/// Runs the statements in the address or at the start of the body. A `COPY … FROM STDIN` reads the rest.
pub async fn copy(
    State(server): State<Arc<Server>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Extension(identity): Extension<Identity>,
    Extension(hang_up_test): Extension<HangUpTest>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Refusal> {
    let name = identity.user.name.clone();
    let mut data = Some(body.into_data_stream());
    let responding = async {
        let mut conversation = Conversation::open(&server, identity, client, hang_up_test)?;
        require_type(&headers, "application/octet-stream")?;
        let chunks = data.as_mut().expect("no statement has taken it yet");
        let (request, _reservation) = match Query::try_from_uri(&uri) {
            Ok(Query(InBody { sql_bytes })) => {
                let reservation = server.messages.reserve(None, sql_bytes).await?;
                let sql = tokio::select! {
                    biased;
                    sql = tokio::time::timeout(SIGN_IN_TIMEOUT, take_text(chunks, sql_bytes)) => sql.map_err(malformed)??,
                    error = reservation.wanted_back() => return Err(error.into()),
                };
                (Request { sql, ..Request::default() }, Some(reservation.giving_way(&conversation.backend.canceller)))
            }
            Err(_) => (Query::try_from_uri(&uri).map_err(malformed)?.0, None),
        };
        respond(&mut conversation, name, request, &mut data).await
    };
    let response = responding.await;
    // A browser that is cut off while it sends reports that, and not the error.
    if let Some(mut rest) = data {
        _ = tokio::time::timeout(SIGN_IN_TIMEOUT, async { while let Ok(Some(_)) = rest.try_next().await {} }).await;
    }
    response
}

/// Takes the first so many bytes.
async fn take_text(chunks: &mut BodyDataStream, bytes: usize) -> Result<String> {
    let (mut text, mut rest) = (vec![], Bytes::new());
    while text.len() < bytes {
        rest = chunks.try_next().await.map_err(malformed)?.ok_or_else(|| malformed("its statements break off"))?;
        text.extend(rest.split_to(rest.len().min(bytes - text.len())));
    }
    let later = std::mem::replace(chunks, Body::empty().into_data_stream());
    *chunks =
        Body::from_stream(stream::iter(Some(rest).filter(|it| !it.is_empty()).map(Ok)).chain(later)).into_data_stream();
    String::from_utf8(text).map_err(malformed)
}

async fn respond(
    conversation: &mut Conversation,
    user: String,
    request: Request,
    data: &mut Option<BodyDataStream>,
) -> Result<impl IntoResponse + use<>, Refusal> {
    if request.parameters.iter().flatten().chain([&request.sql]).any(|text| text.contains('\0')) {
        return Err(Error::new(Code::new(b"22021"), "invalid byte sequence for encoding \"UTF8\": 0x00").into());
    }
    let started = Instant::now();
    let heard = Arc::new(Mutex::new(vec![]));
    let arguments = request.parameters.iter().cloned().map(Argument::Untyped).collect();
    let notices = collect_into(heard.clone());
    let mut exchange = Exchange { conversation, arguments, notices, data };
    let results = exchange.run_all(&request).await;
    let has_committed = conversation.has_committed();
    let (results, captured_at) = results.map_err(|error| Refusal { error, has_committed })?;
    let notices = std::mem::take(&mut *heard.lock());
    let response = Response { user, results, notices, captured_at, elapsed_us: started.elapsed().as_micros() as u64 };
    send(response).await.map_err(|error| match has_committed {
        true => Refusal { error: after_commit(error), has_committed },
        false => error.into(),
    })
}

/// A long body waits for its client as a cursor's rows do. If the node needs the memory, the connection ends short of its length.
async fn send(response: Response) -> Result<axum::response::Response> {
    fail::fail_point!("http::send", |_| Err(Error::new(Code::OUT_OF_MEMORY, "a failpoint was reached")));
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
    Ok(([(CONTENT_TYPE, "application/json".to_owned()), (CONTENT_LENGTH, length.to_string())], body).into_response())
}

fn lost_with_the_session(left: Left) -> Error {
    let (what, remedy) = match left {
        Left::Block => ("a transaction", "Send BEGIN, the statements and COMMIT or ROLLBACK together."),
        Left::Setting => ("a setting or a role", "Send SET LOCAL together with the statements that need it."),
        Left::Temporary => ("a temporary table or view", "Make it, use it and drop it together."),
    };
    Error::new(
        Code::IN_TRANSACTION,
        format!("{what} cannot outlast these statements, which are a session of their own"),
    )
    .with_hint(remedy)
}

fn malformed(cause: impl std::fmt::Display) -> Error {
    Error::new(Code::PROTOCOL, format!("malformed request: {cause}"))
}

/// Another site's page can make a browser post a form or plain text here, but no other type.
fn require_type(headers: &HeaderMap, wanted: &str) -> Result<()> {
    if headers.get(CONTENT_TYPE).is_some_and(|ty| ty.as_bytes().starts_with(wanted.as_bytes())) {
        return Ok(());
    }
    Err(malformed(format!("its Content-Type is not {wanted}")))
}

async fn read(headers: &HeaderMap, body: Body, bytes_max: usize) -> Result<Request> {
    require_type(headers, "application/json")?;
    let body = tokio::time::timeout(SIGN_IN_TIMEOUT, axum::body::to_bytes(body, bytes_max)).await;
    serde_json::from_slice(&body.map_err(malformed)?.map_err(malformed)?).map_err(malformed)
}

fn collect_into(heard: Arc<Mutex<Vec<String>>>) -> Notices {
    Arc::new(move |notice| {
        let mut heard = heard.lock();
        heard.truncate(NOTICES_QUEUED_MAX - 1);
        heard.push(notice);
    })
}

/// What the statements of one request share.
struct Exchange<'a> {
    conversation: &'a mut Conversation,
    arguments: Vec<Argument>,
    notices: Notices,
    /// The body, until a `COPY` has read it.
    data: &'a mut Option<BodyDataStream>,
}

impl Exchange<'_> {
    /// As the statements of one message, they are one transaction. So a scenario and its baseline read one snapshot.
    /// Also gives when the request's `capture` was captured.
    async fn run_all(&mut self, request: &Request) -> Result<(Vec<Answer>, Option<String>)> {
        let &Request { ref sql, with_baseline, self_contained: is_self_contained, ref capture, .. } = request;
        let mut results = vec![];
        let mut bytes = 0;
        let mut baseline_bytes = 0;
        let parsed = self.conversation.parse(sql).await?;
        let reads_body =
            |statement: &&Statement| matches!(&statement.command, Command::CopyFrom(copy) if copy.path.is_none());
        if self.data.is_some() && parsed.statements.iter().filter(reads_body).count() != 1 {
            return Err(malformed("exactly one of its statements must be a COPY … FROM STDIN"));
        }
        for statement in &parsed.statements {
            let baseline = if with_baseline { statement.without_scenario()? } else { None };
            let may_be_refused = is_self_contained
                && matches!(
                    statement.command,
                    Command::CreateTable(_) | Command::CreateTableAs(_) | Command::CreateView(_)
                );
            if parsed.statements.len() > 1 || baseline.is_some() || may_be_refused || capture.is_some() {
                self.conversation.session.begin_implicit_block();
            }
            let mut answer = self.audited(statement, baseline.is_some(), &mut bytes).await?;
            if let (Some(query), Some(Some(what_if))) = (baseline, statement.command.what_if()) {
                answer.scenario = Some(what_if.texts().map(str::to_owned).collect());
                match self.audited(&query, true, &mut baseline_bytes).await {
                    Ok(baseline) => answer.baseline = Some(Box::new(baseline)),
                    // A scenario may be just what mends a query, as by taking a zero from under a division.
                    Err(error) if error.code.is_about_data() => {
                        (self.notices)(format!("there is no baseline to compare with: {}", error.message));
                    }
                    Err(error) => return Err(error),
                }
            }
            results.push(answer);
        }
        if let Some(left) = self.conversation.session.left_for_later().filter(|_| is_self_contained) {
            return Err(lost_with_the_session(left));
        }
        let captured_at = match capture {
            Some(name) => self.conversation.session.captured_at(name).await?,
            None => None,
        };
        self.conversation.end_implicit_block().await?;
        if self.conversation.session.has_changes() {
            let error = Error::new(Code::IN_TRANSACTION, "the request ends inside a transaction, which is rolled back");
            return Err(error.with_hint("Each request is a session of its own. End it with COMMIT."));
        }
        Ok((results, captured_at))
    }

    async fn audited(&mut self, statement: &Statement, with_keys: bool, bytes: &mut usize) -> Result<Answer> {
        let started = Instant::now();
        let mut entry = self.conversation.record(statement);
        let answer = entry.cover(self.answer(&entry, statement, with_keys, bytes)).await;
        entry.end(answer.as_ref().map(|answer| answer.copied + answer.rows.len() as u64));
        Ok(Answer { elapsed_us: started.elapsed().as_micros() as u64, ..answer? })
    }

    async fn answer(
        &mut self,
        entry: &Entry,
        statement: &Statement,
        with_keys: bool,
        bytes: &mut usize,
    ) -> Result<Answer> {
        let answering = Answering { dates: self.conversation.session.dates(), bytes: *bytes };
        let answer;
        (answer, *bytes) =
            match self.conversation.execute(&answering, entry, statement, &self.arguments, &self.notices).await?.0 {
                Executed::Committed(prepared) => prepared,
                Executed::Open(Outcome::CopyIn(copy)) => {
                    let hint = "Send the data as the body of a request to /api/copy.";
                    let lack = || Error::unsupported("COPY from STDIN without data").with_hint(hint);
                    let copied = load(*copy, self.data.as_mut().ok_or_else(lack)?).await?;
                    self.conversation.session.note_copied();
                    *self.data = None;
                    return Ok(Answer { tag: format!("COPY {copied}"), copied, ..Answer::default() });
                }
                Executed::Open(outcome) => {
                    let grain = match with_keys && matches!(outcome, Outcome::Rows(_)) {
                        true => self.conversation.session.grain(statement, &self.arguments).await?,
                        false => None,
                    };
                    // The statement may have set the time zone.
                    Answering { dates: self.conversation.session.dates(), ..answering }.answer(outcome, grain).await?
                }
            };
        Ok(answer)
    }
}

/// Makes a statement's answer. The request's earlier ones take so many `bytes`.
struct Answering {
    dates: Dates,
    bytes: usize,
}

impl Answering {
    /// Also gives the bytes that all answers take now.
    async fn answer(&self, outcome: Outcome, grain: Option<Grain>) -> Result<(Answer, usize)> {
        let mut bytes = self.bytes;
        let answer = match outcome {
            Outcome::Rows(rows) => Answer::of(rows, grain, self.dates, &mut bytes).await?,
            Outcome::Done(tag) => Answer { tag, ..Answer::default() },
            Outcome::CopyIn(_) => unreachable!("a copy is answered once it has its data"),
            Outcome::CopyOut(_) => {
                return Err(Error::unsupported("COPY to STDOUT over HTTP").with_hint("Use psql, or any driver."));
            }
        };
        Ok((answer, bytes))
    }
}

impl Recipient for Answering {
    type Reply = (Answer, usize);

    fn prepare(&self, outcome: Outcome) -> BoxFuture<'_, Result<(Answer, usize)>> {
        Box::pin(self.answer(outcome, None))
    }
}

/// Gives the count of rows. A body that breaks off or stalls loads nothing.
async fn load(mut copy: CopyIn, chunks: &mut BodyDataStream) -> Result<u64> {
    loop {
        let chunk = tokio::time::timeout(SIGN_IN_TIMEOUT, scheduler::await_client(chunks.try_next())).await;
        match chunk.map_err(malformed)?.map_err(malformed)? {
            Some(chunk) => copy.write(chunk).await?,
            None => return copy.finish().await,
        }
    }
}
