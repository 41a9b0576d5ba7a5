//! `COPY` from S3, and from stores that misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{ConnectInfo, Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::{StreamExt, stream};
use object_store::RetryConfig;
use object_store::aws::AmazonS3Builder;

use crate::copy_files::{CREATE, TOTALS, parquet};
use crate::node::{Client, Node};

const PAGE: usize = 3;

/// As much of S3 as a reader needs.
#[derive(Default)]
struct Bucket {
    objects: BTreeMap<String, Vec<u8>>,
    /// Only keys that start so may be read and listed.
    granted: &'static str,
    /// What every listing that finds something gets in its place.
    spoilt_listing: Option<fn(objects: &str) -> String>,
    /// Takes the place of the first object to be read, once it has been.
    successor: Option<Vec<u8>>,
    /// A response is broken off after so many bytes.
    cut_after: Option<usize>,
    ignores_ranges: bool,
    /// So many reads are still to be told to slow down.
    throttled: usize,
    refuses_reads: bool,
    /// Once it has this key, it refuses to be listed or written.
    expires_with: Option<&'static str>,
    /// Is shown each key before it is written, and may lose the answer.
    before_write: Option<Meddler>,
    clients: BTreeSet<SocketAddr>,
    sent_bytes: usize,
}

impl Bucket {
    fn has_expired(&self) -> bool {
        self.expires_with.is_some_and(|key| self.objects.contains_key(key))
    }
}

type Meddler = Box<dyn FnMut(&mut BTreeMap<String, Vec<u8>>, &str) -> bool + Send>;
type Shared = Arc<Mutex<Bucket>>;

fn tag(content: &[u8]) -> String {
    let mut hasher = DefaultHasher::new();
    content.hash(&mut hasher);
    format!("\"{}\"", hasher.finish())
}

async fn list(State(bucket): State<Shared>, Query(query): Query<BTreeMap<String, String>>) -> Response {
    let (bucket, prefix) = (bucket.lock().unwrap(), &query["prefix"]);
    if !prefix.starts_with(bucket.granted) || bucket.has_expired() {
        return StatusCode::FORBIDDEN.into_response();
    }
    let object = |(key, content): (&String, &Vec<u8>)| {
        let (modified, tag) = ("<LastModified>2026-01-01T00:00:00Z</LastModified>", tag(content));
        format!("<Contents><Key>{key}</Key><Size>{}</Size><ETag>{tag}</ETag>{modified}</Contents>", content.len())
    };
    // Each page begins with the last object of the one before.
    let first = query.get("continuation-token").map_or(0, |token| token.parse().unwrap());
    let found: Vec<_> = bucket.objects.iter().filter(|(key, _)| key.starts_with(prefix)).skip(first).collect();
    let mut objects: String = found.iter().copied().take(PAGE).map(object).collect();
    if found.len() > PAGE {
        objects += &format!(
            "<IsTruncated>true</IsTruncated><NextContinuationToken>{}</NextContinuationToken>",
            first + PAGE - 1
        );
    }
    match bucket.spoilt_listing.filter(|_| !objects.is_empty()) {
        Some(spoil) => spoil(&objects).into_response(),
        None => format!("<ListBucketResult>{objects}</ListBucketResult>").into_response(),
    }
}

async fn read(
    State(bucket): State<Shared>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Path(key): Path<String>,
    headers: HeaderMap,
) -> Response {
    let mut bucket = bucket.lock().unwrap();
    bucket.clients.insert(client);
    if bucket.throttled > 0 {
        bucket.throttled -= 1;
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    if !key.starts_with(bucket.granted) || bucket.refuses_reads {
        return StatusCode::FORBIDDEN.into_response();
    }
    let Some(content) = bucket.objects.get(&key).cloned() else { return StatusCode::NOT_FOUND.into_response() };
    if let Some(successor) = bucket.successor.take() {
        bucket.objects.insert(key, successor);
    }
    let mut response = Response::builder().header(header::ETAG, tag(&content));
    let mut part = &content[..];
    if let Some(range) = headers.get(header::RANGE).filter(|_| !bucket.ignores_ranges) {
        let (first, last) = range.to_str().unwrap().trim_start_matches("bytes=").split_once('-').unwrap();
        part = &content[first.parse::<usize>().unwrap()..=last.parse().unwrap()];
        let range = format!("bytes {first}-{last}/{}", content.len());
        response = response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, range);
    }
    bucket.sent_bytes += part.len();
    let response = response.header(header::CONTENT_LENGTH, part.len());
    let Some(bytes) = bucket.cut_after.filter(|bytes| *bytes < part.len()) else {
        return response.body(part.to_vec().into()).unwrap();
    };
    if bucket.ignores_ranges {
        bucket.cut_after = None;
    }
    // The server sends what it has once the body keeps it waiting.
    let cut = stream::once(tokio::task::yield_now()).map(|()| Err(std::io::Error::other("cut")));
    response.body(Body::from_stream(stream::iter([Ok(part[..bytes].to_vec())]).chain(cut))).unwrap()
}

