//! The cluster's credentials: one folder, the same on every node.
//!
//! It holds an authority of the cluster's own, with its key. At each start a node signs itself a
//! certificate for its address, so nodes can be added without making anything new, and to hold the folder
//! is to be a member. Nodes and voters accept no other authority, in either direction.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use tonic::transport::{Certificate, ClientTlsConfig, Identity, ServerTlsConfig};

use crate::disk::folder::{is_present, sync_folder};
use crate::{Error, Result};

const AUTHORITY: &str = "ca.pem";
const AUTHORITY_KEY: &str = "ca.key";
/// What nodes show to SQL and HTTP clients. It may be replaced with one from any authority.
const FOR_CLIENTS: [&str; 2] = ["node.pem", "node.key"];
/// Optional: the authority of the user's own etcd, and a certificate and key that it accepts.
const FOR_ETCD: [&str; 3] = ["etcd-ca.pem", "etcd.pem", "etcd.key"];

/// Makes new credentials. `hosts` are the names by which clients will know the nodes, besides loopback's.
pub fn make_credentials(folder: &Path, hosts: &[String]) -> Result<()> {
    if has_credentials(folder)? {
        return Err(Error::Invalid(format!("{} holds credentials already", folder.display())));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let (key, mut params) = (KeyPair::generate().map_err(invalid)?, CertificateParams::default());
    params.distinguished_name.push(DnType::CommonName, "whatif cluster");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = params.self_signed(&key).map_err(invalid)?.pem();
    write_private(&folder.join(AUTHORITY_KEY), &key.serialize_pem())?;

    let hosts = ["localhost", "127.0.0.1", "::1"].map(String::from).into_iter().chain(hosts.iter().cloned());
    let (certificate, key) = sign(&Issuer::new(params, key), hosts.collect(), &[ExtendedKeyUsagePurpose::ServerAuth])?;
    write_private(&folder.join(FOR_CLIENTS[0]), &certificate)?;
    write_private(&folder.join(FOR_CLIENTS[1]), &key)?;
    write_private(&folder.join(AUTHORITY), &authority)?;
    Ok(sync_folder(folder)?)
}

/// Whether the folder holds a cluster's credentials.
pub fn has_credentials(folder: &Path) -> Result<bool> {
    is_present(&folder.join(AUTHORITY))
        .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", folder.display())))
}

/// One side of mutual TLS, in PEM.
#[derive(Clone)]
pub(crate) struct Tls {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Tls {
    pub fn for_host(folder: &Path, host: &str) -> Result<Tls> {
        let authority = read(folder, AUTHORITY)?;
        let key = KeyPair::from_pem(&read(folder, AUTHORITY_KEY)?).map_err(invalid)?;
        let issuer = Issuer::from_ca_cert_pem(&authority, key).map_err(invalid)?;
        let purposes = [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let (certificate, key) = sign(&issuer, vec![host.into()], &purposes)?;
        Ok(Tls { authority, certificate, key })
    }

    pub fn for_own_etcd(folder: &Path) -> Result<Option<Tls>> {
        if !is_present(&folder.join(FOR_ETCD[0]))? {
            return Ok(None);
        }
        let [authority, certificate, key] = FOR_ETCD.map(|name| read(folder, name));
        Ok(Some(Tls { authority: authority?, certificate: certificate?, key: key? }))
    }

    /// Tells one cluster's credentials from another's, whatever has become of the file's line ends.
    pub fn authority_digest(&self) -> u64 {
        crate::catalog::ledger::checksum(&String::from_iter(self.authority.split_whitespace()), &[])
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

/// Returns a certificate and its key.
fn sign(
    issuer: &Issuer<KeyPair>,
    hosts: Vec<String>,
    purposes: &[ExtendedKeyUsagePurpose],
) -> Result<(String, String)> {
    let (key, mut params) = (KeyPair::generate().map_err(invalid)?, CertificateParams::new(hosts).map_err(invalid)?);
    params.distinguished_name.push(DnType::CommonName, "whatif node");
    params.extended_key_usages = purposes.to_vec();
    params.use_authority_key_identifier_extension = true;
    Ok((params.signed_by(&key, issuer).map_err(invalid)?.pem(), key.serialize_pem()))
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

fn invalid(error: rcgen::Error) -> Error {
    Error::Invalid(format!("the credentials are unusable: {error}"))
}
