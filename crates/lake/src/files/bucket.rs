//! Objects on S3, or on a store that speaks its protocol.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use exact::{Error, Result};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::path::Path as Key;
use object_store::{
    ClientOptions, GetOptions, OBJECT_STORE_COALESCE_DEFAULT, ObjectMeta, ObjectStore, ObjectStoreExt, coalesce_ranges,
    collect_bytes,
};
use parking_lot::Mutex;
use scheduler::await_store;

use super::requests::{self, Signing};
use super::selection::Selection;
use super::{Content, File, Glob, Listing, NO_SUCH_FILE, Stores, Upload, odd_keys, refusal, table_folders, unreadable};

const MAX_CLIENTS: usize = 64;
const DEFAULT_REGION: &str = "us-east-1";

/// A node's clients, by the names of their buckets. Each keeps its connections and its credentials.
#[derive(Default)]
pub(crate) struct Buckets {
    clients: Mutex<HashMap<String, AmazonS3>>,
    credentials: OnceLock<AwsCredentialProvider>,
}

impl Buckets {
    pub(super) fn credentials(&self, s3: &AmazonS3Builder) -> Result<AwsCredentialProvider> {
        if let Some(known) = self.credentials.get() {
            return Ok(known.clone());
        }
        // The library looks for them only on behalf of a client.
        let unused =
            s3.clone().with_bucket_name("unused").with_s3_express(false).with_http_connector(StrictConnector(None));
        let found = unused.build().map_err(unreadable)?.credentials().clone();
        Ok(self.credentials.get_or_init(|| found).clone())
    }
}

#[derive(Clone)]
pub struct Bucket(AmazonS3);

impl Bucket {
    pub fn new(stores: &Stores, name: &str) -> Result<Bucket> {
        let mut clients = stores.buckets.clients.lock();
        if let Some(client) = clients.get(name) {
            return Ok(Bucket(client.clone()));
        }
        let region = stores.s3.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or(DEFAULT_REGION.into());
        let credentials = stores.aws_credentials()?;
        let store = stores.s3.clone().with_bucket_name(name).with_region(&region).with_credentials(credentials.clone());
        let store = store.with_http_connector(StrictConnector(Some(Signing { region, credentials })));
        let client = store.build().map_err(unreadable)?;
        if clients.len() == MAX_CLIENTS {
            clients.clear();
        }
        clients.insert(name.to_owned(), client.clone());
        Ok(Bucket(client))
    }

    /// A last slash means a folder. Without one, an object of that name is meant, if there is one and it is not empty.
    pub(super) async fn list(&self, written: &str, glob: Option<Glob>) -> Result<Listing> {
        if written.starts_with('/') {
            return Err(unreadable("a key cannot start with a slash"));
        }
        let key = Key::parse(written).map_err(unreadable)?;
        let object = match written.is_empty() || written.ends_with('/') {
            true => None,
            false => Some(self.0.head(&key).await),
        };
        let just = |found: &ObjectMeta| Listing { files: vec![describe(found)], ..Listing::default() };
        match &object {
            Some(Ok(found)) if found.size > 0 => return Ok(just(found)),
            Some(Err(cause)) if !is_closed_to_us(cause) => return Err(unreadable(cause)),
            _ => {}
        }
        let listing = self.list_folder(&key, glob).await?;
        match object {
            Some(Ok(found)) if listing.files.is_empty() => Ok(Listing { notices: listing.notices, ..just(&found) }),
            Some(Err(cause @ object_store::Error::PermissionDenied { .. })) if listing.files.is_empty() => {
                Err(unreadable(cause))
            }
            _ => Ok(listing),
        }
    }

    async fn list_folder(&self, folder: &Key, glob: Option<Glob>) -> Result<Listing> {
        let above = table_folders::metadata_folders_above(folder.as_ref());
        let notices = try_join_all(above.iter().map(|folder| self.probe(folder))).await?;
        let mut selection = Selection::new(folder.as_ref(), glob);
        let mut under = self.0.list(Some(folder));
        while let Some(found) = under.try_next().await.map_err(unreadable)? {
            if !found.location.prefix_matches(folder) {
                return Err(unreadable("the store listed objects outside the folder"));
            }
            let file = describe(&found);
            let Some(tidied) = odd_keys::tidied(&file.key) else {
                selection.add(file)?;
                continue;
            };
            let odd = unreadable(format_args!(
                "the key of \"{tidied}\" has an empty or relative folder, or a control character"
            ));
            if file.bytes > 0 {
                [&file.key, &tidied].into_iter().try_for_each(|key| selection.add_unreadable(key, odd.clone()))?;
            }
        }
        let mut listing = selection.finish()?;
        listing.notices.extend(notices.into_iter().flatten().next());
        Ok(listing)
    }