async fn write(State(bucket): State<Shared>, Path(key): Path<String>, content: bytes::Bytes) -> Response {
    if bucket.lock().unwrap().has_expired() {
        let refusal = "<Error><Code>ExpiredToken</Code><Message>Expired.</Message><Token-0>secret</Token-0></Error>";
        return (StatusCode::FORBIDDEN, refusal).into_response();
    }
    let Bucket { objects, before_write, .. } = &mut *bucket.lock().unwrap();
    let is_answer_lost = before_write.as_mut().is_some_and(|meddle| meddle(objects, &key));
    objects.insert(key, content.to_vec());
    if is_answer_lost {
        return StatusCode::BAD_GATEWAY.into_response();
    }
    [(header::ETAG, tag(&content))].into_response()
}

/// A node whose S3 tries a request so many times again, and whose table `lines` takes any text.
async fn start(objects: &[(&str, &[u8])], max_retries: usize) -> (Node, Client, Shared) {
    let objects = objects.iter().map(|(key, content)| (key.to_string(), content.to_vec())).collect();
    let bucket = Arc::new(Mutex::new(Bucket { objects, ..Bucket::default() }));
    let routes = axum::Router::new().route("/lake", get(list)).route("/lake/{*key}", get(read).put(write));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, routes.with_state(bucket.clone()).into_make_service_with_connect_info::<SocketAddr>())
            .into_future(),
    );
    let retry = RetryConfig { max_retries, retry_timeout: Duration::MAX, ..RetryConfig::default() };
    let s3 = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true).with_skip_signature(true);
    let node = Node::start_with(|options| options.s3 = s3.with_retry(retry)).await;
    let mut client = node.client();
    client.run(&format!("{CREATE}; CREATE TABLE lines (line text)")).await;
    (node, client, bucket)
}

/// The lines that a path gives, or the code of its error.
async fn lines(client: &mut Client, path: &str) -> String {
    match client.try_run(&format!("TRUNCATE lines; COPY lines FROM 's3://lake/{path}'")).await {
        Ok(_) => client.run("SELECT string_agg(line, ' ' ORDER BY line) FROM lines").await,
        Err(error) => error.code.as_str().to_owned(),
    }
}

#[tokio::test]
async fn a_backup_goes_to_a_bucket_and_comes_back_through_broken_reads() {
    let (_node, mut client, bucket) = start(&[], 0).await;
    client.run("INSERT INTO lines SELECT md5(n::text) FROM generate_series(1, 3000) n").await;
    let totals = "SELECT count(*), max(line) FROM lines AS l (line)";
    let before = client.run(totals).await;
    assert!(client.run("BACKUP TO 's3://lake/a#b'").await.starts_with("1|"));
    assert!(client.run("BACKUP TO 's3://lake/a#b/'").await.ends_with("|0"));
    assert!(bucket.lock().unwrap().objects.contains_key("a#b/backups/2"));
    client.run("DROP TABLE lines, t").await;
    assert_eq!(client.code("RESTORE FROM 's3://lake/a'").await, "58P01");
    bucket.lock().unwrap().cut_after = Some(2000);
    client.run("RESTORE FROM 's3://lake/a#b'").await;
    assert_eq!(client.run(totals).await, before);
}

