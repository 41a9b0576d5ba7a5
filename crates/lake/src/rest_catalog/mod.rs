//! Asks an Iceberg REST catalog which file is a table's current metadata. All else is read from that file.
//!
//! ```text
//! GET {address}/v1/config?warehouse=…                      →  the warehouse's prefix
//! GET {address}/v1/{prefix}/namespaces/{…}/tables/{name}   →  "metadata-location"
//! ```
//!
//! Neither answer is remembered, so a catalog that is out is an error, and never an old snapshot.
//!
//! A statement chooses the address, and only the operator chooses who gets credentials: see [`sign_in`]. A refusal may
//! repeat what it was sent, so no error has more of one than its status.

mod sign_in;

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use exact::{Code, Error, Result};
use futures::TryStreamExt;
use itertools::Itertools;
use language::CatalogTable;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpRequestBody};
use object_store::{ClientOptions, HeaderValue};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use scheduler::await_store;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::Url;

use self::sign_in::{SignIn, Tokens};
use crate::files::network::{self, Redirected};
use crate::files::{NO_SUCH_FILE, Stores};

/// For all the requests of one question.
const PATIENCE: Duration = Duration::from_secs(30);
/// Before each further try of a request that has failed in passing.
const PAUSES_MS: [u64; 3] = [100, 400, 1500];
/// An answer has all of the table's metadata.
const ANSWER_BYTES_MAX: usize = 256 << 20;
/// What SigV4 escapes.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A node's way to all catalogs.
#[derive(Default)]
pub(crate) struct Catalogs {
    credentials_file: Option<PathBuf>,
    client: OnceLock<HttpClient>,
    tokens: Tokens,
}

#[derive(Deserialize)]
struct Config {
    defaults: Option<Properties>,
    overrides: Option<Properties>,
}

/// Not `uri`, by which credentials would go to an address that the operator has not listed.
#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Properties {
    /// Escaped already, as is the separator.
    prefix: Option<String>,
    namespace_separator: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LoadedTable {
    metadata_location: String,
}

/// The path of the table's current metadata.
pub(crate) async fn metadata_location(stores: &Stores, address: &str, table: &CatalogTable) -> Result<String> {
    let (address, (namespace, name)) = (normalised(address)?, levels_of(&table.name)?);
    let asking = async {
        let sign_in = SignIn::to(&address, stores.catalogs.credentials_file.as_deref()).await?;
        let catalog = Catalog { stores, address: &address, sign_in };
        let query = String::from_iter(table.warehouse.iter().map(|it| format!("?warehouse={}", escaped(it))));
        let config: Config = catalog.get(&format!("config{query}"), "the warehouse").await?;
        let [first, second] = [config.overrides, config.defaults].map(Option::unwrap_or_default);
        let prefix = first.prefix.or(second.prefix).unwrap_or_default();
        let separator = first.namespace_separator.or(second.namespace_separator).unwrap_or("%1F".into());
        let namespace = namespace.iter().map(|level| escaped(level)).join(&separator);
        let path = format!("{}/namespaces/{namespace}/tables/{}", prefix.trim_matches('/'), escaped(name));
        catalog.get::<LoadedTable>(path.trim_start_matches('/'), "the table").await
    };
    let late = |_| Err(failure(format_args!("it has not answered in {} s", PATIENCE.as_secs())));
    let loaded = await_store(tokio::time::timeout(PATIENCE, asking)).await.unwrap_or_else(late);
    loaded.map(|loaded| loaded.metadata_location).map_err(|error| {
        let message =
            format!("could not get \"{}\" from the Iceberg catalog at \"{address}\": {}", table.name, error.message);
        Error { message, ..error }
    })
}

