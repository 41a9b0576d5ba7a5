//! One connection to a node or a voter, made when a call needs it.
//!
//! A handshake is the dearest thing that a caller can ask of a server that is behind, so none is wasted:
//!
//! - One that has begun is seen through, even if every call that waited for it is given up.
//! - One that has failed is followed by a growing pause, in which calls fail at once.
//! - Lateness drops no link. A busy or paused process still has a kernel that acknowledges packets, and only when that stops is
//!   the link dropped. So after a partition a new one is made at once, and not when TCP's back-off gets round to it.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tonic::transport::{Channel, Endpoint, Error};
use tower::ServiceExt;

use super::credentials::Tls;
use crate::retry::Backoff;

/// For the other machine's kernel to answer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(8);
/// For its process to answer, in a handshake or later. A proxy may acknowledge for a machine that is gone.
pub(super) const UNANSWERED_MAX: Duration = Duration::from_secs(75);
/// etcd hangs up on a client that pings more often than every five seconds.
const PING_AFTER: Duration = Duration::from_secs(15);

/// Its clones are the same link.
#[derive(Clone)]
pub(crate) struct Link(Arc<Shared>);

struct Shared {
    channel: Channel,
    attempts: Mutex<Attempts>,
}

struct Attempts {
    /// Whether the outcome of the latest is still unknown.
    is_open: bool,
    /// Whether the link's own call is out.
    is_attended: bool,
    backoff: Backoff,
    paused_until: Instant,
}

impl Link {
    pub fn new(url: &str, tls: Option<&Tls>) -> Result<Link, Error> {
        let mut endpoint = Endpoint::from_shared(url.to_owned())?
            .http2_keep_alive_interval(PING_AFTER)
            .keep_alive_timeout(UNANSWERED_MAX)
            .initial_stream_window_size(super::STREAM_WINDOW_BYTES)
            .initial_connection_window_size(super::CONNECTION_WINDOW_BYTES);
        if let Some(tls) = tls {
            endpoint = endpoint.tls_config(tls.client().timeout(UNANSWERED_MAX))?;
        }
        let attempts =
            Attempts { is_open: false, is_attended: false, backoff: Backoff::random(), paused_until: Instant::now() };
        Ok(Link(Arc::new_cyclic(|link: &Weak<Shared>| {
            let link = link.clone();
            let connector = tower::service_fn(move |url| connect(link.clone(), url));
            Shared { channel: endpoint.connect_with_connector_lazy(connector), attempts: Mutex::new(attempts) }
        })))
    }

    /// It follows the policy for as long as the link is kept.
    pub fn channel(&self) -> Channel {
        self.0.channel.clone()
    }
}

async fn connect(link: Weak<Shared>, url: http::Uri) -> io::Result<TokioIo<TcpStream>> {
    link.upgrade().map(Shared::begin_attempt).transpose()?;
    let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
    let address = format!("{}:{port}", url.host().unwrap_or_default());
    let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await?.inspect_err(|error| {
        // That has cost no process anything, and one that is starting should be reached as soon as it listens.
        if let Some(link) = link.upgrade().filter(|_| error.kind() == io::ErrorKind::ConnectionRefused) {
            link.attempts.lock().is_open = false;
        }
    })?;
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    let probes = TcpKeepalive::new().with_time(UNACKNOWLEDGED_MAX / 2).with_interval(UNACKNOWLEDGED_MAX / 8);
    socket.set_tcp_keepalive(&probes)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
    Ok(TokioIo::new(stream))
}

impl Shared {
    /// A channel connects only while a call waits for it, so an empty call of the link's own sees the handshake through.
    fn begin_attempt(self: Arc<Self>) -> io::Result<()> {
        let mut attempts = self.attempts.lock();
        // The channel tells only the first call in line of a failure, and tries anew for the next.
        attempts.close(false);
        if Instant::now() < attempts.paused_until {
            return Err(io::Error::new(io::ErrorKind::NotConnected, "an attempt to connect has just failed"));
        }
        attempts.is_open = true;
        metrics::counter!("whatif_links_begun_total").increment(1);
        if !std::mem::replace(&mut attempts.is_attended, true) {
            let link = self.clone();
            tokio::spawn(async move {
                let is_answered = link.channel.clone().oneshot(http::Request::default()).await.is_ok();
                let mut attempts = link.attempts.lock();
                attempts.is_attended = false;
                attempts.close(is_answered);
            });
        }
        Ok(())
    }
}

impl Attempts {
    fn close(&mut self, has_succeeded: bool) {
        match (std::mem::take(&mut self.is_open), has_succeeded) {
            (_, true) => self.backoff.reset(),
            (true, false) => self.paused_until = Instant::now() + self.backoff.next_pause(),
            (false, false) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::make_credentials;

    async fn link_to_a_listener(has_tls: bool) -> (Link, TcpListener) {
        let folder = tempfile::tempdir().unwrap();
        make_credentials(folder.path(), &[]).unwrap();
        let tls = has_tls.then(|| Tls::for_host(folder.path(), "localhost").unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("{}://{}", if has_tls { "https" } else { "http" }, listener.local_addr().unwrap());
        (Link::new(&url, tls.as_ref()).unwrap(), listener)
    }

    async fn is_answered(link: &Link) -> bool {
        link.channel().oneshot(http::Request::default()).await.is_ok()
    }

    #[tokio::test]
    async fn calls_that_wait_for_one_handshake_fail_with_it() {
        let (link, listener) = link_to_a_listener(true).await;
        let mut handshakes = 0;
        let hang_up = async {
            while listener.accept().await.is_ok() {
                handshakes += 1;
            }
        };
        tokio::select! {
            answers = join_all((0..50).map(|_| is_answered(&link))) => assert_eq!(answers, [false; 50]),
            () = hang_up => unreachable!(),
        }
        assert!(handshakes < 8, "{handshakes}");
    }

    #[tokio::test]
    async fn a_handshake_is_attended_after_its_call_is_given_up() {
        let (link, listener) = link_to_a_listener(true).await;
        let mut socket = tokio::select! {
            _ = is_answered(&link) => unreachable!(),
            accepted = listener.accept() => accepted.unwrap().0,
        };
        tokio::io::AsyncWriteExt::write_all(&mut socket, b"this is no TLS").await.unwrap();
        // Only a caller that still reads can find that out, and hang up.
        assert!(timeout(Duration::from_secs(20), socket.read_to_end(&mut Vec::new())).await.is_ok());
    }

    #[tokio::test]
    async fn a_process_that_is_a_minute_late_keeps_its_link() {
        let (link, listener) = link_to_a_listener(false).await;
        let mut call = is_answered(&link).boxed();
        let _socket = tokio::select! {
            _ = &mut call => unreachable!(),
            socket = listener.accept().then(async |accepted| {
                let mut socket = accepted.unwrap().0;
                socket.read_u8().await.map(|_| socket)
            }) => socket.unwrap(),
        };
        tokio::time::pause();
        assert!(timeout(Duration::from_secs(60), &mut call).await.is_err());
        assert_eq!(timeout(Duration::from_secs(60), call).await, Ok(false));
    }
}