#[tokio::test]
async fn parquet_and_csv_are_loaded() {
    let objects = [("t/a", &*parquet(0..50)), ("t/b", &parquet(50..100)), ("t.csv", b"n,price,name\n100,1,x\n")];
    let (_node, mut client, _) = start(&objects, 0).await;
    assert_eq!(client.run("COPY t FROM 's3://lake/t/' (FORMAT parquet)").await, "COPY 100");
    assert_eq!(client.run("COPY t FROM 's3://lake/t.csv' (FORMAT csv, HEADER)").await, "COPY 1");
    assert_eq!(client.code("COPY t FROM 's3://lake/absent/' (FORMAT parquet)").await, "58P01");
    assert_eq!(client.run(TOTALS).await, "101|5050|131.0|4");
}

#[tokio::test]
async fn only_an_administrator_writes_an_object() {
    let (node, mut client, _) = start(&[], 0).await;
    let copy = "COPY (SELECT 'a') TO 's3://lake/t/a'";
    assert_eq!(node.client_as("ann", session::Role::Analyst).code(copy).await, "42501");
    assert_eq!(client.run(copy).await, "COPY 1");
    let other = "COPY (SELECT 'b') TO 's3://lake/t/a'";
    assert_eq!(client.code(other).await, "58P02");
    assert_eq!(lines(&mut client, "t/").await, "a");
    client.run(&format!("{other} (OVERWRITE)")).await;
    assert_eq!(lines(&mut client, "t/").await, "b");
}

#[tokio::test]
async fn an_odd_key_fails_only_a_path_that_names_it() {
    let (_node, mut client, _) = start(&[("t/a.csv", b"a"), ("t/logs//b.csv", b"b")], 0).await;
    assert_eq!(lines(&mut client, "t/*.csv").await, "a");
    assert_eq!(lines(&mut client, "t/logs/*.csv").await, "58P01");
    assert_eq!(lines(&mut client, "t/").await, "58P01");
}

#[tokio::test]
async fn throttling_is_waited_out() {
    let (_node, mut client, bucket) = start(&[("t/a", b"a")], 0).await;
    bucket.lock().unwrap().throttled = 3;
    assert_eq!(lines(&mut client, "t/").await, "a");
}

#[tokio::test]
async fn connections_are_used_again() {
    let (_node, mut client, bucket) = start(&[("a", b"a")], 0).await;
    for _ in 0..20 {
        assert_eq!(lines(&mut client, "a").await, "a");
    }
    assert!(bucket.lock().unwrap().clients.len() < 20);
}

#[tokio::test]
async fn only_the_columns_to_load_are_fetched() {
    let file = parquet(0..100_000);
    let (_node, mut client, bucket) = start(&[("t/a", &file)], 0).await;
    assert_eq!(client.run("COPY t (name, price) FROM 's3://lake/t/' (FORMAT parquet)").await, "COPY 100000");
    assert!(bucket.lock().unwrap().sent_bytes < file.len() / 4);
}

#[tokio::test]
async fn a_key_is_taken_as_it_is_written() {
    let keys = ["c/b/1", "c/b#2/2", "c/b?/3", "c/h=10%3A00/4", "c/h=10:00/5", "c/b c/6"];
    let (_node, mut client, _) = start(&keys.map(|key| (key, key.as_bytes())), 0).await;
    for key in keys {
        assert_eq!(lines(&mut client, key).await, key);
        assert_eq!(lines(&mut client, &key[..key.len() - 1]).await, key);
    }
    assert_eq!(lines(&mut client, "c/b/../b#2/2").await, "58P01");
}

#[tokio::test]
async fn a_last_slash_means_a_folder() {
    let objects: [(_, &[u8]); 4] = [("full", b"beside"), ("full/a", b"within"), ("mark", b""), ("mark/a", b"within")];
    let (_node, mut client, bucket) = start(&objects, 0).await;
    for (path, line) in [("full/", "within"), ("full", "beside"), ("mark/", "within"), ("mark", "within")] {
        assert_eq!(lines(&mut client, path).await, line, "{path}");
    }
    bucket.lock().unwrap().granted = "full/";
    assert_eq!(lines(&mut client, "full/").await, "within");
}

#[tokio::test]
async fn an_empty_object_among_parquet_files_is_an_error_unless_it_stands_for_a_folder() {
    let rows = parquet(0..5);
    let (_node, mut client, bucket) = start(&[("t/uk", &rows), ("t/2026/", b""), ("t/2025_$folder$", b"")], 0).await;
    let copy = "COPY t FROM 's3://lake/t/' (FORMAT parquet)";
    assert_eq!(client.run(copy).await, "COPY 5");
    bucket.lock().unwrap().objects.insert("t/fr".into(), vec![]);
    assert_eq!(client.code(copy).await, "58P01");
}

