//! How a node proves itself to a catalog.
//!
//! The operator's file lists addresses, each with its credentials. Any other address is asked without any, so that no
//! statement can have them sent where it likes. The file is read for each question, and so a secret is changed without a
//! restart. No type here has `Debug`.
//!
//! An OAuth token is used until it is refused, and then replaced. That needs no clock, and also covers one that is revoked.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::Arc;

use exact::{Code, Error, Result};
use object_store::HeaderValue;
use object_store::aws::AwsAuthorizer;
use object_store::client::HttpRequest;
use parking_lot::Mutex;
use serde::Deserialize;
use url::{Url, form_urlencoded};

use super::{Answer, Catalogs, failure, normalised, request_to};
use crate::files::{Stores, blocking};

const CONFIG_FILE_ERROR: Code = Code::new(b"F0000");
/// A secret that has been changed leaves its token behind.
const TOKENS_MAX: usize = 64;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub(super) enum SignIn {
    #[serde(skip)]
    Anonymous,
    Token(String),
    OAuth(OAuthClient),
    /// With the node's credentials for AWS.
    SigV4 {
        service: String,
        region: String,
    },
}

/// For OAuth 2's grant by client credentials.
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OAuthClient {
    client_id: String,
    client_secret: String,
    scope: Option<String>,
    /// By default the catalog's own.
    token_url: Option<String>,
}

/// Held while the next is fetched, so that statements which come together fetch it once.
type LastToken = Arc<tokio::sync::Mutex<Option<String>>>;

/// By the catalog's address, and the client.
#[derive(Default)]
pub(super) struct Tokens(Mutex<HashMap<(String, OAuthClient), LastToken>>);

impl SignIn {
    /// What the file has for a normalised address.
    pub async fn to(address: &str, file: Option<&Path>) -> Result<SignIn> {
        let Some(file) = file.map(Path::to_owned) else { return Ok(SignIn::Anonymous) };
        let wrong = |how: String| Error::new(CONFIG_FILE_ERROR, format!("the node's --iceberg-credentials file {how}"));
        let text =
            blocking(move || std::fs::read(file).map_err(|cause| wrong(format!("cannot be read: {cause}")))).await?;
        // The decoder's own error would quote the file.
        let listed: BTreeMap<String, SignIn> = serde_json::from_slice(&text)
            .map_err(|cause| wrong(format!("is wrong at line {}, column {}", cause.line(), cause.column())))?;
        let found = listed.into_iter().find(|(listed, _)| normalised(listed).is_ok_and(|listed| listed == address));
        Ok(found.map_or(SignIn::Anonymous, |(_, sign_in)| sign_in))
    }

    /// The request must be for the catalog at this address.
    pub async fn send(&self, stores: &Stores, address: &str, mut request: HttpRequest) -> Result<Answer> {
        let catalogs = &stores.catalogs;
        match self {
            SignIn::Anonymous => {}
            SignIn::Token(token) => request = bearing(request, token)?,
            SignIn::OAuth(client) => {
                let token = client.token(catalogs, address, None).await?;
                let answer = catalogs.send(bearing(request.clone(), &token)?, "it").await?;
                if !answer.is_refusal() {
                    return Ok(answer);
                }
                request = bearing(request, &client.token(catalogs, address, Some(&token)).await?)?;
            }
            SignIn::SigV4 { service, region } => {
                // The signer panics on what no header can hold.
                HeaderValue::from_str(&format!("{region}/{service}")).map_err(failure)?;
                let credential = stores.aws_credentials()?.get_credential().await.map_err(failure)?;
                AwsAuthorizer::new(&credential, service, region).authorize(&mut request, None);
            }
        }
        catalogs.send(request, "it").await
    }
}

fn bearing(mut request: HttpRequest, token: &str) -> Result<HttpRequest> {
    let mut value = HeaderValue::from_str(&format!("Bearer {token}")).map_err(|_| failure("its token is not valid"))?;
    value.set_sensitive(true);
    request.headers_mut().insert("authorization", value);
    Ok(request)
}

impl OAuthClient {
    /// The last one, unless that is the one which was `refused`.
    async fn token(&self, catalogs: &Catalogs, address: &str, refused: Option<&str>) -> Result<String> {
        let last = {
            let mut tokens = catalogs.tokens.0.lock();
            if tokens.len() > TOKENS_MAX {
                tokens.clear();
            }
            tokens.entry((address.to_owned(), self.clone())).or_default().clone()
        };
        let mut last = last.lock().await;
        match last.as_deref().filter(|last| Some(*last) != refused) {
            Some(token) => Ok(token.to_owned()),
            None => Ok(last.insert(self.fetch_token(catalogs, address).await?).clone()),
        }
    }

    async fn fetch_token(&self, catalogs: &Catalogs, address: &str) -> Result<String> {
        #[derive(Deserialize)]
        struct Grant {
            access_token: String,
        }
        let answer = catalogs.send(self.request_for_token(address)?, "its token server").await?;
        if answer.status != 200 {
            return Err(failure(format_args!("its token server gives HTTP status {}", answer.status))
                .with_hint("Check that server, and the client in the node's --iceberg-credentials file."));
        }
        answer.decoded::<Grant>().map(|it| it.access_token).ok_or_else(|| failure("its token server gives no token"))
    }

    fn request_for_token(&self, address: &str) -> Result<HttpRequest> {
        let url = self.token_url.clone().unwrap_or_else(|| format!("{address}/v1/oauth/tokens"));
        let url = Url::parse(&url).map_err(|_| Error::new(CONFIG_FILE_ERROR, "its token_url is no URL"))?;
        let form = form_urlencoded::Serializer::new(String::new())
            .append_pair("grant_type", "client_credentials")
            .append_pair("client_id", &self.client_id)
            .append_pair("client_secret", &self.client_secret)
            .append_pair("scope", self.scope.as_deref().unwrap_or("catalog"))
            .finish();
        let mut request = request_to(url.as_str())?;
        *request.method_mut() = "POST".parse().expect("it is a method");
        request.headers_mut().insert("content-type", HeaderValue::from_static("application/x-www-form-urlencoded"));
        request.headers_mut().insert("content-length", form.len().into());
        *request.body_mut() = form.into();
        Ok(request)
    }
}
