//! The same users and passwords as in SQL, by HTTP's Basic scheme.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Extension;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::header::{AUTHORIZATION, HOST};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::Response;
use base64::prelude::{BASE64_STANDARD, Engine};
use exact::{Code, Error, Result};

use super::Refusal;
use crate::Server;
use crate::lobby::{Standing, Ticket};
use crate::users::{ADMINISTRATOR, Identity};

/// Gives the request its [`Identity`], or refuses it.
pub async fn require(
    State(server): State<Arc<Server>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Extension(ticket): Extension<Arc<Ticket>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    ticket.set_standing(Standing::Speaking);
    let identity = identify(&server, request.headers(), client).await?;
    request.extensions_mut().insert(identity);
    ticket.set_standing(Standing::Served);
    let response = next.run(request).await;
    ticket.set_standing(Standing::Speaking);
    Ok(response)
}

async fn identify(server: &Server, headers: &HeaderMap, client: SocketAddr) -> Result<Identity> {
    let refusal = |message| Error::new(Code::new(b"28000"), message).with_hint("Use HTTP's Basic authentication.");
    // Only a request that has none at all may pass for the administrator's.
    let read = |header| credentials(header).ok_or_else(|| refusal("the credentials cannot be read"));
    let credentials = headers.get(AUTHORIZATION).map(read).transpose()?;
    let name = credentials.as_ref().map_or(ADMINISTRATOR, |(name, _)| name);
    if is_addressed_to_loopback(headers)
        && let Some(identity) = server.access.trusted(server.engine.cluster(), name).await
    {
        return Ok(identity);
    }
    let Some((name, password)) = credentials else {
        return Err(refusal("sign in first"));
    };
    let account = server.access.account(server.engine.cluster(), &name).await?;
    server
        .access
        .throttle
        .attempt(&name, client, || account.verifier.matches(&password).then(|| account.identity(&name)))
}

fn credentials(header: &HeaderValue) -> Option<(String, String)> {
    let (_, encoded) =
        header.to_str().ok()?.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("basic"))?;
    // Python's `requests` sends Latin-1.
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?)
        .unwrap_or_else(|other| other.into_bytes().into_iter().map(char::from).collect());
    decoded.split_once(':').map(|(name, password)| (name.to_owned(), password.to_owned()))
}

/// A hostile page can point its own name at 127.0.0.1, and so have the administrator's browser ask on its behalf.
fn is_addressed_to_loopback(headers: &HeaderMap) -> bool {
    let authority = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}
