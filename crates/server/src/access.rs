//! Who gets in.
//!
//! A node whose listeners are all on loopback lets the administrator `whatif` in without a password, until one is set.
//! Everybody else, everywhere, needs one; and off loopback it travels only inside TLS.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cluster::Cluster;
use exact::Result;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;

use crate::throttle::Throttle;
use crate::users::{self, ADMINISTRATOR, Account, Identity};
use crate::verifier::Verifier;

/// The only database.
pub const DATABASE: &str = "whatif";
/// How long the catalog is waited for, before a client without a password is let in to wait for it by itself.
const CHECKED_WITHIN: Duration = Duration::from_millis(200);

/// A client's socket, with TLS or without.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send + Sync> Stream for S {}

/// What a node demands of those who connect.
pub struct Access {
    pub(crate) tls: Option<Tls>,
    pub(crate) throttle: Throttle,
    is_loopback: bool,
    first_password: Option<Verifier>,
    /// Makes up salts for users that do not exist, so that they look like those that do.
    decoy_key: [u8; 32],
}

/// The node's certificate, as clients see it.
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) certificate_pem: Vec<u8>,
    /// A secret that is the same on all nodes, since they share their credentials, and after a restart.
    decoy_key: [u8; 32],
}

impl Tls {
    /// From a chain of certificates and its private key.
    pub fn new(certificate_pem: Vec<u8>, key_pem: &[u8]) -> std::io::Result<Tls> {
        use std::io::Error;
        let chain = CertificateDer::pem_slice_iter(&certificate_pem).collect::<Result<_, _>>().map_err(Error::other)?;
        let key = PrivateKeyDer::from_pem_slice(key_pem).map_err(|_| Error::other("the key is not in PEM format"))?;
        #[expect(deprecated, reason = "it is the provider that every other crate here is built with")]
        let provider = rustls::crypto::ring::default_provider();
        let config = rustls::ServerConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(Error::other)?;
        let decoy_key = blake3::derive_key("whatif: salts for users that do not exist", key_pem);
        Ok(Tls { acceptor: TlsAcceptor::from(Arc::new(config)), certificate_pem, decoy_key })
    }
}

impl Access {
    /// `first_password` is the administrator's until `ALTER USER` puts another into the catalog. Gives nothing if a
    /// listener is open to the network and there is no certificate.
    pub fn new(listeners: &[SocketAddr], tls: Option<Tls>, first_password: Option<&str>) -> Option<Access> {
        let is_loopback = listeners.iter().all(|address| address.ip().to_canonical().is_loopback());
        let first_password = first_password.map(Verifier::new);
        (is_loopback || tls.is_some()).then(|| Access {
            decoy_key: tls.as_ref().map_or_else(rand::random, |tls| tls.decoy_key),
            tls,
            throttle: Throttle::default(),
            is_loopback,
            first_password,
        })
    }

    /// Whether only this machine can connect.
    pub fn is_loopback(&self) -> bool {
        self.is_loopback
    }

    /// The user, if they need no password. A node that is out of touch goes by what it last heard, and such a session can do
    /// nothing until the catalog has confirmed that.
    pub(crate) async fn trusted(&self, cluster: &Cluster, name: &str) -> Option<Identity> {
        if !self.is_loopback || name != ADMINISTRATOR || self.first_password.is_some() || users::is_known(cluster, name)
        {
            return None;
        }
        match users::find(&cluster.with_timeout(CHECKED_WITHIN), name).await {
            Ok(account) => account.is_none().then(Identity::administrator),
            Err(_) => Some(Identity { is_unconfirmed: true, ..Identity::administrator() }),
        }
    }

    /// What a user must prove. For a name that has no account, it is something that nobody can.
    pub(crate) async fn account(&self, cluster: &Cluster, name: &str) -> Result<Account> {
        let first = self.first_password.clone().filter(|_| name == ADMINISTRATOR);
        Ok(users::find(cluster, name).await?.filter(|account| account.can_sign_in).unwrap_or_else(|| match first {
            Some(verifier) => Account::new(true, verifier),
            None => Account::new(false, Verifier::decoy(&self.decoy_key, name)),
        }))
    }
}