#[tokio::test]
async fn an_object_that_is_replaced_during_its_load_fails_it() {
    let (old, new) = (parquet(1000..1050), parquet(2000..2050));
    assert_eq!(old.len(), new.len());
    let (_node, mut client, bucket) = start(&[("t/a", &old)], 0).await;
    bucket.lock().unwrap().successor = Some(new);
    let error = client.error("COPY t FROM 's3://lake/t/' (FORMAT parquet)").await;
    assert!(error.code.as_str() == "58P01" && error.message.contains("changed while it was loaded"), "{error}");
}

#[tokio::test]
async fn a_read_goes_on_for_as_long_as_it_makes_progress() {
    let (_node, mut client, bucket) = start(&[("t/a", b"a\nb\nc\nd\n")], 0).await;
    bucket.lock().unwrap().cut_after = Some(3);
    assert_eq!(lines(&mut client, "t/").await, "a b c d");
}

#[tokio::test]
async fn a_resumed_read_does_not_take_the_whole_object_for_its_rest() {
    let (_node, mut client, bucket) = start(&[("t/a", b"a\nb\nc\nd\n")], 1).await;
    {
        let mut bucket = bucket.lock().unwrap();
        (bucket.cut_after, bucket.ignores_ranges) = (Some(4), true);
    }
    assert_eq!(lines(&mut client, "t/").await, "58P01");
}

#[tokio::test]
async fn a_listing_gives_each_object_once_or_fails_the_load() {
    let keys = ["t/a", "u/1", "u/2", "u/3", "u/4", "u/5", "u/6"];
    let (_node, mut client, bucket) = start(&keys.map(|key| (key, key.as_bytes())), 0).await;
    assert_eq!(lines(&mut client, "u/").await, keys[1..].join(" "));
    let listings: [fn(&str) -> String; 2] = [
        |objects| format!("<ListBucketResult><IsTruncated>true</IsTruncated>{objects}</ListBucketResult>"),
        |objects| format!("<Error>{objects}</Error>"),
    ];
    for listing in listings {
        bucket.lock().unwrap().spoilt_listing = Some(listing);
        assert_eq!(lines(&mut client, "t/").await, "58P01");
    }
}

#[tokio::test]
async fn a_lake_tables_partition_is_refused_or_else_said_to_be_in_doubt() {
    let (_node, mut client, bucket) = start(&[("t/month=3/a", b"a"), ("t/.hoodie/hoodie.properties", b"x")], 0).await;
    let markers = (0..1100).map(|marker| (format!("t/.hoodie/.temp/{marker}"), vec![]));
    bucket.lock().unwrap().objects.extend(markers);
    assert_eq!(lines(&mut client, "t/month=3/").await, "0A000");
    bucket.lock().unwrap().granted = "t/month=3/";
    let notices = client.notices_of("COPY lines FROM 's3://lake/t/month=3/'").await;
    assert!(matches!(&notices[..], [notice] if notice.contains("lake table")), "{notices:?}");
}

#[tokio::test]
async fn a_backup_whose_files_are_deleted_meanwhile_fails_or_can_be_restored() {
    for (written, deleted) in [("a/entries/", "a/"), ("a/entries/", "a/shards/"), ("a/backups/", "a/")] {
        let (_node, mut client, bucket) = start(&[], 0).await;
        client.run("INSERT INTO lines VALUES ('kept')").await;
        let mut is_due = true;
        bucket.lock().unwrap().before_write = Some(Box::new(move |objects, key| {
            if key.starts_with(written) && std::mem::take(&mut is_due) {
                objects.retain(|key, _| !key.starts_with(deleted));
            }
            false
        }));
        if let Err(error) = client.try_run("BACKUP TO 's3://lake/a'").await {
            let is_recorded = bucket.lock().unwrap().objects.contains_key("a/backups/1");
            assert_eq!((error.code.as_str(), deleted), (if is_recorded { "40003" } else { "58P01" }, "a/"));
            continue;
        }
        client.run("DROP TABLE lines, t").await;
        client.run("RESTORE FROM 's3://lake/a'").await;
        assert_eq!(client.run("TABLE lines").await, "kept");
    }
}

