//! Asking a running cluster from outside, with its credentials but without joining it.

use std::path::Path;
use std::sync::Arc;

use crate::credentials::Tls;
use crate::grpc::Links;
use crate::message::{Network, Reply, Request};
use crate::{Health, Result};

/// A connection to one node's peer port.
pub struct Remote {
    links: Arc<Links>,
    address: String,
}

impl Remote {
    pub fn new(address: &str, credentials: Option<&Path>) -> Result<Remote> {
        let tls = credentials.map(|folder| Tls::for_host(folder, "localhost")).transpose()?;
        Ok(Remote { links: Links::new(tls), address: address.into() })
    }

    pub async fn health(&self) -> Result<Health> {
        match self.links.call(&self.address, Request::Health).await? {
            Reply::Health(health) => Ok(health),
            other => Err(other.into_error(&self.address)),
        }
    }

    /// Has the node at `address`, dead or alive, give up its shards and its vote. A live one then exits.
    pub async fn retire(&self, address: &str) -> Result<()> {
        match self.links.call(&self.address, Request::Retire(address.into())).await? {
            Reply::Done => Ok(()),
            other => Err(other.into_error(&self.address)),
        }
    }
}
