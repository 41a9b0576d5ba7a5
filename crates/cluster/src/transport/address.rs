//! A node's peer address, and the two ports after it that its voter uses.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

use crate::context::RETRY_AFTER;
use crate::disk::folder::PREDECESSOR_DIES_WITHIN;
use crate::{Error, Result};

/// How many ports in a row a node may use, from its peer address up.
pub const PEER_PORTS: u16 = 3;

/// Listens on the first of these that it can. A node that was killed a moment ago may still hold the port.
pub async fn listen(addresses: &[SocketAddr]) -> io::Result<TcpListener> {
    let deadline = Instant::now() + PREDECESSOR_DIES_WITHIN;
    loop {
        match TcpListener::bind(addresses).await {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => sleep(RETRY_AFTER).await,
            listener => return listener,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Address {
    /// As written, so with brackets if it is an IPv6 address.
    host: String,
    port: u16,
}

impl Address {
    pub fn host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    /// Where to listen. A name may mean something else on its own machine than on others, so it means all interfaces.
    pub fn socket(&self) -> SocketAddr {
        let ip = match self.host() {
            "localhost" => Ipv4Addr::LOCALHOST.into(),
            host => host.parse().unwrap_or_else(|_| any_interface(host)),
        };
        SocketAddr::new(ip, self.port)
    }

    /// Where the node's voter serves its clients.
    pub fn catalog(&self) -> Address {
        Address { host: self.host.clone(), port: self.port + 1 }
    }

    /// Where the node's voter talks to the others.
    pub fn raft(&self) -> Address {
        Address { host: self.host.clone(), port: self.port + 2 }
    }

    /// The node whose voter talks to the others at this URL.
    pub fn of_raft_url(url: &str) -> Option<Address> {
        let (host, port) = url.split_once("://")?.1.rsplit_once(':')?;
        Some(Address { host: host.into(), port: port.parse::<u16>().ok()?.checked_sub(2)? })
    }
}

fn any_interface(host: &str) -> IpAddr {
    let mut known = std::net::ToSocketAddrs::to_socket_addrs(&(host, 0)).into_iter().flatten().peekable();
    let only_v6 = known.peek().is_some() && known.all(|address| address.is_ipv6());
    if only_v6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Address> {
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
        match parts {
            Some((host, port)) if !["", "0.0.0.0", "[::]"].contains(&host) && (1..=u16::MAX - 2).contains(&port) => {
                Ok(Address { host: host.into(), port })
            }
            _ => Err(Error::Invalid(format!("{text} is no HOST:PORT at which other nodes could reach a node"))),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}
