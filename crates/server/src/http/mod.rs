//! HTTP: SQL for browsers and scripts, the workbench, and what monitoring asks. `docs/http.md` describes it.

mod answer;
mod monitoring;
mod sign_in;
mod sql;
mod workbench;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::ConnectInfo;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use exact::Error;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use serde_json::json;
use tokio::net::TcpStream;
use tower::Layer;

use crate::access::Stream;
use crate::conversation::HangUpTest;
use crate::limits::{HTTP_HEAD_BYTES_MAX, SIGN_IN_TIMEOUT};
use crate::lobby::Ticket;
use crate::server::{Arrival, Server};

/// All that is served. To be called once in a process.
pub fn routes(server: &Arc<Server>) -> Router {
    let metrics = monitoring::Metrics::install();
    Router::new()
        .route("/api/sql", post(sql::run))
        .route("/api/copy", post(sql::copy))
        .route("/metrics", get(monitoring::metrics).layer(Extension(metrics)))
        .route_layer(middleware::from_fn_with_state(server.clone(), sign_in::require))
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(monitoring::readiness))
        .merge(workbench::routes())
        .with_state(server.clone())
}

/// Answers one socket's requests. Each signs in anew, so the socket never leaves the lobby.
pub async fn serve(server: Arc<Server>, routes: Router, Arrival { stream, client, ticket }: Arrival) {
    let ticket = Arc::new(ticket);
    ticket.unless_evicted(answer_all(server, routes, stream, client, ticket.clone())).await;
}

async fn answer_all(server: Arc<Server>, routes: Router, stream: TcpStream, client: SocketAddr, ticket: Arc<Ticket>) {
    let routes = Extension(HangUpTest::of(&stream)).layer(routes);
    let stream: Box<dyn Stream> = match server.access.tls.as_ref().filter(|_| !server.access.is_loopback()) {
        None => Box::new(stream),
        Some(tls) => match tokio::time::timeout(SIGN_IN_TIMEOUT, tls.acceptor.accept(stream)).await {
            Ok(Ok(stream)) => Box::new(stream),
            _ => return tracing::debug!(%client, "no TLS handshake"),
        },
    };
    let service = TowerToHyperService::new(Extension(ConnectInfo(client)).layer(Extension(ticket).layer(routes)));
    let mut builder = Builder::new(TokioExecutor::new()).http1_only();
    builder.http1().timer(TokioTimer::new()).header_read_timeout(SIGN_IN_TIMEOUT).max_buf_size(HTTP_HEAD_BYTES_MAX);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let served = tokio::select! {
        served = connection.as_mut() => served,
        () = server.draining.cancelled() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = served {
        tracing::debug!(%client, error, "lost a client");
    }
}

/// An error as a response.
struct Refusal {
    error: Error,
    /// Whether statements before the one that failed have taken effect.
    has_committed: bool,
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        Refusal { error, has_committed: false }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Error { code, message, hint, position, violation, .. } = self.error;
        let status = match code.as_str() {
            // Any other status says that nothing happened, and proxies send a request again after 503.
            _ if self.has_committed => StatusCode::INTERNAL_SERVER_ERROR,
            "28000" | "28P01" => StatusCode::UNAUTHORIZED,
            "42501" => StatusCode::FORBIDDEN,
            "WI002" | "53000" | "53300" | "40001" => StatusCode::SERVICE_UNAVAILABLE,
            "XX000" | "XX001" | "58030" | "53100" | "53200" | "40003" | "WI004" => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        };
        let mut error = json!({ "code": code.as_str(), "message": message, "hint": hint, "position": position });
        if let Some(detail) = violation.and_then(|violation| violation.detail) {
            error["detail"] = detail.into();
        }
        if self.has_committed {
            error["committed_in_part"] = true.into();
        }
        (status, Json(json!({ "error": error }))).into_response()
    }
}
