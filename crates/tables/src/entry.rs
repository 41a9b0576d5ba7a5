//! What names stand for. Tables, captures and scenarios share one space of names.

use std::sync::Arc;

use cluster::{Cluster, Names, Snapshot, Write};
use exact::{Code, Error, Result};
use futures::future::join_all;
use language::{Kind, Name, Table};
use serde::{Deserialize, Serialize};

use crate::annotations::{Annotations, RoleRef};
use crate::encoded::Encoded;
use crate::errors::{UNREADABLE, decode, encode, from_cluster};
use crate::records::{Id, NamedScenario, Origin, Purge, Version, View};
use crate::relation::Relation;

/// Every node keeps every manifest in memory, outside any statement's account and at several times its encoded size. So
/// one may have this much, besides an allowance for each loose file.
const MANIFEST_BYTES_MAX: usize = 4 << 20;

/// The body of a manifest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    /// It stays through writes, renames and replacements, and until the entry is dropped.
    pub id: Id,
    pub owner: RoleRef,
    pub annotations: Annotations,
    /// Its name and columns, as a `SELECT` sees them.
    pub table: Table,
    /// A table has one. A capture's are its `Source::Terms`, by number.
    pub relations: Vec<Arc<Relation>>,
    pub body: Body,
}

/// What only one kind of entry has.
#[derive(Clone, Serialize, Deserialize)]
pub enum Body {
    Table(Version),
    /// What it was made from, and its polynomials.
    Capture(Origin, Encoded),
    Scenario(NamedScenario),
    View(View),
    Schema,
    /// Its definition is kept as the query of a view is.
    Function(language::Signature, View),
}

/// The body of a manifest whose entry a migration could not convert. The manifest still lists all its files.
#[derive(Serialize, Deserialize)]
pub struct Unconverted {
    pub refusal: Error,
    /// The body as it was.
    pub original: bytes::Bytes,
}

/// What is noted in the catalog about a write while it runs.
#[derive(Serialize, Deserialize)]
pub struct Note {
    pub kind: Kind,
    pub owner: String,
    /// Tells her from a later user of that name.
    #[serde(default)]
    pub owner_id: Option<u64>,
    /// Present if the write only announces that this purge is to refresh the name. It is never committed.
    #[serde(default)]
    pub purge: Option<Purge>,
}

impl Note {
    pub fn new(kind: Kind, owner: &str) -> Note {
        Note { kind, owner: owner.to_owned(), owner_id: None, purge: None }
    }

    /// As [`begin`].
    pub async fn begin(&self, cluster: &Cluster, name: &str) -> Result<Write> {
        cluster.begin(name, encode(self)).await.map_err(from_cluster)
    }
}

impl Entry {
    pub fn new(owner: RoleRef, table: Table, relations: Vec<Arc<Relation>>, body: Body) -> Entry {
        Entry { id: Id::fresh(), owner, annotations: Annotations::default(), table, relations, body }
    }

    /// Decoded once for each manifest.
    pub fn of(snapshot: &Snapshot) -> Result<Arc<Entry>> {
        let hint =
            "whatif.unreadable lists it. Use the version of whatif that wrote it, or have an administrator drop it.";
        snapshot.parsed(|snapshot| {
            let mut entry: Entry = decode(snapshot.body()).map_err(|error| match decode(snapshot.body()) {
                Ok(Unconverted { refusal, .. }) => refusal,
                Err(_) => error.with_hint(hint),
            })?;
            if let Body::Capture(_, polynomials) = &mut entry.body {
                polynomials.share_with(snapshot.body());
            }
            Ok(entry)
        })
    }

    /// Fails if it is too large for every node to keep.
    pub(crate) fn check_size(&self, encoded_bytes: usize) -> Result<()> {
        if encoded_bytes <= MANIFEST_BYTES_MAX || self.definition_bytes() <= MANIFEST_BYTES_MAX {
            return Ok(());
        }
        let Entry { table, .. } = self;
        let limit_mib = MANIFEST_BYTES_MAX >> 20;
        let message = format!("the definition of {} \"{}\" takes more than {limit_mib} MiB", self.kind(), table.name);
        Err(Error::new(Code::LIMIT_EXCEEDED, message)
            .with_hint("Put long constants and lists into a table, and join it."))
    }