    async fn probe(&self, metadata_folder: &str) -> Result<Option<String>> {
        let files = self.0.list(Some(&Key::parse(metadata_folder).map_err(unreadable)?));
        match files.take(table_folders::MAX_PROBED_FILES).map_ok(|file| file.location.to_string()).try_collect().await {
            Err(cause) if !is_closed_to_us(&cause) => Err(unreadable(cause)),
            files => table_folders::judge(metadata_folder, files.ok()),
        }
    }

    pub(super) async fn files_in(&self, folder: &str, is_wanted: fn(&str) -> bool) -> Result<Vec<File>> {
        let found = self.0.list(Some(&Key::parse(folder).map_err(unreadable)?)).map_ok(|found| describe(&found));
        let is_taken = |file: &File| file.folder().strip_suffix('/') == Some(folder) && is_wanted(file.name());
        found.try_filter(|file| std::future::ready(is_taken(file))).try_collect().await.map_err(unreadable)
    }

    pub(super) async fn entries_of(
        &self,
        folder: &str,
        is_wanted: fn(&str) -> bool,
    ) -> Result<(Vec<File>, Vec<String>)> {
        let found =
            self.0.list_with_delimiter(Some(&Key::parse(folder).map_err(unreadable)?)).await.map_err(unreadable)?;
        let files = found.objects.iter().map(describe).filter(|file| is_wanted(file.name())).collect();
        Ok((files, found.common_prefixes.iter().map(Key::to_string).collect()))
    }

    pub(super) async fn find(&self, key: &str) -> Result<File> {
        let found = self.0.head(&Key::parse(key).map_err(unreadable)?).await;
        found.map(|found| describe(&found)).map_err(|cause| not_got(key, cause))
    }

    pub async fn has(&self, key: &str) -> object_store::Result<bool> {
        match self.0.head(&Key::parse(key)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// The name and the size of each object in a folder, and of none that lies deeper.
    pub async fn sizes_in(&self, folder: &str) -> object_store::Result<HashMap<String, u64>> {
        let folder = Key::parse(folder)?;
        let objects = self.0.list_with_delimiter(Some(&folder)).await?.objects.into_iter();
        let size = |found: ObjectMeta| {
            let is_within = found.location.prefix_match(&folder)?.count() == 1;
            Some((found.location.filename().filter(|_| is_within)?.to_owned(), found.size))
        };
        Ok(objects.filter_map(size).collect())
    }

    /// A whole object, if there is one.
    pub async fn get(self, key: &str) -> Result<Option<Bytes>> {
        let response = match self.0.get(&Key::parse(key).map_err(unreadable)?).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            response => response.map_err(unreadable)?,
        };
        let object = self.object(&describe(&response.meta))?;
        let mut progress =
            Progress { left: 0..object.listed.bytes, response: Some(response.into_stream()), asked_from: 0 };
        let mut content = vec![];
        while let Some(piece) = object.next_piece(&mut progress).await? {
            content.extend_from_slice(&piece);
        }
        Ok(Some(content.into()))
    }

    /// Writes a small object. False if there is one of that key.
    pub async fn create(&self, key: &str, content: Bytes) -> object_store::Result<bool> {
        match self.0.put_opts(&Key::parse(key)?, content.into(), object_store::PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            put => put.map(|_| true),
        }
    }

    pub async fn remove(&self, key: &str) -> object_store::Result<()> {
        self.0.delete(&Key::parse(key)?).await
    }

    pub fn upload(self, key: &str) -> object_store::Result<Upload> {
        Ok(Upload::new(self.0, Key::parse(key)?))
    }

    pub(super) fn object(self, file: &File) -> Result<Object> {
        Ok(Object {
            store: self.0,
            key: Key::parse(&file.key).map_err(unreadable)?,
            listed: file.clone(),
            settled: OnceLock::new(),
        })
    }
}

/// A failed listing has its cause only in its text.
fn is_closed_to_us(error: &object_store::Error) -> bool {
    use object_store::Error::{NotFound, PermissionDenied};
    matches!(error, NotFound { .. } | PermissionDenied { .. }) || error.to_string().contains("403 Forbidden")
}

fn not_got(key: &str, cause: object_store::Error) -> Error {
    match cause {
        object_store::Error::NotFound { .. } => {
            Error::new(NO_SUCH_FILE, format!("could not read \"/{key}\": the bucket has no such object"))
        }
        cause => unreadable(cause),
    }
}

fn describe(found: &ObjectMeta) -> File {
    File {
        key: found.location.to_string(),
        link_target: None,
        bytes: found.size,
        modified_us: found.last_modified.timestamp_micros(),
        // Stores differ in how they quote it.
        version: found.e_tag.as_ref().map(|tag| tag.trim_start_matches("W/").trim_matches('"').to_owned()),
    }
}

pub(super) struct Object {
    store: AmazonS3,
    key: Key,
    listed: File,
    /// By the first response.
    settled: OnceLock<File>,
}

/// How far a read has got.
struct Progress {
    left: Range<u64>,
    response: Option<BoxStream<'static, object_store::Result<Bytes>>>,
    /// Where the response began.
    asked_from: u64,
}

impl Object {
    async fn ask(&self, range: Range<u64>) -> Result<BoxStream<'static, object_store::Result<Bytes>>> {
        let is_whole = range == (0..self.listed.bytes);
        let options = GetOptions { range: (!is_whole).then(|| range.into()), ..GetOptions::default() };
        let response = await_store(self.store.get_opts(&self.key, options))
            .await
            .map_err(|cause| not_got(&self.listed.key, cause))?;
        let mut found = describe(&response.meta);
        let listed = self.settled.get_or_init(|| self.listed.settled_by(&found));
        // A header gives the time in whole seconds, if at all.
        if found.modified_us == 0 || found.modified_us.abs_diff(listed.modified_us) < 1_000_000 {
            found.modified_us = listed.modified_us;
        }
        listed.expect(&found).map(|()| response.into_stream())
    }

