//! Connections to etcd, one for each member.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use etcd_client::{Channel, Client};
use parking_lot::Mutex;

use crate::Result;
use crate::transport::credentials::Tls;
use crate::transport::link::Link;

/// A node that has stood in for a delegate is no client of the voters for ever.
const HANG_UP_AFTER: Duration = Duration::from_secs(20);

struct Connection {
    _link: Link,
    client: Client,
    used: Instant,
}

pub(crate) struct Clients {
    tls: Option<Tls>,
    by_url: Mutex<HashMap<String, Connection>>,
}

impl Clients {
    pub fn new(tls: Option<Tls>) -> Clients {
        Clients { tls, by_url: Mutex::default() }
    }

    pub async fn get(&self, url: &str) -> Result<Client, etcd_client::Error> {
        if let Some(connection) = self.by_url.lock().get_mut(url) {
            connection.used = Instant::now();
            return Ok(connection.client.clone());
        }
        let whole_url = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let link = Link::new(&whole_url, self.tls.as_ref().filter(|_| url.starts_with("https://")))?;
        let client = Client::from_channel(Channel::Tonic(link.channel()), None).await?;
        let connection = Connection { _link: link, client, used: Instant::now() };
        Ok(self.by_url.lock().entry(url.into()).or_insert(connection).client.clone())
    }

    /// Closes all connections if none has been used lately. A delegate keeps those that it would need after an election.
    pub fn hang_up_idle(&self) {
        let mut by_url = self.by_url.lock();
        if by_url.values().all(|connection| connection.used.elapsed() > HANG_UP_AFTER) {
            by_url.clear();
        }
    }
}
