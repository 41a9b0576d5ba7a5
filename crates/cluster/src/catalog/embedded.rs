//! The catalog of a node that runs alone: one redb file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use redb::{Database, Durability, ReadableDatabase, ReadableTable, Table, TableDefinition};

use super::trust::Refusal;
use super::{Catalog, Keys, Outcome, Stored, Transaction, record};
use crate::disk::blocking;
use crate::disk::folder::{is_present, sync_folder};
use crate::encoding::{decode, encode};
use crate::{Error, Result};

pub(crate) const FILE: &str = "catalog.redb";
const KEYS: TableDefinition<&str, &[u8]> = TableDefinition::new("keys");
const CACHE_BYTES: usize = 8 << 20;

#[derive(Clone)]
pub(crate) struct Embedded(Arc<Mutex<File>>);

struct File {
    /// `None` once the catalog is closed.
    path: Option<PathBuf>,
    /// `None` after an error, which leaves redb unusable until it is opened again.
    database: Option<Database>,
    /// Whether this process has written the file anew.
    is_rewritten: bool,
}

impl File {
    /// To be put back unless it gives an error.
    fn take_database(&mut self) -> Result<Database> {
        match (self.database.take(), &self.path) {
            (Some(database), _) => Ok(database),
            (None, Some(path)) => open(path),
            (None, None) => Err(Error::Unreachable("the node is shutting down".into())),
        }
    }
}

impl Embedded {
    pub fn open(folder: &Path) -> Result<Embedded> {
        let path = folder.join(FILE);
        if !is_present(&path)? {
            create(&path, |_| Ok(()))?;
        }
        let mut database = open(&path)?;
        // redb reads its checksums by itself only after a crash.
        database.check_integrity().map_err(failed)?;
        Ok(Embedded(Arc::new(Mutex::new(File { database: Some(database), path: Some(path), is_rewritten: false }))))
    }

    pub fn close(&self) {
        *self.0.lock() = File { path: None, database: None, is_rewritten: false };
    }

    fn run(&self, transaction: &Transaction) -> Result<Outcome> {
        let mut file = self.0.lock();
        let database = file.take_database()?;
        let mut write = database.begin_write().map_err(failed)?;
        // A heartbeat means nothing after a restart, and an idle node should not keep its disk busy.
        let mut changes = transaction.parts.iter().chain([transaction]).flat_map(|part| &part.changes);
        if changes.all(|(key, _)| key.starts_with(record::HEARTBEATS) || key == record::CONTROLLER) {
            write.set_durability(Durability::None).map_err(failed)?;
        }
        let outcome = write.open_table(KEYS).map_err(failed)?.run(transaction)?;
        write.commit().map_err(failed)?;
        file.database = Some(database);
        Ok(outcome)
    }

    /// Copies the keys into a file that takes the old one's place, since redb does not clear the pages that it frees.
    fn rewrite(&self) -> Result<()> {
        let mut file = self.0.lock();
        if file.is_rewritten {
            return Ok(());
        }
        let old = file.take_database()?;
        let created = create(file.path.as_ref().expect("it is open"), |new| {
            let write = new.begin_write().map_err(failed)?;
            let mut keys = write.open_table(KEYS).map_err(failed)?;
            let old_keys = old.begin_read().map_err(failed)?.open_table(KEYS).map_err(failed)?;
            for entry in old_keys.iter().map_err(failed)? {
                let (key, stored) = entry.map_err(failed)?;
                keys.insert(key.value(), stored.value()).map_err(failed)?;
            }
            drop(keys);
            write.commit().map_err(failed)
        });
        file.is_rewritten = created.is_ok();
        file.database = created.is_err().then_some(old);
        created
    }
}

/// A file that a crash left half made would not open again, so it gets its name when it is whole.
fn create(path: &Path, fill: impl FnOnce(&Database) -> Result<()>) -> Result<()> {
    let unfinished = path.with_extension("unfinished");
    std::fs::File::create(&unfinished)?;
    let filled = Database::create(&unfinished).map_err(failed).and_then(|database| fill(&database));
    filled.inspect_err(|_| drop(std::fs::remove_file(&unfinished)))?;
    Ok(std::fs::rename(&unfinished, path)?)
}

/// Nothing is committed to a file whose name a power cut could take back.
fn open(path: &Path) -> Result<Database> {
    sync_folder(path.parent().expect("it is in a folder"))?;
    Database::builder().set_cache_size(CACHE_BYTES).open(path).map_err(failed)
}

#[async_trait]
impl Catalog for Embedded {
    async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        let (catalog, transaction) = (self.clone(), transaction.clone());
        blocking(move || catalog.run(&transaction)).await
    }

    async fn erase_old_values(&self) -> Result<bool> {
        let catalog = self.clone();
        blocking(move || catalog.rewrite()).await.map(|()| true)
    }
}

impl Keys for Table<'_, &str, &[u8]> {
    fn starting_with(&self, prefix: &str) -> Result<Vec<(String, Stored)>> {
        let mut found = Vec::new();
        for entry in self.range(prefix..).map_err(failed)? {
            let (key, stored) = entry.map_err(failed)?;
            if !key.value().starts_with(prefix) {
                break;
            }
            found.push((key.value().to_owned(), decode(stored.value())?));
        }
        Ok(found)
    }

    fn get(&self, key: &str) -> Result<Option<Stored>> {
        ReadableTable::get(self, key).map_err(failed)?.map(|stored| decode(stored.value())).transpose()
    }

    fn set(&mut self, key: &str, stored: Option<Stored>) -> Result<()> {
        match stored {
            Some(stored) => self.insert(key, &encode(&stored)[..]).map(drop).map_err(failed),
            None => self.remove(key).map(drop).map_err(failed),
        }
    }
}

fn failed(error: impl Into<redb::Error>) -> Error {
    match error.into() {
        redb::Error::Io(error) => error.into(),
        redb::Error::Corrupted(how) => Error::Io(format!("{FILE}: {}", Refusal::Damaged(how))),
        error => Error::Io(format!("the catalog failed: {error}")),
    }
}
