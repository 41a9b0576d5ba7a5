//! The one HTTP client of stores and catalogs, and how a redirect is followed.
//!
//! The library's own client cannot be told not to follow redirects. It passes a session token on to any host, and every
//! credential to any path of the same host. It also repeats a redirected `POST` as a `GET`, whose success then passes for the write's.

use std::time::Duration;

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService};
use object_store::{ClientConfigKey as Key, ClientOptions};
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::Policy;
use reqwest::{Certificate, ClientBuilder, NoProxy, Proxy};
use url::Url;

const REDIRECTS_MAX: usize = 10;
/// The headers that say what is asked for, and not who asks.
const HARMLESS_HEADERS: [&str; 4] = ["accept", "cache-control", "if-match", "range"];

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// What the library would make of these options, but it follows no redirect.
pub(crate) fn client(options: &ClientOptions) -> object_store::Result<HttpClient> {
    let client = builder(options).and_then(|builder| Ok(builder.redirect(Policy::none()).build()?));
    client.map(HttpClient::new).map_err(|source| object_store::Error::Generic { store: "HTTP client", source })
}

fn builder(options: &ClientOptions) -> Result<ClientBuilder, Failure> {
    let text = |key: Key| options.get_config_value(&key);
    let is_on = |key| text(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let mut builder = ClientBuilder::new()
        .user_agent(text(Key::UserAgent).unwrap_or_else(|| concat!("whatif/", env!("CARGO_PKG_VERSION")).into()))
        .https_only(!is_on(Key::AllowHttp))
        .danger_accept_invalid_certs(is_on(Key::AllowInvalidCertificates))
        .http2_keep_alive_while_idle(is_on(Key::Http2KeepAliveWhileIdle))
        .http2_max_frame_size(text(Key::Http2MaxFrameSize).map(|it| it.parse::<u32>()).transpose()?)
        .pool_max_idle_per_host(text(Key::PoolMaxIdlePerHost).map_or(Ok(usize::MAX), |it| it.parse())?)
        // An object's size is taken from `Content-Length`.
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate();
    type Setter = fn(ClientBuilder, Duration) -> ClientBuilder;
    let durations: [(Key, Setter); 5] = [
        (Key::Timeout, ClientBuilder::timeout),
        (Key::ConnectTimeout, ClientBuilder::connect_timeout),
        (Key::PoolIdleTimeout, ClientBuilder::pool_idle_timeout),
        (Key::Http2KeepAliveInterval, ClientBuilder::http2_keep_alive_interval),
        (Key::Http2KeepAliveTimeout, ClientBuilder::http2_keep_alive_timeout),
    ];
    for (key, set) in durations {
        if let Some(duration) = text(key) {
            builder = set(builder, humantime::parse_duration(&duration)?);
        }
    }
    if let Some(address) = text(Key::ProxyUrl) {
        let excluded = text(Key::ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
        builder = builder.proxy(Proxy::all(address)?.no_proxy(excluded));
        if let Some(certificate) = text(Key::ProxyCaCertificate) {
            builder = builder.add_root_certificate(Certificate::from_pem(certificate.as_bytes())?);
        }
    }
    if is_on(Key::Http1Only) {
        builder = builder.http1_only();
    }
    if is_on(Key::Http2Only) {
        builder = builder.http2_prior_knowledge();
    }
    Ok(if is_on(Key::RandomizeAddresses) { builder.dns_resolver(Shuffled.into()) } else { builder })
}

/// Spreads the connections over all of a store's servers.
struct Shuffled;

impl Resolve for Shuffled {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// Follows the redirects of a read, as a stranger would: credentials were given for the first address alone. A write is not sent on.
#[derive(Debug)]
pub(crate) struct Redirected(pub HttpClient);

#[async_trait]
impl HttpService for Redirected {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        for _ in 0..REDIRECTS_MAX {
            let response = self.0.execute(request.clone()).await?;
            match sent_on(&request, &response) {
                Some(next) => request = next,
                None => return Ok(response),
            }
        }
        self.0.execute(request).await
    }
}

fn sent_on(request: &HttpRequest, response: &HttpResponse) -> Option<HttpRequest> {
    let is_followed = request.method().is_safe() && matches!(response.status().as_u16(), 301..=303 | 307 | 308);
    let location = response.headers().get("location").filter(|_| is_followed)?.to_str().ok()?;
    let target = Url::parse(&request.uri().to_string()).ok()?.join(location).ok()?;
    let mut next = HttpRequest::new(HttpRequestBody::empty());
    *next.method_mut() = request.method().clone();
    *next.uri_mut() = target.as_str().parse().ok()?;
    for name in HARMLESS_HEADERS {
        if let Some(value) = request.headers().get(name) {
            next.headers_mut().insert(name, value.clone());
        }
    }
    Some(next)
}
