//! Connections to etcd, one for each member.

use std::collections::HashMap;

use etcd_client::{Client, ConnectOptions};
use parking_lot::Mutex;

use crate::Result;
use crate::transport::credentials::Tls;
use crate::transport::grpc::{CONNECT_TIMEOUT, KEEPALIVE};

pub(crate) struct Clients {
    tls: Option<Tls>,
    by_url: Mutex<HashMap<String, Client>>,
}

impl Clients {
    pub fn new(tls: Option<Tls>) -> Clients {
        Clients { tls, by_url: Mutex::default() }
    }

    pub async fn get(&self, url: &str) -> Result<Client, etcd_client::Error> {
        if let Some(client) = self.by_url.lock().get(url) {
            return Ok(client.clone());
        }
        let options = ConnectOptions::new().with_connect_timeout(CONNECT_TIMEOUT);
        // etcd hangs up on a client that pings more often than every five seconds.
        let mut options = options.with_keep_alive(KEEPALIVE * 2, KEEPALIVE).with_keep_alive_while_idle(false);
        if let Some(tls) = self.tls.as_ref().filter(|_| url.starts_with("https://")) {
            options = options.with_tls(tls.client());
        }
        let client = Client::connect([url], Some(options)).await?;
        Ok(self.by_url.lock().entry(url.into()).or_insert(client).clone())
    }
}