    /// The library bounds a request's whole time. A read that is still making progress then goes on with another.
    fn read(self: Arc<Self>, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let progress = Progress { asked_from: range.start, left: range, response: None };
        stream::try_unfold((self, progress), async |(object, mut progress)| {
            Ok(object.next_piece(&mut progress).await?.map(|piece| (piece, (object, progress))))
        })
        .boxed()
    }

    async fn next_piece(&self, Progress { left, response, asked_from }: &mut Progress) -> Result<Option<Bytes>> {
        while !left.is_empty() {
            if response.is_none() {
                *response = Some(self.ask(left.clone()).await?);
                *asked_from = left.start;
            }
            match await_store(response.as_mut().expect("it was just asked for").next()).await {
                Some(Ok(piece)) if piece.len() as u64 <= left.end - left.start => {
                    left.start += piece.len() as u64;
                    return Ok(Some(piece));
                }
                Some(Err(_)) if left.start > *asked_from => *response = None,
                Some(Err(cause)) => return Err(unreadable(cause)),
                Some(Ok(_)) | None => return Err(self.listed.changed()),
            }
        }
        Ok(None)
    }
}

#[async_trait]
impl Content for Object {
    fn stream(self: Arc<Self>) -> BoxStream<'static, Result<Bytes>> {
        let whole = 0..self.listed.bytes;
        self.read(whole)
    }

    async fn ranges(self: Arc<Self>, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>> {
        let fetch = |range: Range<u64>| collect_bytes(self.clone().read(range.clone()), Some(range.end - range.start));
        coalesce_ranges(&ranges, fetch, OBJECT_STORE_COALESCE_DEFAULT).await
    }
}

#[derive(Debug)]
struct StrictConnector(Option<Signing>);

impl HttpConnector for StrictConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Strict(requests::client(options, self.0.clone())?)))
    }
}

/// Refuses the answers that the library would misread. It takes any XML for the last page of a listing, and any answer
/// to a resumed read for the rest of the object.
#[derive(Debug)]
struct Strict(HttpClient);

#[async_trait]
impl HttpService for Strict {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let refuse = |problem: &str| Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(problem)));
        let is_listing = refusal::is_listing(&request);
        let range = request.headers().get("range").and_then(|range| range.to_str().ok()).map(str::to_owned);
        let token = refusal::token_of(&request);
        let response = await_store(self.0.execute(request)).await?;
        if !response.status().is_success() {
            return Ok(refusal::cut(response, token.as_deref()).await);
        }
        if let Some(range) = range {
            let given = response.headers().get("content-range").and_then(|given| given.to_str().ok());
            if !given.is_some_and(|given| given.trim().starts_with(&format!("{}/", range.replace('=', " ")))) {
                return refuse("the store did not give the part of the object that was asked for");
            }
        }
        if !is_listing {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = await_store(body.bytes()).await?;
        let has = |text: &str| memchr::memmem::find(&page, text.as_bytes()).is_some();
        let has_token = has("<NextContinuationToken>") && !has("<NextContinuationToken></");
        if !has("ListBucket") || (has("IsTruncated>true") && !has_token) {
            return refuse("the store did not give the whole list of the folder's objects");
        }
        let page = str::from_utf8(&page).map_or(page.clone(), |page| odd_keys::marked_in(page).into());
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}