/// An address in its one spelling, without a last slash. What is refused is not repeated, since it may have a secret.
fn normalised(address: &str) -> Result<String> {
    if address.contains(['@', '?', '#']) {
        return Err(Error::unsupported("a catalog's address with credentials or a query")
            .with_hint("Each node takes credentials from its --iceberg-credentials file."));
    }
    let url = Url::parse(address).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.ok_or_else(|| Error::new(Code::BAD_ARGUMENT, "a catalog's address is https://host/path"))?;
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

/// Those of the namespace, and the table's own name.
fn levels_of(name: &str) -> Result<(Vec<&str>, &str)> {
    let mut levels = Vec::from_iter(name.split('.'));
    match levels.pop() {
        Some(last) if !last.is_empty() && !levels.is_empty() && !levels.contains(&"") => Ok((levels, last)),
        _ => Err(Error::new(Code::BAD_ARGUMENT, format!("\"{name}\" is not of the form namespace.name"))),
    }
}

fn escaped(text: &str) -> impl Display {
    utf8_percent_encode(text, RESERVED)
}

/// It has the code that a lake gives whose store is out.
fn failure(cause: impl Display) -> Error {
    Error::new(NO_SUCH_FILE, cause.to_string())
}

struct Catalog<'a> {
    stores: &'a Stores,
    address: &'a str,
    sign_in: SignIn,
}

impl Catalog<'_> {
    /// `path` follows `/v1/`, and `subject` is what it stands for.
    async fn get<T: DeserializeOwned>(&self, path: &str, subject: &str) -> Result<T> {
        let root = format!("{}/v1/", self.address);
        let url = Url::parse(&format!("{root}{path}")).ok().filter(|url| url.as_str().starts_with(&root));
        let mut request = request_to(url.ok_or_else(|| failure("its prefix leads elsewhere"))?.as_str())?;
        request.headers_mut().insert("cache-control", HeaderValue::from_static("no-cache"));
        let answer = self.sign_in.send(self.stores, self.address, request).await?;
        let hint = match answer.status {
            200 => {
                return answer
                    .decoded()
                    .ok_or_else(|| failure(format_args!("its answer for {subject} is not understood")));
            }
            400 | 404 => "Check CATALOG, WAREHOUSE and TABLE. The address ends before /v1.",
            _ if answer.is_refusal() && matches!(self.sign_in, SignIn::Anonymous) => {
                "No credentials were sent. List this address in the --iceberg-credentials file of each node."
            }
            _ if answer.is_refusal() => {
                "Check the credentials in the node's --iceberg-credentials file, and their rights."
            }
            _ => "Try again once the catalog is back.",
        };
        Err(failure(format_args!("it gives HTTP status {} for {subject}", answer.status)).with_hint(hint))
    }
}

fn request_to(url: &str) -> Result<HttpRequest> {
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = url.parse().map_err(failure)?;
    request.headers_mut().insert("accept", HeaderValue::from_static("application/json"));
    Ok(request)
}

struct Answer {
    status: u16,
    body: Vec<u8>,
}

impl Answer {
    /// Catalogs differ in which of these a token gets that has expired.
    fn is_refusal(&self) -> bool {
        matches!(self.status, 401 | 403 | 419)
    }

    /// The decoder's own error would quote the body.
    fn decoded<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&self.body).ok()
    }
}

impl Catalogs {
    pub fn new(credentials_file: Option<PathBuf>) -> Catalogs {
        Catalogs { credentials_file, ..Catalogs::default() }
    }

    fn client(&self) -> Result<&HttpClient> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
        let client = HttpClient::new(Redirected(network::client(&options).map_err(failure)?));
        Ok(self.client.get_or_init(|| client))
    }

    /// `server` is who gets the request.
    async fn send(&self, request: HttpRequest, server: &str) -> Result<Answer> {
        for pause_ms in PAUSES_MS {
            match self.send_once(request.clone(), server).await {
                Ok(answer) if !matches!(answer.status, 429 | 500..) => return Ok(answer),
                _ => tokio::time::sleep(Duration::from_millis(pause_ms)).await,
            }
        }
        self.send_once(request, server).await
    }

    async fn send_once(&self, request: HttpRequest, server: &str) -> Result<Answer> {
        let unreachable = |error: HttpError| {
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
            failure(format_args!("{server} cannot be reached: {}", causes.last().unwrap_or(&error)))
        };
        let response = self.client()?.execute(request).await.map_err(unreachable)?;
        let mut answer = Answer { status: response.status().as_u16(), body: vec![] };
        let mut pieces = response.into_body().bytes_stream();
        while let Some(piece) = pieces.try_next().await.map_err(unreachable)? {
            if answer.body.len() + piece.len() > ANSWER_BYTES_MAX {
                return Err(Error::unsupported(format_args!("an answer of more than {} MiB", ANSWER_BYTES_MAX >> 20)));
            }
            answer.body.extend_from_slice(&piece);
        }
        Ok(answer)
    }
}