#[tokio::test]
async fn an_archive_does_not_take_a_deeper_ones_files_for_its_own() {
    let (_node, mut client, _) = start(&[], 0).await;
    client.run("INSERT INTO lines VALUES ('kept')").await;
    for archive in ["a/entries/b", "a", "a/backups/b", "a/backups/b"] {
        client.run(&format!("BACKUP TO 's3://lake/{archive}'")).await;
    }
    client.run("DROP TABLE lines, t").await;
    client.run("RESTORE FROM 's3://lake/a'").await;
    assert_eq!(client.run("TABLE lines").await, "kept");
}

#[tokio::test]
async fn an_export_that_has_replaced_its_file_does_not_say_that_it_failed() {
    let (_node, mut client, bucket) = start(&[("t/a", b"old")], 0).await;
    let canceller = client.session.canceller();
    bucket.lock().unwrap().before_write = Some(Box::new(move |_, _| {
        canceller.cancel();
        false
    }));
    let export = "COPY (SELECT 'new') TO 's3://lake/t/a' (OVERWRITE)";
    let cancelled = client.error(export).await;
    assert!(cancelled.code.as_str() == "40003" && cancelled.message.contains("canceling"), "{cancelled}");
    bucket.lock().unwrap().before_write = Some(Box::new(|_, _| true));
    assert_eq!(client.code(export).await, "40003");
}

#[tokio::test]
async fn an_export_that_is_refused_only_when_it_is_repeated_is_in_doubt() {
    let (_node, mut client, bucket) = start(&[], 1).await;
    bucket.lock().unwrap().expires_with = Some("t/a");
    bucket.lock().unwrap().before_write = Some(Box::new(|_, _| true));
    let export = "COPY (SELECT 'new') TO 's3://lake/t/a' (OVERWRITE)";
    assert_eq!(client.code(export).await, "40003");
    assert_eq!(client.code(export).await, "58000");
}

#[tokio::test]
async fn a_refused_write_does_not_repeat_the_nodes_token() {
    let (_node, mut client, bucket) = start(&[("t/a", b"old")], 0).await;
    bucket.lock().unwrap().expires_with = Some("t/a");
    let told = client.try_run("COPY (SELECT 'new') TO 's3://lake/t/a' (OVERWRITE)").await.unwrap_err().message;
    assert!(told.contains("ExpiredToken") && !told.contains("secret"), "{told}");
}

#[tokio::test]
async fn a_backup_needs_no_right_to_read_and_no_store_after_its_record() {
    let (_node, mut client, bucket) = start(&[], 0).await;
    bucket.lock().unwrap().refuses_reads = true;
    assert!(client.run("BACKUP TO 's3://lake/a'").await.starts_with("1|"));
    bucket.lock().unwrap().expires_with = Some("a/backups/2");
    assert!(client.run("BACKUP TO 's3://lake/a'").await.starts_with("2|"));
}

#[tokio::test]
async fn a_lake_that_is_out_stops_no_schedule_of_another_capture() {
    let (node, mut client, bucket) = start(&[], 0).await;
    client.run("COPY (SELECT 1 AS n) TO 's3://lake/calls/a.parquet' (FORMAT parquet)").await;
    client.run("CREATE EXTERNAL TABLE lake STORED AS parquet LOCATION 's3://lake/calls/'").await;
    for (name, query) in [("a", "sum(n) FROM lake"), ("b", "sum(n) FROM lake"), ("c", "count(*) FROM lines")] {
        client
            .run(&format!("CREATE CAPTURE {name} AS SELECT {query}; ALTER CAPTURE {name} REFRESH EVERY '1 second'"))
            .await;
    }
    client.run("COPY (SELECT 2 AS n) TO 's3://lake/calls/b.parquet' (FORMAT parquet)").await;
    bucket.lock().unwrap().throttled = usize::MAX;
    let (engine, (signed_in, mut refreshes)) = (node.engine.clone(), tokio::sync::mpsc::unbounded_channel());
    tokio::spawn(node.engine.clone().keep_refreshing(Box::new(move |_| {
        _ = signed_in.send(());
        Box::pin(std::future::ready(Ok(engine.session(session::User::new("whatif", session::Role::Administrator)))))
    })));
    refreshes.recv().await.and(refreshes.recv().await).unwrap();
    client.run("INSERT INTO lines VALUES ('x')").await;
    client.wait_for("TABLE c", "1").await;
}
