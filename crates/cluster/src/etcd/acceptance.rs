//! Having the nodes accept a catalog that is behind what they have seen, by raising its [`record::EPOCH`].

use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use etcd_client::{Client, GetOptions};
use tokio::time::timeout;

use super::catalog::{RESPONSE_BYTES_MAX, ROOT, unrooted};
use super::clients::Clients;
use crate::catalog::embedded::{self, Embedded};
use crate::catalog::ledger::{Audit, strip_checksums, with_checksum};
use crate::catalog::record::Progress;
use crate::catalog::trust::Refusal;
use crate::catalog::{Catalog, Outcome, Read, Transaction, record};
use crate::disk::folder::{check_format, lock_folder, raise_format};
use crate::encoding::encode;
use crate::transport::credentials::Tls;
use crate::{Error, Result};

const ACCEPTED_WITHIN: Duration = Duration::from_secs(60);

/// The time, since a catalog that was restored does not know which epochs came after it.
pub(super) fn epoch_after(known: u64) -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs()).max(known + 1)
}

/// What has the nodes accept a catalog.
pub(super) struct Acceptance {
    present: u64,
    epoch: u64,
    /// Whether a node has found it behind in its present epoch, and noted that in it (`catalog::trust`).
    pub is_needed: bool,
    /// How many the catalog has enacted or will enact.
    pub changes: u64,
    /// All its keys.
    pub catalog: Outcome,
}

impl Acceptance {
    /// Of all the catalog's keys. A damaged one is refused: the files of a name that it has lost would be deleted.
    fn of(mut catalog: Outcome) -> Result<Acceptance> {
        let damaged = |how: String| Error::Invalid(format!("it cannot be accepted, since {}", Refusal::Damaged(how)));
        strip_checksums(&mut catalog).map_err(damaged)?;
        let audit = Audit::of(&catalog).map_err(|error| damaged(error.to_string()))?;
        if !audit.is_whole() {
            return Err(damaged("its names do not match their digest".into()));
        }
        let present = catalog.get(record::EPOCH)?.unwrap_or(0);
        // An earlier recovery may have gone by a clock that was ahead.
        let seen = catalog.get::<Progress>(record::SEEN)?.map(|seen| seen.epoch);
        let epoch = epoch_after(present.max(seen.unwrap_or(0)));
        let proposals = catalog.found.keys().filter(|key| key.starts_with(record::PROPOSALS)).count() as u64;
        Ok(Acceptance {
            present,
            epoch,
            is_needed: seen >= Some(present),
            changes: audit.progress().changes + proposals,
            catalog,
        })
    }

    pub async fn read(etcd: Client) -> Result<Result<Acceptance>, etcd_client::Error> {
        let mut keys = etcd.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
        let pairs = keys.get(ROOT, Some(GetOptions::new().with_prefix())).await?.take_kvs();
        Ok(Acceptance::of(Outcome { revision: 0, count: 0, found: pairs.into_iter().map(unrooted).collect() }))
    }

    pub async fn write(self, mut etcd: Client) -> Result<(), etcd_client::Error> {
        etcd.put(format!("{ROOT}{}", record::EPOCH), self.value().to_vec(), None).await.map(drop)
    }

    /// The same for a catalog that has every change which was acknowledged before it stopped.
    pub async fn write_lossless(self, mut etcd: Client) -> Result<(), etcd_client::Error> {
        let value = with_checksum(record::LOSSLESS_RECOVERY, &encode(&(self.present, self.epoch)));
        etcd.put(format!("{ROOT}{}", record::LOSSLESS_RECOVERY), value.to_vec(), None).await?;
        self.write(etcd).await
    }

    fn value(&self) -> Bytes {
        with_checksum(record::EPOCH, &encode(&self.epoch))
    }
}

/// Has the nodes accept an operator's own etcd as it is, though it was restored to before what they have seen.
pub async fn recover_own_etcd(url: &str, credentials: Option<&Path>) -> Result<()> {
    let tls = credentials.map(|it| Tls::for_own_etcd(it)?.map_or_else(|| Tls::for_host(it, "localhost"), Ok));
    let clients = Clients::new(tls.transpose()?);
    let failed = |cause: &dyn std::fmt::Display| Error::Unreachable(format!("{url}: {cause}"));
    let accepting = async {
        let etcd = clients.get(url).await.map_err(|error| failed(&error))?;
        let acceptance = Acceptance::read(etcd.clone()).await.map_err(|error| failed(&error))??;
        acceptance.write(etcd).await.map_err(|error| failed(&error))
    };
    timeout(ACCEPTED_WITHIN, accepting).await.map_err(|error| failed(&error))?
}

/// The same for the catalog of a node that runs alone, which must be stopped.
pub async fn recover_lone_node(data: &Path) -> Result<()> {
    if !data.join(embedded::FILE).try_exists()? {
        return Err(Error::Invalid(format!("{} has no {}: put a backup of it there", data.display(), embedded::FILE)));
    }
    let _lock = lock_folder(data).await?;
    check_format(data)?;
    raise_format(data)?;
    let catalog = Embedded::open(data)?;
    let accepted = async {
        let acceptance = Acceptance::of(catalog.transact(&Transaction::default().read(Read::Prefix, "")).await?)?;
        catalog.transact(&Transaction::default().set(record::EPOCH, Some(acceptance.value()))).await
    };
    let accepted = accepted.await;
    catalog.close();
    accepted.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Recovers a lone node's catalog after a change to it, and tells its epoch.
    async fn epoch_once_recovered(change: Transaction) -> Result<u64> {
        let folder = tempfile::tempdir().unwrap();
        let run = async |transaction| {
            let catalog = Embedded::open(folder.path()).unwrap();
            let outcome = catalog.transact(&transaction).await.unwrap();
            catalog.close();
            outcome
        };
        run(change).await;
        recover_lone_node(folder.path()).await?;
        Ok(run(Transaction::default().read(Read::Key, record::EPOCH)).await.get(record::EPOCH)?.unwrap())
    }

    #[tokio::test]
    async fn a_damaged_catalog_is_not_said_to_be_accepted() {
        let unrecorded = Transaction::default().put(&record::name_key("table"), &7);
        assert!(epoch_once_recovered(unrecorded).await.unwrap_err().to_string().contains("damaged"));
    }

    #[tokio::test]
    async fn the_epoch_passes_what_a_node_has_seen_whatever_the_clock_says() {
        let seen = Progress { epoch: 1 << 40, ..Progress::default() };
        assert_eq!(epoch_once_recovered(Transaction::default().put(record::SEEN, &seen)).await, Ok(seen.epoch + 1));
    }
}
