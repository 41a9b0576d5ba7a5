//! The real network: unary gRPC over one HTTP/2 connection for each peer, with our own `format` for protobuf.

use std::collections::HashMap;
use std::convert::Infallible;
use std::marker::PhantomData;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, post};
use bytes::{Buf, BufMut, Bytes};
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;
use tonic::Status;
use tonic::body::Body;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::metadata::MetadataValue;
use tonic::service::Routes;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Server};
use tower::ServiceExt;

use super::address::Address;
use super::credentials::Tls;
use super::link::{Link, UNANSWERED_MAX};
use super::lobby::Lobby;
use super::message::{Envelope, Network, Reply, Request, Responder};
use super::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use crate::{Error, Result};

const NODE_METHOD: &str = "/whatif.Peer/Node";
const BULK_METHOD: &str = "/whatif.Peer/Bulk";
/// The header with a request's [`Envelope`].
const ENVELOPE: &str = "whatif-to-bin";
/// The status of a message that could not be decoded, in every version.
const NOT_UNDERSTOOD: tonic::Code = tonic::Code::InvalidArgument;
const MESSAGE_BYTES_MAX: usize = 1 << 30;
const COPIED_BYTES_MAX: usize = 64 << 10;
/// How a node finds out that a caller has vanished, and its work can stop.
const CALLER_KEEPALIVE: Duration = Duration::from_secs(15);
/// A node that wakes from a pause finds many calls that have been cancelled, which is no attack.
const CANCELLED_CALLS_MAX: usize = 1 << 16;
/// Otherwise a node would in time have a connection to every other.
const HANG_UP_AFTER: Duration = Duration::from_secs(60);

/// Connections to other nodes, each made when first used.
pub(crate) struct Connections {
    pub tls: Option<Tls>,
    channels: Mutex<Channels>,
}

#[derive(Default)]
struct Channels {
    recent: HashMap<String, Link>,
    /// Not used since the last sweep. They are closed at the next, once the calls on them have ended.
    idle: HashMap<String, Link>,
    swept: Option<Instant>,
}

impl Channels {
    fn get(&mut self, address: &str) -> Option<Channel> {
        if self.swept.is_none_or(|swept| swept.elapsed() > HANG_UP_AFTER) {
            (self.idle, self.swept) = (std::mem::take(&mut self.recent), Some(Instant::now()));
        }
        self.recent.extend(self.idle.remove_entry(address));
        self.recent.get(address).map(Link::channel)
    }
}

impl Connections {
    pub fn new(tls: Option<Tls>) -> Arc<Connections> {
        Arc::new(Connections { tls, channels: Mutex::default() })
    }

    /// A second set, for bulk.
    pub fn for_bulk(&self) -> Arc<Connections> {
        Connections::new(self.tls.clone())
    }

    pub fn url(&self, address: impl std::fmt::Display) -> String {
        format!("{}://{address}", if self.tls.is_some() { "https" } else { "http" })
    }

    pub fn channel(&self, address: &str) -> Result<Channel> {
        if let Some(channel) = self.channels.lock().get(address) {
            return Ok(channel);
        }
        let invalid = |error| Error::Invalid(format!("node {address} cannot be called: {error}"));
        let link = Link::new(&self.url(address), self.tls.as_ref()).map_err(invalid)?;
        Ok(self.channels.lock().recent.entry(address.into()).or_insert(link).channel())
    }

    pub async fn invoke<Q: Message, A: Message>(&self, address: &str, method: &'static str, question: Q) -> Result<A> {
        self.send(address, method, tonic::Request::new(question), None).await
    }

    /// Calls whichever node listens there.
    pub async fn call_anyone(&self, address: &str, request: Request) -> Result<Reply> {
        self.invoke(address, NODE_METHOD, request).await
    }

    /// Calls what a node serves by [`bulk_routes`].
    pub async fn call_bulk(&self, address: &str, head: Bytes, body: Bytes) -> Result<Bytes> {
        let message = (head, body);
        let pieces = (message.1.len() > COPIED_BYTES_MAX).then(|| format::encode_around(&message, &message.1));
        self.send(address, BULK_METHOD, tonic::Request::new(message), pieces).await
    }

