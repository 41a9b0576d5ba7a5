//! What all of a node's clients share: the engine, the limits, and the moment at which they must leave.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use exact::{Code, Error, Result};
use session::Engine;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::limits::{CONNECTIONS_SPARE, MESSAGE_BYTES_SMALL, MESSAGES_BYTES_MAX, PARSED_BYTES_MAX, PARSED_BYTES_SMALL};
use crate::pg_catalog::PgCatalog;
use crate::ration::Ration;
use crate::wire::{self, Cancellers};
use crate::{Access, http};

/// How long to wait after `accept` fails, which it does when files run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A client whose machine has died says nothing. Probes find that out, and so free its place and its work.
const KEEPALIVE: Duration = Duration::from_secs(15);

pub struct Options {
    pub access: Access,
    pub connections_max: usize,
}

pub struct Server {
    pub(crate) engine: Engine,
    pub(crate) access: Access,
    pub(crate) pg_catalog: PgCatalog,
    pub(crate) cancellers: Cancellers,
    pub(crate) draining: CancellationToken,
    pub(crate) messages: Ration,
    pub(crate) parsed: Ration,
    connections_max: usize,
    connections: Arc<Semaphore>,
    sockets: Arc<Semaphore>,
    tasks: TaskTracker,
}

impl Server {
    pub fn new(engine: Engine, options: Options) -> Arc<Server> {
        Arc::new(Server {
            engine,
            access: options.access,
            pg_catalog: PgCatalog::default(),
            cancellers: Cancellers::default(),
            draining: CancellationToken::new(),
            connections_max: options.connections_max,
            connections: Arc::new(Semaphore::new(options.connections_max)),
            sockets: Arc::new(Semaphore::new(options.connections_max + CONNECTIONS_SPARE)),
            messages: Ration::new(MESSAGES_BYTES_MAX, MESSAGE_BYTES_SMALL),
            parsed: Ration::new(PARSED_BYTES_MAX, PARSED_BYTES_SMALL),
            tasks: TaskTracker::new(),
        })
    }

    /// Speaks the PostgreSQL protocol on the listener from now on.
    pub fn serve_sql(self: &Arc<Self>, listener: TcpListener) {
        tokio::spawn(self.clone().accept(listener, wire::serve));
    }

    /// Speaks HTTP on the listener from now on: HTTPS, unless the node is on loopback alone.
    pub fn serve_http(self: &Arc<Self>, listener: TcpListener) {
        let routes = http::routes(self);
        let serve = move |server, stream, client| http::serve(server, routes.clone(), stream, client);
        tokio::spawn(self.clone().accept(listener, serve));
    }

    /// Takes no more statements, and waits for the running ones. Says whether they all ended in time.
    pub async fn drain(&self, patience: Duration) -> bool {
        self.draining.cancel();
        self.tasks.close();
        tokio::time::timeout(patience, self.tasks.wait()).await.is_ok()
    }

    async fn accept<F: Future<Output = ()> + Send + 'static>(
        self: Arc<Self>,
        listener: TcpListener,
        serve: impl Fn(Arc<Server>, TcpStream, SocketAddr) -> F,
    ) {
        while let Some(accepted) = self.draining.run_until_cancelled(self.next_socket(&listener)).await {
            match accepted {
                Ok((socket, stream, client)) => {
                    let serving = serve(self.clone(), stream, client);
                    self.tasks.spawn(async move {
                        serving.await;
                        drop(socket);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn next_socket(
        &self,
        listener: &TcpListener,
    ) -> std::io::Result<(OwnedSemaphorePermit, TcpStream, SocketAddr)> {
        let socket = self.sockets.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (stream, client) = listener.accept().await?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
        Ok((socket, stream, client))
    }

    /// One of the places for clients, for as long as the permit lives.
    pub(crate) fn admit_client(&self) -> Result<OwnedSemaphorePermit> {
        self.connections.clone().try_acquire_owned().map_err(|_| {
            Error::new(Code::new(b"53300"), format!("this node already has {} connections", self.connections_max))
                .with_hint("Any node takes any statement: connect to another, or raise --connections.")
        })
    }
}

pub(crate) fn shutting_down() -> Error {
    Error::new(Code::new(b"57P01"), "this node is shutting down").with_hint("Connect to another node.")
}
