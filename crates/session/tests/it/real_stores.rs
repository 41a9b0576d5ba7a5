//! Writing to stores that do as real ones do: fail for a while, lie in another region, lock objects, or are slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::aws::AmazonS3Builder;
use object_store::{ClientOptions, RetryConfig};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::node::{Client, Node};

const SMALL: &str = "COPY (SELECT 'a') TO 's3://lake/a' (OVERWRITE)";
/// Of two parts.
const LARGE: &str = "COPY (SELECT repeat('x', 999) FROM generate_series(1, 12000)) TO 's3://lake/a' (OVERWRITE)";

/// What the store knows of a request.
struct Seen {
    /// The method, and the query.
    line: String,
    region: String,
    md5: Option<String>,
}

type Refusal = BoxFuture<'static, Option<Response>>;

fn refusal(status: Option<u16>) -> Refusal {
    async move { status.map(|status| StatusCode::from_u16(status).unwrap().into_response()) }.boxed()
}

/// A node whose store takes whatever it does not refuse, and whose library tries nothing again. Also gives the requests.
async fn start(
    options: ClientOptions,
    refuses: impl Fn(&Seen) -> Refusal + Send + Sync + 'static,
) -> (Node, Client, UnboundedReceiver<Seen>) {
    let (refuses, (tell, requests)) = (Arc::new(refuses), unbounded_channel());
    let answer = move |request: Request| async move {
        let (head, body) = request.into_parts();
        _ = axum::body::to_bytes(body, usize::MAX).await;
        let header = |name: &str| Some(head.headers.get(name)?.to_str().unwrap().to_owned());
        let seen = Seen {
            line: format!("{} {}", head.method, head.uri.query().unwrap_or_default()),
            region: header("authorization").unwrap().split('/').nth(2).unwrap().to_owned(),
            md5: header("content-md5"),
        };
        let refusal = refuses(&seen);
        _ = tell.send(seen);
        let taken = ([("etag", "0")], "<Result><UploadId>7</UploadId><ETag>0</ETag></Result>");
        refusal.await.unwrap_or(taken.into_response())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let s3 = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_client_options(options.with_allow_http(true))
        .with_region("near-1")
        .with_access_key_id("made-up")
        .with_secret_access_key("made-up")
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    let routes = axum::Router::new().fallback(answer);
    tokio::spawn(axum::serve(listener, routes).into_future());
    let node = Node::start_with(|options| options.s3 = s3).await;
    let client = node.client();
    (node, client, requests)
}

fn so_far<T>(requests: &mut UnboundedReceiver<Seen>, part: fn(Seen) -> T) -> Vec<T> {
    std::iter::from_fn(|| requests.try_recv().ok()).map(part).collect()
}

async fn await_abort(requests: &mut UnboundedReceiver<Seen>) {
    let aborted = async { while requests.recv().await.unwrap().line != "DELETE uploadId=7" {} };
    tokio::time::timeout(Duration::from_secs(60), aborted).await.expect("the upload is not aborted");
}

#[tokio::test]
async fn internal_errors_are_waited_out_and_leave_a_refusal_in_doubt() {
    let (statuses, asked) = ([Some(500), Some(500), None, Some(500), Some(403), Some(403)], AtomicUsize::new(0));
    let next = move |_: &Seen| refusal(statuses[asked.fetch_add(1, Ordering::SeqCst)]);
    let (_node, mut client, _) = start(ClientOptions::new(), next).await;
    assert_eq!(client.run(SMALL).await, "COPY 1");
    assert_eq!(client.code(SMALL).await, "40003");
    assert_eq!(client.code(SMALL).await, "58000");
}

#[tokio::test]
async fn a_refusal_is_in_doubt_after_a_503_and_not_after_a_429() {
    let (statuses, asked) = ([503, 404, 429, 404], AtomicUsize::new(0));
    let next = move |_: &Seen| refusal(Some(statuses[asked.fetch_add(1, Ordering::SeqCst)]));
    let (_node, mut client, _) = start(ClientOptions::new(), next).await;
    assert_eq!(client.code(SMALL).await, "40003");
    assert_eq!(client.code(SMALL).await, "58000");
}

#[tokio::test]
async fn a_bucket_is_followed_to_its_region() {
    let redirect = |seen: &Seen| {
        let moved = (StatusCode::MOVED_PERMANENTLY, [("x-amz-bucket-region", "far-2")]).into_response();
        std::future::ready((seen.region != "far-2").then_some(moved)).boxed()
    };
    let (_node, mut client, mut requests) = start(ClientOptions::new(), redirect).await;
    client.run(SMALL).await;
    client.run(SMALL).await;
    assert_eq!(so_far(&mut requests, |seen| seen.region), ["near-1", "far-2", "far-2"]);
}

#[tokio::test]
async fn a_bucket_that_demands_checksums_gets_them() {
    let locked = |seen: &Seen| refusal((seen.line.starts_with("PUT") && seen.md5.is_none()).then_some(400));
    let (_node, mut client, mut requests) = start(ClientOptions::new(), locked).await;
    client.run(SMALL).await;
    client.run(SMALL).await;
    let md5 = Some("YLcl8QychccNl4gN/oGRsw==".to_owned());
    assert_eq!(so_far(&mut requests, |seen| seen.md5), [None, md5.clone(), md5]);
    assert_eq!(client.run(LARGE).await, "COPY 12000");
}

#[tokio::test]
async fn a_large_body_has_longer_than_other_requests() {
    let usual = Duration::from_millis(50);
    let slow = move |_: &Seen| tokio::time::sleep(10 * usual).map(|()| None).boxed();
    let (_node, mut client, _) = start(ClientOptions::new().with_timeout(usual), slow).await;
    assert_eq!(client.run(&LARGE.replace("12000", "3000")).await, "COPY 3000");
}

#[tokio::test]
async fn an_upload_whose_last_part_is_refused_is_aborted() {
    let last = |seen: &Seen| refusal(seen.line.contains("partNumber=2").then_some(403));
    let (_node, mut client, mut requests) = start(ClientOptions::new(), last).await;
    assert_eq!(client.code(LARGE).await, "58000");
    await_abort(&mut requests).await;
}

#[tokio::test]
async fn an_upload_that_is_cancelled_is_aborted() {
    let silent = |seen: &Seen| match seen.line.contains("partNumber") {
        true => std::future::pending().boxed(),
        false => refusal(None),
    };
    let (_node, mut client, mut requests) = start(ClientOptions::new(), silent).await;
    let canceller = client.session.canceller();
    let cancel = async {
        while !requests.recv().await.unwrap().line.contains("partNumber") {}
        canceller.cancel();
    };
    assert!(tokio::join!(client.try_run(LARGE), cancel).0.is_err());
    await_abort(&mut requests).await;
}

#[tokio::test]
async fn an_error_that_comes_with_200_is_no_success() {
    let refuses = |step: &'static str| {
        move |seen: &Seen| {
            let error = "<Error><Code>InvalidPart</Code><UploadId>7</UploadId><ETag>0</ETag></Error>";
            std::future::ready(seen.line.starts_with(step).then(|| ([("etag", "0")], error).into_response())).boxed()
        }
    };
    for (step, statement) in [("PUT", SMALL), ("POST uploads", LARGE), ("PUT", LARGE), ("POST uploadId", LARGE)] {
        let (_node, mut client, mut requests) = start(ClientOptions::new(), refuses(step)).await;
        assert!(client.try_run(statement).await.unwrap_err().message.contains("InvalidPart"), "{step}");
        if step == "POST uploadId" {
            await_abort(&mut requests).await;
        }
    }
}

#[tokio::test]
async fn a_redirect_gets_no_credentials_and_no_write() {
    let (tell, mut heard) = unbounded_channel();
    let elsewhere = move |request: Request| async move {
        _ = tell.send(format!("{} {:?}", request.method(), request.headers()));
        [("etag", "0")]
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let location = format!("http://{}/lake/a", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(elsewhere)).into_future());
    let redirect = move |_: &Seen| {
        std::future::ready(Some((StatusCode::SEE_OTHER, [("location", location.clone())]).into_response())).boxed()
    };
    let (_node, mut client, _) = start(ClientOptions::new(), redirect).await;
    assert!(client.try_run(SMALL).await.is_err());
    assert!(heard.is_empty());
    _ = client.try_run("CREATE TABLE t (a text); COPY t FROM 's3://lake/a'").await;
    let heard = Vec::from_iter(std::iter::from_fn(|| heard.try_recv().ok())).join("\n");
    assert!(heard.contains("HEAD") && !heard.contains("authorization") && !heard.contains("x-amz"), "{heard}");
}