    /// The `pieces` of an encoded message, if there are any, go in the place of the question's own bytes.
    async fn send<Q: Message, A: Message>(
        &self,
        address: &str,
        method: &'static str,
        question: tonic::Request<Q>,
        pieces: Option<Vec<Bytes>>,
    ) -> Result<A> {
        let failed = |cause: &str| Error::Unreachable(format!("node {address} is unreachable: {cause}"));
        let channel = self.channel(address)?.map_request(move |request: http::Request<Body>| match &pieces {
            Some(pieces) => request.map(|_| framed(pieces.clone())),
            None => request,
        });
        let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        client.ready().await.map_err(|error| failed(&error.to_string()))?;
        let method = http::uri::PathAndQuery::from_static(method);
        match client.unary(question, method, Records(PhantomData)).await {
            Ok(answer) => Ok(answer.into_inner()),
            Err(status) if status.code() == tonic::Code::OutOfRange => {
                Err(Error::Io(format!("a message between nodes is over {MESSAGE_BYTES_MAX} bytes")))
            }
            Err(status) if status.code() == NOT_UNDERSTOOD => {
                Err(Error::Invalid(format!("a message to or from node {address} was refused: {}", status.message())))
            }
            Err(status) => Err(failed(status.message())),
        }
    }
}

#[async_trait]
impl Network for Connections {
    async fn call(&self, to: &Envelope, request: Request) -> Result<Reply> {
        // A task goes to many nodes at once, and may carry a join's whole side. Tonic would copy it for each.
        let pieces = match &request {
            Request::Run(run) if run.task.len() > COPIED_BYTES_MAX => Some(format::encode_around(&request, &run.task)),
            _ => None,
        };
        let mut request = tonic::Request::new(request);
        request.metadata_mut().insert_bin(ENVELOPE, MetadataValue::from_bytes(&format::encode(to)));
        self.send(&to.address, NODE_METHOD, request, pieces).await
    }
}

/// One message, as gRPC frames it: uncompressed, and behind its length.
fn framed(pieces: Vec<Bytes>) -> Body {
    let length = u32::try_from(pieces.iter().map(Bytes::len).sum::<usize>()).unwrap_or(u32::MAX);
    let header = Bytes::from([&[0], &length.to_be_bytes()[..]].concat());
    let frames = [header].into_iter().chain(pieces).map(Ok::<_, Infallible>);
    Body::new(axum::body::Body::from_stream(futures::stream::iter(frames)))
}

/// Serves the peer port until the node stops. `router` has the voter's method, and unknown ones go to what is
/// `mounted`.
pub(crate) async fn serve(
    address: &Address,
    tls: Option<&Tls>,
    node: Weak<dyn Responder>,
    router: axum::Router,
    mounted: Arc<OnceLock<Routes>>,
    stop: CancellationToken,
) -> Result<()> {
    let for_node = move |request: tonic::Request<Request>| {
        let node = node.upgrade();
        async move {
            let to = match request.metadata().get_bin(ENVELOPE) {
                Some(header) => Some(format::decode_message(&header.to_bytes().ok()?).ok()?),
                None => None,
            };
            node?.answer(to.as_ref(), request.into_inner()).await
        }
    };
    let others = async move |request: axum::extract::Request| match mounted.get() {
        Some(routes) => routes.clone().oneshot(request).await.into_response(),
        None => Status::unavailable("the node is starting").into_http::<axum::body::Body>(),
    };
    let router = router.route(NODE_METHOD, method_with_headers(for_node));

    let mut server = Server::builder()
        .http2_keepalive_interval(Some(CALLER_KEEPALIVE))
        .http2_keepalive_timeout(Some(CALLER_KEEPALIVE))
        .http2_max_pending_accept_reset_streams(Some(CANCELLED_CALLS_MAX))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let invalid = |cause: String| Error::Invalid(format!("cannot listen for other nodes on {address}: {cause}"));
    if let Some(tls) = tls {
        server = server.tls_config(tls.server().timeout(UNANSWERED_MAX)).map_err(|error| invalid(error.to_string()))?;
    }
    let listener = super::address::listen(&[address.socket()]).await.map_err(|error| invalid(error.to_string()))?;
    let lobby = Lobby::default();
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    let incoming = incoming.map_ok(move |stream| lobby.enter(stream));
    let routes = Routes::from(router.fallback(others));
    let serving = server.serve_with_incoming_shutdown(routes, incoming, stop.cancelled_owned());
    tokio::spawn(async { serving.await.expect("errors of single connections do not end the server") });
    Ok(())
}

