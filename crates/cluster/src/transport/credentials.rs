//! The cluster's credentials.
//!
//! ```text
//! the authority's folder   ca.pem, ca.key                                  stays with the operator
//! a node's folder          ca.pem, peer.pem, peer.key, node.pem, node.key  issued by it, for some hosts and some time
//! ```
//!
//! To hold a `peer.key` is to be a member. Nodes and voters accept only the authorities in their `ca.pem`, in either
//! direction. That may list two, which is how one takes over from another while the cluster serves.
//!
//! The authority's folder can stand in for a node's, and then signs a certificate at each start. The operator's commands
//! use it so, and version 0.2 had no other way.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tonic::transport::{Certificate, ClientTlsConfig, Identity, ServerTlsConfig};
use x509_parser::pem::Pem;

use crate::disk::folder::sync_folder;
use crate::{Error, Result};

const AUTHORITY: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
/// What nodes and voters show to each other.
const FOR_PEERS: [&str; 2] = ["peer.pem", "peer.key"];
/// What nodes show to SQL and HTTP clients. It may be replaced with one from any authority.
const FOR_CLIENTS: [&str; 2] = ["node.pem", "node.key"];
/// Optional: the authority of the user's own etcd, and a certificate and key that it accepts.
const FOR_ETCD: [&str; 3] = ["etcd-ca.pem", "etcd.pem", "etcd.key"];
const PEER_PURPOSES: [ExtendedKeyUsagePurpose; 2] =
    [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// How long a node's certificates last, unless the operator says otherwise.
pub const CERTIFICATE_DAYS: u16 = 730;
const AUTHORITY_DAYS: u16 = 3650;
/// For clocks that are behind.
const BACKDATED_BY: Duration = DAY.saturating_mul(7);
const WARNED_AHEAD_BY: Duration = DAY.saturating_mul(30);

/// Makes a new authority. `hosts` are the names by which clients will know a node that is given this very folder.
pub fn make_authority(folder: &Path, hosts: &[String]) -> Result<()> {
    if has_credentials(folder) {
        return Err(Error::Invalid(format!("{} holds credentials already", folder.display())));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let key = KeyPair::generate().map_err(invalid)?;
    let mut params = lasting(Vec::new(), AUTHORITY_DAYS)?;
    params.distinguished_name.push(DnType::CommonName, "whatif cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = params.self_signed(&key).map_err(invalid)?.pem();
    write_private(&folder.join(AUTHORITY_KEY), &key.serialize_pem())?;
    let params = lasting(with_loopback(hosts), CERTIFICATE_DAYS)?;
    write_pair(
        folder,
        FOR_CLIENTS,
        sign(&Issuer::from_ca_cert_pem(&authority, key).map_err(invalid)?, params, &PEER_PURPOSES[..1])?,
    )?;
    write_private(&folder.join(AUTHORITY), &authority)?;
    Ok(sync_folder(folder)?)
}

/// Fills a node's folder with new certificates for these hosts and loopback. It is to trust `other_authority` too.
pub fn issue(
    authority: &Path,
    folder: &Path,
    hosts: &[String],
    days: u16,
    other_authority: Option<&Path>,
) -> Result<()> {
    if has_authority_key(folder) {
        return Err(Error::Invalid(format!(
            "{} holds an authority's key; issue into another folder",
            folder.display()
        )));
    }
    let issuer = issuer(authority)?;
    let trusted: Vec<_> =
        [authority].into_iter().chain(other_authority).map(|it| read(it, AUTHORITY)).collect::<Result<_>>()?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    for (files, purposes) in [(FOR_PEERS, &PEER_PURPOSES[..]), (FOR_CLIENTS, &PEER_PURPOSES[..1])] {
        write_pair(folder, files, sign(&issuer, lasting(with_loopback(hosts), days)?, purposes)?)?;
    }
    write_private(&folder.join(AUTHORITY), &trusted.concat())?;
    Ok(sync_folder(folder)?)
}

/// Whether the folder is an authority's or a node's.
pub fn has_credentials(folder: &Path) -> bool {
    folder.join(AUTHORITY).exists()
}

/// Whether the folder is an authority's.
pub fn has_authority_key(folder: &Path) -> bool {
    folder.join(AUTHORITY_KEY).exists()
}

/// Tells the metrics when the first of the certificates that a node starts with expires, and the log once that is near.
pub fn watch_expiry(folder: &Path) -> impl Future<Output = ()> + use<> {
    let files = [AUTHORITY, FOR_PEERS[0], FOR_CLIENTS[0]].into_iter();
    let first = files.filter_map(|file| Some((expiry(&parse(&read(folder, file).ok()?).ok()?).ok()?, file))).min();
    async move {
        let Some((expiry, file)) = first else { return };
        loop {
            let since_1970 = expiry.duration_since(UNIX_EPOCH).unwrap_or_default();
            metrics::gauge!("whatif_certificate_expiry_timestamp_seconds").set(since_1970.as_secs_f64());
            let left = expiry.duration_since(SystemTime::now()).unwrap_or_default();
            if left < WARNED_AHEAD_BY {
                tracing::warn!(
                    file,
                    days_left = left.as_secs() / DAY.as_secs(),
                    "a certificate has expired, or is about to"
                );
            }
            tokio::time::sleep(DAY / 24).await;
        }
    }
}

/// One side of mutual TLS, in PEM.
#[derive(Clone)]
pub(crate) struct Tls {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Tls {
    /// For a node that the others call by this name.
    pub fn for_host(folder: &Path, host: &str) -> Result<Tls> {
        let authority = read(folder, AUTHORITY)?;
        if has_authority_key(folder) && !folder.join(FOR_PEERS[0]).exists() {
            let (certificate, key) =
                sign(&issuer(folder)?, lasting(vec![host.into()], AUTHORITY_DAYS)?, &PEER_PURPOSES)?;
            return Ok(Tls { authority, certificate, key });
        }
        let certificate = read(folder, FOR_PEERS[0])?;
        let parsed = parse(&certificate)?;
        let der = CertificateDer::from(&parsed.contents[..]);
        let name = ServerName::try_from(host).map_err(invalid)?;
        let fault = if expiry(&parsed)? <= SystemTime::now() {
            "has expired, unless the clock is wrong".into()
        } else if !parsed.parse_x509().map_err(invalid)?.validity().is_valid() {
            "is not valid yet, unless the clock is wrong".into()
        } else if rustls::client::verify_server_name(&ParsedCertificate::try_from(&der).map_err(invalid)?, &name)
            .is_err()
        {
            format!("is not for {host}")
        } else {
            return Ok(Tls { authority, certificate, key: read(folder, FOR_PEERS[1])? });
        };
        let path = folder.join(FOR_PEERS[0]);
        Err(Error::Invalid(format!("{} {fault}: make another with `whatif cluster issue`", path.display())))
    }

    pub fn for_own_etcd(folder: &Path) -> Result<Option<Tls>> {
        if !folder.join(FOR_ETCD[0]).exists() {
            return Ok(None);
        }
        let [authority, certificate, key] = FOR_ETCD.map(|name| read(folder, name));
        Ok(Some(Tls { authority: authority?, certificate: certificate?, key: key? }))
    }

    pub fn client(&self) -> ClientTlsConfig {
        ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&self.authority)).identity(self.identity())
    }

    pub fn server(&self) -> ServerTlsConfig {
        ServerTlsConfig::new().client_ca_root(Certificate::from_pem(&self.authority)).identity(self.identity())
    }

    fn identity(&self) -> Identity {
        Identity::from_pem(&self.certificate, &self.key)
    }
}

fn issuer(folder: &Path) -> Result<Issuer<'static, KeyPair>> {
    let key = KeyPair::from_pem(&read(folder, AUTHORITY_KEY)?).map_err(invalid)?;
    Issuer::from_ca_cert_pem(&read(folder, AUTHORITY)?, key).map_err(invalid)
}

fn with_loopback(hosts: &[String]) -> Vec<String> {
    ["localhost", "127.0.0.1", "::1"].map(String::from).into_iter().chain(hosts.iter().cloned()).collect()
}

/// For a certificate of these hosts that lasts so long from now.
fn lasting(hosts: Vec<String>, days: u16) -> Result<CertificateParams> {
    let now = rcgen::date_time_ymd(1970, 1, 1) + UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut params = CertificateParams::new(hosts).map_err(invalid)?;
    params.not_before = now - BACKDATED_BY;
    params.not_after = now + DAY * days.into();
    Ok(params)
}

/// Returns a certificate and its key.
fn sign(
    issuer: &Issuer<KeyPair>,
    mut params: CertificateParams,
    purposes: &[ExtendedKeyUsagePurpose],
) -> Result<(String, String)> {
    let key = KeyPair::generate().map_err(invalid)?;
    params.distinguished_name.push(DnType::CommonName, "whatif node");
    params.extended_key_usages = purposes.to_vec();
    params.use_authority_key_identifier_extension = true;
    Ok((params.signed_by(&key, issuer).map_err(invalid)?.pem(), key.serialize_pem()))
}

/// The first certificate of a file.
fn parse(pem: &str) -> Result<Pem> {
    Ok(x509_parser::pem::parse_x509_pem(pem.as_bytes()).map_err(invalid)?.1)
}

fn expiry(certificate: &Pem) -> Result<SystemTime> {
    let seconds = certificate.parse_x509().map_err(invalid)?.validity().not_after.timestamp();
    Ok(UNIX_EPOCH + Duration::from_secs(seconds.max(0) as u64))
}

fn write_pair(folder: &Path, files: [&str; 2], (certificate, key): (String, String)) -> Result<()> {
    write_private(&folder.join(files[0]), &certificate)?;
    write_private(&folder.join(files[1]), &key)
}

pub(crate) fn write_private(path: &Path, content: &str) -> Result<()> {
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    file.write_all(content.as_bytes())?;
    Ok(file.sync_all()?)
}

fn read(folder: &Path, name: &str) -> Result<String> {
    let path = folder.join(name);
    fs::read_to_string(&path).map_err(|error| Error::Invalid(format!("cannot read {}: {error}", path.display())))
}

fn invalid(error: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("the credentials are unusable: {error}"))
}
