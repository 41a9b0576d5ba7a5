//! Connections to etcd, one for each member.

use std::collections::HashMap;

use etcd_client::{Channel, Client};
use parking_lot::Mutex;

use crate::Result;
use crate::transport::credentials::Tls;
use crate::transport::link::Link;

pub(crate) struct Clients {
    tls: Option<Tls>,
    by_url: Mutex<HashMap<String, (Link, Client)>>,
}

impl Clients {
    pub fn new(tls: Option<Tls>) -> Clients {
        Clients { tls, by_url: Mutex::default() }
    }

    pub async fn get(&self, url: &str) -> Result<Client, etcd_client::Error> {
        if let Some((_, client)) = self.by_url.lock().get(url) {
            return Ok(client.clone());
        }
        let whole_url = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let link = Link::new(&whole_url, self.tls.as_ref().filter(|_| url.starts_with("https://")))?;
        let client = Client::from_channel(Channel::Tonic(link.channel()), None).await?;
        Ok(self.by_url.lock().entry(url.into()).or_insert((link, client)).1.clone())
    }
}