/// The method for the messages of the layers above, each of which has a head and a body.
pub(crate) fn bulk_routes<F: Future<Output = Option<Bytes>> + Send + 'static>(
    answer: impl Fn(Bytes, Bytes) -> F + Clone + Send + Sync + 'static,
) -> Routes {
    Routes::from(axum::Router::new().route(BULK_METHOD, method(move |(head, body)| answer(head, body))))
}

/// A unary gRPC method. If `answer` gives nothing, the caller hears that the node is unavailable.
pub(crate) fn method<Q: Message, A: Message, F: Future<Output = Option<A>> + Send + 'static>(
    answer: impl Fn(Q) -> F + Clone + Send + Sync + 'static,
) -> MethodRouter {
    method_with_headers(move |question: tonic::Request<Q>| answer(question.into_inner()))
}

fn method_with_headers<Q: Message, A: Message, F: Future<Output = Option<A>> + Send + 'static>(
    answer: impl Fn(tonic::Request<Q>) -> F + Clone + Send + Sync + 'static,
) -> MethodRouter {
    post(move |request: axum::extract::Request| async move {
        let service = tower::service_fn(move |question: tonic::Request<Q>| {
            let answer = answer(question);
            async { answer.await.map(tonic::Response::new).ok_or_else(|| Status::unavailable("it is not running")) }
        });
        let mut server = tonic::server::Grpc::new(Records(PhantomData)).max_decoding_message_size(MESSAGE_BYTES_MAX);
        server.unary(service, request).await
    })
}

pub(crate) trait Message: Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Message for T {}

struct Records<Out, In>(PhantomData<(Out, In)>);

impl<Out: Message, In: Message> Codec for Records<Out, In> {
    type Encode = Out;
    type Decode = In;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Records(PhantomData)
    }

    fn decoder(&mut self) -> Self {
        Records(PhantomData)
    }
}

impl<Out: Message, In> Encoder for Records<Out, In> {
    type Item = Out;
    type Error = Status;

    fn encode(&mut self, item: Out, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put(format::encode(&item));
        Ok(())
    }
}

impl<Out, In: Message> Decoder for Records<Out, In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        format::decode_message(&bytes).map(Some).map_err(|error| Status::new(NOT_UNDERSTOOD, error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PEER_PORTS, make_credentials};

    fn listener() -> std::net::TcpListener {
        let mut listeners = std::iter::repeat_with(|| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        listeners.find(|listener| listener.local_addr().unwrap().port() < u16::MAX - PEER_PORTS).unwrap()
    }

    struct Echo;

    #[async_trait]
    impl Responder for Echo {
        async fn answer(&self, to: Option<&Envelope>, _: Request) -> Option<Reply> {
            Some(Reply::Answer(format::encode(to?)))
        }
    }

    #[tokio::test]
    async fn a_request_arrives_with_its_envelope() {
        let address = listener().local_addr().unwrap().to_string();
        let echo: Arc<dyn Responder> = Arc::new(Echo);
        let router = axum::Router::new();
        serve(&address.parse().unwrap(), None, Arc::downgrade(&echo), router, Arc::default(), CancellationToken::new())
            .await
            .unwrap();
        let to = Envelope { cluster: Some(7), address, sender: None };
        let connections = Connections::new(None);
        let reply = connections.call(&to, Request::Ping).await;
        assert!(matches!(&reply, Ok(Reply::Answer(echo)) if *echo == format::encode(&to)), "{reply:?}");
        assert!(matches!(connections.call_anyone(&to.address, Request::Ping).await, Err(Error::Unreachable(_))));
    }

    #[tokio::test]
    async fn a_peer_that_never_shakes_hands_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        make_credentials(folder.path(), &[]).unwrap();
        let connections = Connections::new(Some(Tls::for_host(folder.path(), "localhost").unwrap()));
        let frozen = listener();
        let address = frozen.local_addr().unwrap().to_string();
        let call = tokio::time::timeout(Duration::from_secs(100), connections.call_anyone(&address, Request::Ping));
        let skip_the_wait = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            tokio::time::pause();
        };
        assert!(matches!(tokio::join!(call, skip_the_wait).0, Ok(Err(Error::Unreachable(_)))));
    }
}
