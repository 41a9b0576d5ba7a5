//! What all of a node's clients share: the engine, the limits, and the moment at which they must leave.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use exact::{Code, Error, Result};
use session::{Engine, Role};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::backend::Backends;
use crate::limits::{
    CONNECTIONS_RESERVED, MESSAGE_BYTES_SMALL, MESSAGES_BYTES_MAX, PARSED_BYTES_MAX, PARSED_BYTES_SMALL,
};
use crate::lobby::{Lobby, Ticket};
use crate::quota::Quota;
use crate::{Access, activity, http, wire};

/// How long to wait after `accept` fails, which it does when files run out.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A client whose machine has died says nothing. Probes find that out, and so free its place and its work.
const KEEPALIVE: Duration = Duration::from_secs(15);

/// How a node treats its clients.
pub struct Options {
    /// Who gets in.
    pub access: Access,
    /// The most clients at a time, counting requests over HTTP.
    pub connections_max: usize,
}

/// A node, as its clients see it.
pub struct Server {
    pub(crate) engine: Engine,
    pub(crate) access: Access,
    pub(crate) inquiries: scheduler::Queue,
    pub(crate) backends: Backends,
    pub(crate) draining: CancellationToken,
    pub(crate) messages: Quota,
    pub(crate) parsed: Quota,
    connections_max: usize,
    connections: Arc<Semaphore>,
    analysts_connections: Arc<Semaphore>,
    lobby: Lobby,
    tasks: TaskTracker,
}

/// One of the places for clients, which is given back when this is dropped.
pub(crate) struct Place {
    _among_all: OwnedSemaphorePermit,
    among_analysts: Option<OwnedSemaphorePermit>,
    analysts_places: Arc<Semaphore>,
}

impl Place {
    /// Makes it a place for a client with this role. False if analysts have all that they may.
    pub fn fit(&mut self, role: Role) -> bool {
        let own = self.among_analysts.take();
        if role == Role::Analyst {
            self.among_analysts = own.or_else(|| self.analysts_places.clone().try_acquire_owned().ok());
        }
        role != Role::Analyst || self.among_analysts.is_some()
    }
}

/// A socket that has just been accepted.
pub(crate) struct Arrival {
    pub stream: TcpStream,
    pub client: SocketAddr,
    pub ticket: Ticket,
}

impl Server {
    /// Listens nowhere yet. To be called in the Tokio runtime that runs the network.
    pub fn new(engine: Engine, options: Options) -> Arc<Server> {
        let backends = Backends::default();
        tokio::spawn(backends.clone().enforce_rights(engine.cluster().clone()));
        let asked = backends.clone();
        engine.cluster().on_broadcast(activity::TOPIC, move |question| activity::answer(&asked, question));
        let reserved = CONNECTIONS_RESERVED.min(options.connections_max / 2);
        let draining = CancellationToken::new();
        crate::upkeep::start(&engine, draining.clone());
        Arc::new(Server {
            engine,
            access: options.access,
            inquiries: crate::introspection::queue(),
            backends,
            draining,
            connections_max: options.connections_max,
            connections: Arc::new(Semaphore::new(options.connections_max)),
            analysts_connections: Arc::new(Semaphore::new(options.connections_max - reserved)),
            lobby: Lobby::default(),
            messages: Quota::new(MESSAGES_BYTES_MAX, MESSAGE_BYTES_SMALL),
            parsed: Quota::new(PARSED_BYTES_MAX, PARSED_BYTES_SMALL),
            tasks: TaskTracker::new(),
        })
    }

    /// Speaks the PostgreSQL protocol on the listener from now on.
    pub fn serve_sql(self: &Arc<Self>, listener: TcpListener) {
        let server = self.clone();
        tokio::spawn(async move {
            server.accept(&listener, &server.draining, &server.tasks, wire::serve).await;
            let (never, unawaited) = Default::default();
            tokio::select! {
                () = server.tasks.wait() => {}
                () = server.accept(&listener, &never, &unawaited, wire::send_away) => {}
            }
        });
    }

    /// Speaks HTTP on the listener from now on: HTTPS, unless the node is on loopback alone.
    pub fn serve_http(self: &Arc<Self>, listener: TcpListener) {
        let routes = http::routes(self);
        let serve = move |server, arrival| http::serve(server, routes.clone(), arrival);
        let server = self.clone();
        tokio::spawn(async move { server.accept(&listener, &server.draining, &server.tasks, serve).await });
    }

    /// Takes no more statements, and waits for the running ones. Says whether they all ended in time.
    pub async fn drain(&self, timeout: Duration) -> bool {
        self.draining.cancel();
        self.tasks.close();
        tokio::time::timeout(timeout, self.tasks.wait()).await.is_ok()
    }

    async fn accept<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        listener: &TcpListener,
        until: &CancellationToken,
        tasks: &TaskTracker,
        serve: impl Fn(Arc<Server>, Arrival) -> F,
    ) {
        loop {
            let accepted = tokio::select! {
                biased;
                () = until.cancelled() => return,
                accepted = self.next_socket(listener) => accepted,
            };
            match accepted {
                Ok(arrival) => scheduler::spawn_detached(tasks.track_future(serve(self.clone(), arrival))),
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn next_socket(&self, listener: &TcpListener) -> std::io::Result<Arrival> {
        let (stream, client) = listener.accept().await?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
        Ok(Arrival { stream, client, ticket: self.lobby.enter(client) })
    }

    /// Analysts cannot take all the places, so that an administrator can get in to end their sessions.
    pub(crate) fn admit_client(&self, role: Role) -> Result<Place> {
        let refusal = |reason: &str| {
            Error::new(Code::new(b"53300"), format!("this node {reason} {} connections", self.connections_max))
                .with_hint("Any node takes any statement: connect to another, or raise --connections.")
        };
        let among_all = self.connections.clone().try_acquire_owned().map_err(|_| refusal("already has"))?;
        let mut place =
            Place { _among_all: among_all, among_analysts: None, analysts_places: self.analysts_connections.clone() };
        if place.fit(role) { Ok(place) } else { Err(refusal("keeps for administrators the last of its")) }
    }
}

/// What an idle client is told when the node drains.
pub(crate) fn shutting_down() -> Error {
    Error::new(Code::new(b"57P01"), "this node is shutting down").with_hint("Connect to another node.")
}
