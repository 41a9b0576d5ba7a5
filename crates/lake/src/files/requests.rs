//! What is done to a request between `object_store` and the network, so that real stores and links can be used.
//!
//! Each layer has one job, and wraps the next:
//!
//! | Layer | Job |
//! |---|---|
//! | [`Patient`] | Waits out a store that is busy or ailing. |
//! | [`Unmasked`] | Gives a refusal that came with 200 the status of one. |
//! | [`Redirected`] | Follows a read's redirect, without credentials. |
//! | [`Checksummed`] | Gives a checksum to a bucket that demands one. |
//! | [`Regional`] | Follows a bucket to its region. |
//! | [`Unhurried`] | Gives a large body the time that a slow link takes. |

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use object_store::{ClientOptions, HeaderValue};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::network::{self, Redirected};
use super::refusal::Unmasked;

/// S3 asks its clients to slow down while it scales up, for far longer than the library's ten tries last.
const PATIENCE: Duration = Duration::from_secs(180);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(5);
/// A larger body has the library's usual time, and what its bytes take at the lowest rate.
const SMALL_BODY_BYTES_MAX: usize = 256 << 10;
const USUAL_TIMEOUT: Duration = Duration::from_secs(30);
const BYTES_PER_S_MIN: usize = 16 << 10;

/// What the library signs a bucket's requests with.
#[derive(Clone, Debug)]
pub(super) struct Signing {
    pub region: String,
    pub credentials: AwsCredentialProvider,
}

/// All the layers. A client without `signing` is for no bucket.
pub(super) fn client(options: &ClientOptions, signing: Option<Signing>) -> object_store::Result<HttpClient> {
    let usual = network::client(options)?;
    let mut next = HttpClient::new(Unhurried { usual, options: options.clone(), untimed: OnceLock::new() });
    if let Some(signing) = signing {
        next = HttpClient::new(Regional { next, found: Mutex::new(signing.region.clone()), signing });
        next = HttpClient::new(Checksummed { next, is_demanded: AtomicBool::new(false) });
    }
    next = HttpClient::new(Unmasked(HttpClient::new(Redirected(next))));
    Ok(HttpClient::new(Patient(next)))
}

fn failed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, io::Error::other(cause))
}

/// For the statuses that S3 asks its clients to repeat. A proxy's are left to the library, so that a backup soon does
/// without a node whose proxy is broken.
#[derive(Debug)]
struct Patient(HttpClient);

#[async_trait]
impl HttpService for Patient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (deadline, mut pause, mut doubt) = (Instant::now() + PATIENCE, FIRST_PAUSE, None);
        loop {
            let mut response = self.0.execute(request.clone()).await?;
            let status = response.status();
            if !matches!(status.as_u16(), 429 | 500 | 503) || Instant::now() > deadline {
                *response.status_mut() = doubt.filter(|_| !status.is_success()).unwrap_or(status);
                return Ok(response);
            }
            // A write that got 500, or a proxy's 503, may have been carried out. No later refusal may pass for its only answer.
            if status.is_server_error() && !request.method().is_safe() {
                doubt = Some(status);
            }
            drop(response);
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            pause = MAX_PAUSE.min(2 * pause);
        }
    }
}

/// A bucket with Object Lock refuses a `PUT` without a checksum. Every store knows `Content-MD5`, and it need not be signed.
/// It takes time, so only a bucket gets it that has turned out to need it.
#[derive(Debug)]
struct Checksummed {
    next: HttpClient,
    is_demanded: AtomicBool,
}

#[async_trait]
impl HttpService for Checksummed {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != "PUT" {
            return self.next.execute(request).await;
        }
        if !self.is_demanded.load(Ordering::Relaxed) {
            let response = self.next.execute(request.clone()).await?;
            // Stores differ in the words.
            if response.status() != 400 {
                return Ok(response);
            }
        }
        let (mut pieces, mut md5) = (HttpResponseBody::new(request.body().clone()).bytes_stream(), md5::Context::new());
        while let Some(piece) = pieces.try_next().await? {
            md5.consume(piece);
        }
        let checksum = HeaderValue::try_from(BASE64_STANDARD.encode(md5.finalize().0)).map_err(failed)?;
        request.headers_mut().insert("content-md5", checksum);
        let response = self.next.execute(request).await?;
        self.is_demanded.fetch_or(response.status().is_success(), Ordering::Relaxed);
        Ok(response)
    }
}