    /// Its encoded size, without what grows with the rows that are stored.
    pub(crate) fn definition_bytes(&self) -> usize {
        if self.kind() == Kind::Table {
            return encode(&(&self.table, &self.annotations, self.constraints())).len();
        }
        let files_bytes = self.relations.iter().map(|relation| encode(&relation.loose_files()).len()).sum();
        encode(self).len().saturating_sub(files_bytes)
    }

    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Table(_) => Kind::Table,
            Body::Capture(..) => Kind::Capture,
            Body::Scenario(_) => Kind::Scenario,
            Body::View(_) => Kind::View,
            Body::Schema => Kind::Schema,
            Body::Function(..) => Kind::Function,
        }
    }

    pub fn expect(&self, kind: Kind) -> Result<()> {
        if self.kind() == kind {
            return Ok(());
        }
        let message = format!("\"{}\" is a {}, not a {kind}", self.table.name, self.kind());
        Err(Error::new(Code::new(b"42809"), message))
    }

    /// Absent unless it is a table's.
    pub fn version(&self) -> Option<&Version> {
        if let Body::Table(version) = &self.body { Some(version) } else { None }
    }

    /// Absent unless it is a capture's.
    pub fn origin(&self) -> Option<&Origin> {
        if let Body::Capture(origin, _) = &self.body { Some(origin) } else { None }
    }

    /// Absent unless it is a view's or a function's.
    pub fn view(&self) -> Option<&View> {
        if let Body::View(view) | Body::Function(_, view) = &self.body { Some(view) } else { None }
    }

    /// Whether it is the same entry with the same content. Its owner and annotations do not count, nor a capture's schedule or
    /// the files that hold its terms.
    pub fn has_content_of(&self, other: &Entry) -> bool {
        let content = |entry: &Entry| match entry.origin() {
            Some(Origin { definition, over_tables, captured_at, tables, upkeep, .. }) => {
                encode(&(definition, over_tables, captured_at, tables, upkeep.is_clone()))
            }
            None => encode(&(&entry.table, &entry.body)),
        };
        self.id == other.id && content(self) == content(other)
    }

    /// Whether it is a view that has this relation among its inputs.
    pub(crate) fn reads(&self, id: Id) -> bool {
        self.view().is_some_and(|view| view.inputs.iter().any(|input| input.id == id))
    }

    /// A named scenario's statements, as written.
    pub fn scenario_text(&self) -> Option<&str> {
        if let Body::Scenario(scenario) = &self.body { Some(&scenario.text) } else { None }
    }

    /// The error for an attempt to create its name again.
    pub fn already_exists(&self) -> Error {
        Error::new(Code::DUPLICATE_RELATION, format!("{} \"{}\" already exists", self.kind(), self.table.name))
    }
}

pub fn unknown(kind: Kind, name: &Name) -> Error {
    let message = format!("{kind} \"{}\" does not exist", name.text);
    let error = match kind {
        Kind::Schema => Error::new(Code::new(b"3F000"), message),
        Kind::View => Error::new(Code::UNKNOWN_RELATION, message),
        Kind::Function => Error::new(Code::UNKNOWN_FUNCTION, message),
        _ => Error::new(Code::UNKNOWN_RELATION, message)
            .with_hint(format!("SELECT name FROM whatif.{kind}s lists those that do.")),
    };
    error.at(name.position)
}

/// An entry whose segments stay readable while this is held.
#[derive(Clone)]
pub struct Found {
    pub entry: Arc<Entry>,
    /// Absent while it is only a transaction's own.
    pub snapshot: Option<Snapshot>,
}

impl Found {
    /// The entry in a manifest.
    pub fn new(snapshot: Snapshot) -> Result<Found> {
        Ok(Found { entry: Entry::of(&snapshot)?, snapshot: Some(snapshot) })
    }

    /// What a name stands for among these.
    pub async fn among(names: &Names, name: &str) -> Result<Option<Found>> {
        crate::restored::check_no_restore(names)?;
        names.get(name).await.map_err(from_cluster)?.map(Found::new).transpose()
    }

    /// The same, but what is [`unreadable`] counts as absent.
    pub(crate) async fn readable_among(names: &Names, name: &str) -> Result<Option<Found>> {
        Found::among(names, name).await.or_else(|error| if error.code == UNREADABLE { Ok(None) } else { Err(error) })
    }

    /// Tells where its rows are stored, and keeps nothing from being collected. It outlasts a manifest that is written again
    /// with the same files, and no restore.
    pub fn fingerprint(&self) -> Option<String> {
        let manifest = self.snapshot.as_ref()?;
        Some(match (manifest.segments(), manifest.trees()) {
            ([], []) => manifest.id().file_name(),
            files => blake3::hash(&format::encode_for_hash(&files)).to_string(),
        })
    }

    /// Whether both are the same committed manifest.
    pub fn is(&self, other: &Found) -> bool {
        self.snapshot.as_ref().zip(other.snapshot.as_ref()).is_some_and(|(ours, theirs)| ours.id() == theirs.id())
    }
}

/// The names whose entries or lists are lost, or which this program does not understand, and why.
pub async fn unreadable(cluster: &Cluster) -> Result<Vec<(String, Error)>> {
    let names = &cluster.names(|_| false).await.map_err(from_cluster)?;
    let mut unreadable = vec![];
    let read = async |name| match Found::among(names, name).await?.and_then(|found| found.snapshot) {
        Some(manifest) => Box::pin(cluster.check_lists(&manifest)).await.map_err(from_cluster),
        None => Ok(()),
    };
    for (name, read) in join_all(names.starting_with("").map(async |name| (name, read(name).await))).await {
        match read {
            Err(error) if error.code == UNREADABLE => unreadable.push((name.to_owned(), error)),
            read => read?,
        }
    }
    Ok(unreadable)
}

/// Registers a write with the cluster. It fails if it is dropped.
pub async fn begin(cluster: &Cluster, kind: Kind, name: &str, owner: &str) -> Result<Write> {
    Note::new(kind, owner).begin(cluster, name).await
}
