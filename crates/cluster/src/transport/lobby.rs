//! Sockets on the peer port that have not shaken hands. Anyone can open those, so their number is bounded.
//!
//! Only a few handshakes are worked on at once, so that a thousand callers do not stand before the pings of those that are in.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio_util::sync::PollSemaphore;
use tonic::transport::server::Connected;

/// One more closes the oldest of the address that has the most, so that a flood does not keep other nodes out.
const WAITING_MAX: usize = 1024;
const AT_WORK_MAX: usize = 8;
/// A handshake that takes longer is waiting for its caller, and no longer counts.
const TURN: Duration = Duration::from_millis(20);

/// By address, oldest first. To send is to close the socket.
type Waiting = BTreeMap<Option<IpAddr>, VecDeque<oneshot::Sender<()>>>;

pub(super) struct Lobby {
    waiting: Mutex<Waiting>,
    turns: Arc<Semaphore>,
}

impl Default for Lobby {
    fn default() -> Lobby {
        Lobby { waiting: Mutex::default(), turns: Arc::new(Semaphore::new(AT_WORK_MAX)) }
    }
}

pub(super) struct Socket {
    stream: TcpStream,
    /// `None` once it has shaken hands.
    eviction: Mutex<Option<oneshot::Receiver<()>>>,
    /// `None` once it has had its turn.
    turns: Option<PollSemaphore>,
    /// To drop it is to end the turn.
    turn: Mutex<Option<oneshot::Sender<()>>>,
}

impl Lobby {
    pub fn enter(&self, stream: TcpStream) -> Socket {
        let mut waiting = self.waiting.lock();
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
        let turns = Some(PollSemaphore::new(self.turns.clone()));
        Socket { stream, eviction: Mutex::new(Some(eviction)), turns, turn: Mutex::default() }
    }
}

impl Socket {
    /// A caller that has said nothing takes no turn.
    fn poll_turn(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if let Some(turns) = self.turns.as_mut().filter(|_| self.eviction.get_mut().is_some()) {
            ready!(self.stream.poll_read_ready(context))?;
            let permit = ready!(turns.poll_acquire(context));
            let (turn, ended) = oneshot::channel();
            (self.turns, *self.turn.get_mut()) = (None, Some(turn));
            tokio::spawn(async move {
                let _ = tokio::time::timeout(TURN, ended).await;
                drop(permit);
            });
        }
        Poll::Ready(Ok(()))
    }
}

impl Connected for Socket {
    type ConnectInfo = <TcpStream as Connected>::ConnectInfo;

    /// The server asks for this when the handshake is done.
    fn connect_info(&self) -> Self::ConnectInfo {
        self.eviction.lock().take();
        self.turn.lock().take();
        self.stream.connect_info()
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let eviction = self.eviction.get_mut();
        if eviction.take_if(|eviction| Pin::new(eviction).poll(context).is_ready()).is_some() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        ready!(self.poll_turn(context))?;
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
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn callers_that_stall_in_their_handshakes_take_turns() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (lobby, mut sockets) = (Lobby::default(), Vec::new());
        for _ in 0..=2 * AT_WORK_MAX {
            TcpStream::connect(listener.local_addr().unwrap()).await.unwrap().write_u8(7).await.unwrap();
            sockets.push(lobby.enter(listener.accept().await.unwrap().0));
        }
        let began = std::time::Instant::now();
        futures::future::try_join_all(sockets.iter_mut().map(|socket| socket.read_u8())).await.unwrap();
        assert!(began.elapsed() >= 2 * TURN);
    }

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
        lobby.waiting.lock().values_mut().next().unwrap().extend(others);
        let mut newest = enter().await;
        assert!(oldest.read_u8().await.is_err());
        assert!(greeted.read_u8().now_or_never().is_none() && newest.read_u8().now_or_never().is_none());
    }
}