/// The library makes every request for the node's region. S3 refuses that for a bucket in another, and names the right one.
#[derive(Debug)]
struct Regional {
    next: HttpClient,
    signing: Signing,
    found: Mutex<String>,
}

#[async_trait]
impl HttpService for Regional {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let tried = self.found.lock().clone();
        let response = self.next.execute(self.signing.moved(request.clone(), &tried).await?).await?;
        let told = response.headers().get("x-amz-bucket-region").and_then(|told| told.to_str().ok());
        // It becomes a part of the host's name.
        let is_region =
            |told: &&str| !told.is_empty() && told.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        match told.filter(is_region) {
            Some(told) if told != tried && matches!(response.status().as_u16(), 301 | 307 | 400) => {
                *self.found.lock() = told.to_owned();
                self.next.execute(self.signing.moved(request, told).await?).await
            }
            _ => Ok(response),
        }
    }
}

impl Signing {
    /// The request as the library would have made it for another region. Only AWS's own endpoints have that in their names.
    async fn moved(&self, mut request: HttpRequest, region: &str) -> Result<HttpRequest, HttpError> {
        if region == self.region {
            return Ok(request);
        }
        let domain = |region: &str| format!(".{region}.amazonaws.com");
        let uri = request.uri();
        if let Some(service) = uri.host().and_then(|host| host.strip_suffix(&domain(&self.region))) {
            let [from, to] = [&self.region, region].map(|region| format!("{service}{}", domain(region)));
            *request.uri_mut() = uri.to_string().replacen(&from, &to, 1).parse().map_err(failed)?;
        }
        if request.headers().contains_key("authorization") {
            let written = request.headers().get("x-amz-content-sha256").and_then(|written| written.to_str().ok());
            let byte = |at: usize| u8::from_str_radix(written?.get(2 * at..2 * at + 2)?, 16).ok();
            // Absent if the payload is not signed.
            let digest: Option<Vec<u8>> = (0..32).map(byte).collect();
            let credential = self.credentials.get_credential().await.map_err(failed)?;
            let signer = AwsAuthorizer::new(&credential, "s3", region).with_sign_payload(digest.is_some());
            signer.authorize(&mut request, digest.as_deref());
        }
        Ok(request)
    }
}

/// The library bounds the whole time of a request, whatever its size. A link that stalls is still noticed as soon, since
/// the system gives a connection up whose bytes are not taken for 30 s.
#[derive(Debug)]
struct Unhurried {
    usual: HttpClient,
    options: ClientOptions,
    untimed: OnceLock<HttpClient>,
}

#[async_trait]
impl HttpService for Unhurried {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length();
        if bytes <= SMALL_BODY_BYTES_MAX {
            return self.usual.execute(request).await;
        }
        if self.untimed.get().is_none() {
            let options = self.options.clone().with_timeout_disabled();
            _ = self.untimed.set(network::client(&options).map_err(failed)?);
        }
        let exchange = async {
            let (head, body) = self.untimed.get().expect("it was just set").execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let allowed = USUAL_TIMEOUT + Duration::from_secs((bytes / BYTES_PER_S_MIN) as u64);
        tokio::time::timeout(allowed, exchange).await.map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::StaticCredentialProvider;
    use object_store::aws::AwsCredential;

    use super::*;

    #[tokio::test]
    async fn only_the_endpoints_of_aws_move_with_the_region() {
        let credential = AwsCredential { key_id: "made-up".into(), secret_key: "made-up".into(), token: None };
        let credentials = Arc::new(StaticCredentialProvider::new(credential));
        let signing = Signing { region: "eu-west-1".into(), credentials };
        for (host, moved) in [
            ("s3.eu-west-1.amazonaws.com", "s3.us-west-2.amazonaws.com"),
            ("lake.s3.eu-west-1.amazonaws.com", "lake.s3.us-west-2.amazonaws.com"),
            ("s3.eu-west-1.example.com", "s3.eu-west-1.example.com"),
        ] {
            let at = |host: &str| format!("https://{host}/s3.eu-west-1.amazonaws.com?uploads");
            let mut request = HttpRequest::new(String::new().into());
            *request.uri_mut() = at(host).parse().unwrap();
            request.headers_mut().insert("authorization", HeaderValue::from_static("of the node's region"));
            let request = signing.moved(request, "us-west-2").await.unwrap();
            assert_eq!((request.uri().to_string(), request.headers()["host"].to_str().unwrap()), (at(moved), moved));
        }
    }
}
