//! Sockets on the peer port that have not shaken hands. Anyone can open those, so their number is bounded.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tonic::transport::server::Connected;

/// One more closes the oldest of the address that has the most, so that a flood does not keep other nodes out.
const WAITING_MAX: usize = 1024;

/// By address, oldest first. To send is to close the socket.
type Waiting = BTreeMap<Option<IpAddr>, VecDeque<oneshot::Sender<()>>>;

#[derive(Default)]
pub(super) struct Lobby(Mutex<Waiting>);

pub(super) struct Socket {
    stream: TcpStream,
    /// `None` once it has shaken hands.
    eviction: Mutex<Option<oneshot::Receiver<()>>>,
}

impl Lobby {
    pub fn enter(&self, stream: TcpStream) -> Socket {
        let mut waiting = self.0.lock();
        waiting.values_mut().for_each(|sockets| sockets.retain(|socket| !socket.is_closed()));
        waiting.retain(|_, sockets| !sockets.is_empty());
        if waiting.values().map(VecDeque::len).sum::<usize>() >= WAITING_MAX
            && let Some(oldest) = waiting.values_mut().max_by_key(|sockets| sockets.len()).and_then(VecDeque::pop_front)
        {
            metrics::counter!("whatif_sockets_evicted_total").increment(1);
            _ = oldest.send(());
        }
        let (evict, eviction) = oneshot::channel();
        waiting.entry(stream.peer_addr().ok().map(|peer| peer.ip())).or_default().push_back(evict);
        Socket { stream, eviction: Mutex::new(Some(eviction)) }
    }
}

impl Connected for Socket {
    type ConnectInfo = <TcpStream as Connected>::ConnectInfo;

    /// The server asks for this when the handshake is done.
    fn connect_info(&self) -> Self::ConnectInfo {
        self.eviction.lock().take();
        self.stream.connect_info()
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let eviction = self.eviction.get_mut();
        if eviction.take_if(|eviction| Pin::new(eviction).poll(context).is_ready()).is_some() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn one_socket_too_many_closes_the_oldest_that_has_not_shaken_hands() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let lobby = Lobby::default();
        let mut clients = Vec::new();
        let mut enter = async || {
            clients.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            lobby.enter(listener.accept().await.unwrap().0)
        };
        let mut greeted = enter().await;
        greeted.connect_info();
        let mut oldest = enter().await;
        // These stand for sockets, which would pass the usual limit on open files.
        let (others, _waiting): (VecDeque<_>, Vec<_>) = (1..WAITING_MAX).map(|_| oneshot::channel()).unzip();
        lobby.0.lock().values_mut().next().unwrap().extend(others);
        let mut newest = enter().await;
        assert!(oldest.read_u8().await.is_err());
        assert!(greeted.read_u8().now_or_never().is_none() && newest.read_u8().now_or_never().is_none());
    }
}
