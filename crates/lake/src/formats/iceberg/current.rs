//! Which file is a table's current metadata. Unless its catalog is asked, only what is named or proved is read unasked.
//!
//! | `LOCATION` | The file |
//! |---|---|
//! | `…/00012-<uuid>.metadata.json` | That one. |
//! | the table's folder | The highest `vN.metadata.json`, since to get that name is the commit. |
//! | `…/metadata/*.metadata.json` | A *guess*: the one with the highest number. |
//!
//! Catalogs write `N-<uuid>.metadata.json` *before* they commit it, and a commit that has failed leaves the same files as one
//! that has not. So a table's folder that has any is refused. Both that and a guess are also refused on any sign that the
//! table has gone on elsewhere: under lower numbers, or in another of its folders.

use std::collections::{BTreeMap, VecDeque};

use exact::{Error, Result};
use iceberg::spec::TableMetadata;
use language::{StoredAs, string_literal};

use super::manifests::object_at;
use super::{Fields, decoded, metadata_in};
use crate::files::{File, NO_SUCH_FILE, Stores, path_of};
use crate::formats::{Location, child};
use crate::snapshot::Object;

const SUFFIX: &str = ".metadata.json";
const GUESS: &str = "*.metadata.json";
const VERSION_HINT: &str = "version-hint.text";
/// Of a table's other folders, so many are searched for later metadata.
const FOLDERS_SEARCHED_MAX: usize = 32;

/// A file of metadata that has been read.
pub(super) struct Metadata {
    object: Object,
    pub table: TableMetadata,
    pub fields: Fields,
}

/// How a file is numbered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Scheme {
    /// `v12.metadata.json`
    ByRename,
    /// `00012-<uuid>.metadata.json`
    ByCatalog,
}

/// Also gives the file's name, if it was guessed.
pub(super) async fn find(stores: &Stores, location: &Location) -> Result<(Metadata, Option<String>)> {
    let (bucket, root) = location.root()?;
    let search = Search { stores, location, bucket };
    let (parent, name) = root.rsplit_once('/').unwrap_or(("", root));
    if name == GUESS {
        let latest = search.latest_in(parent, true).await?;
        let name = latest.object.file.name().to_owned();
        Ok((latest, Some(name)))
    } else if is_metadata(name) {
        Ok((search.read(&stores.find(bucket, root).await?).await?, None))
    } else {
        Ok((search.latest_in(&child(root, "metadata"), false).await?, None))
    }
}

/// The file at the path which a catalog has given, and the `LOCATION` that would name it.
pub(super) async fn named_by_catalog(stores: &Stores, path: &str) -> Result<(Location, Metadata)> {
    let at = |path: String| Location { stored_as: StoredAs::Iceberg, path, in_catalog: None };
    // Like a local table's metadata, a catalog may name a file in either store.
    let Object { bucket, file } = object_at(&at("/".into()), path, 0).map_err(|_| {
        let scheme = path.split(':').next().unwrap_or_default();
        Error::unsupported(format_args!("a table that its catalog keeps at {scheme}://…"))
    })?;
    let (bucket, location) = (bucket.as_deref(), at(path_of(bucket.as_deref(), &file.key)));
    let metadata = Search { stores, location: &location, bucket }.read(&stores.find(bucket, &file.key).await?).await?;
    Ok((location, metadata))
}

struct Search<'a> {
    stores: &'a Stores,
    location: &'a Location,
    bucket: Option<&'a str>,
}

impl Search<'_> {
    async fn read(&self, file: &File) -> Result<Metadata> {
        let object = Object { bucket: self.bucket.map(str::to_owned), file: file.clone() };
        let (table, fields) = decoded(self.stores, &object, metadata_in).await?;
        Ok(Metadata { object, table, fields })
    }

    async fn latest_in(&self, folder: &str, may_guess: bool) -> Result<Metadata> {
        let is_wanted = |name: &str| number_of(name).is_some() || name == VERSION_HINT;
        let mut files = self.stores.files_in(self.bucket, folder, is_wanted).await?;
        if let Some(place) = files.iter().position(|file| file.name() == VERSION_HINT) {
            let hint = files.remove(place);
            files.extend(self.hinted(folder, hint, &files).await?);
        }
        let highest = highest_of_each_scheme(&files);
        if let Some(files) = highest.get(&Scheme::ByCatalog).filter(|_| !may_guess) {
            return Err(self.unproved(folder, files[0]));
        }
        let mut candidates = vec![];
        for files in highest.values() {
            match files[..] {
                [file] => candidates.push(self.read(file).await?),
                // Two writers have raced, and only the catalog knows which has won.
                _ => return Err(self.in_doubt(files[0], files[1])),
            }
        }
        // A table that has moved to another catalog starts its numbers anew.
        candidates.sort_by_key(|candidate| candidate.table.last_updated_ms());
        let none = || Error::new(NO_SUCH_FILE, format!("{} has no metadata", self.location));
        let latest = candidates.pop().ok_or_else(none)?;
        if let Some(other) = candidates.iter().find(|other| !latest.follows(other)) {
            return Err(self.in_doubt(&latest.object.file, &other.object.file));
        }
        self.check_no_later_among(&files, &latest).await?;
        self.check_none_elsewhere(folder, &latest).await.map(|()| latest)
    }

    /// The file that the hint names, if the listing has none so high. A hint is written after its commit, and may lag or be
    /// half written, so it is only a lower bound.
    async fn hinted(&self, folder: &str, hint: File, listed: &[File]) -> Result<Option<File>> {
        let hint = Object { bucket: self.bucket.map(str::to_owned), file: hint };
        let number = decoded(self.stores, &hint, |bytes| String::from_utf8_lossy(bytes).trim().parse::<u64>()).await;
        let is_reached =
            |number: &u64| listed.iter().any(|file| number_of(file.name()).is_some_and(|it| it.1 >= *number));
        let Some(number) = number.ok().filter(|number| !is_reached(number)) else { return Ok(None) };
        match self.stores.find(self.bucket, &child(folder, &format!("v{number}.gz{SUFFIX}"))).await {
            Err(_) => self.stores.find(self.bucket, &child(folder, &format!("v{number}{SUFFIX}"))).await.map(Some),
            found => found.map(Some),
        }
    }

    /// A table that was made again in the same place, or set back to an earlier file, goes on under lower numbers.
    async fn check_no_later_among(&self, files: &[File], latest: &Metadata) -> Result<()> {
        let own = &latest.object.file;
        let strays =
            files.iter().filter(|file| file.modified_us >= own.modified_us && *file != own && !latest.logs(file));
        let Some(newest) = strays.max_by_key(|file| file.modified_us) else { return Ok(()) };
        let other = self.read(newest).await?.table;
        let is_of_another = other.uuid() != latest.table.uuid() && newest.modified_us > own.modified_us;
        match is_of_another || other.last_updated_ms() > latest.table.last_updated_ms() {
            true => Err(self.in_doubt(own, newest)),
            false => Ok(()),
        }
    }

    /// The commit that sets `write.metadata.path` may already be written there, and leave no trace in this folder.
    async fn check_none_elsewhere(&self, folder: &str, latest: &Metadata) -> Result<()> {
        let key_of = |path: &str| {
            let object = object_at(self.location, path.trim_end_matches('/'), 0).ok()?;
            Some(object.file.key).filter(|_| object.bucket.as_deref() == self.bucket)
        };
        let property = |name: &str| latest.table.properties().get(name);
        if let Some(path) = property("write.metadata.path") {
            let is_here = |key: String| latest.object.file.paths().contains(&child(&key, latest.object.file.name()));
            if !key_of(path).is_some_and(is_here) {
                return Err(self.moved_to(path.trim_end_matches('/')));
            }
        }
        let recorded = key_of(latest.table.location()).filter(|root| folder.starts_with(&child(root, "")));
        let root = recorded.as_deref().or(folder.strip_suffix("/metadata")).unwrap_or(folder);
        let data = [Some(child(root, "data")), property("write.data.path").and_then(|path| key_of(path))];
        let is_of_rows =
            |key: &String| key[root.len()..].contains('=') || data.iter().flatten().any(|data| data == key);
        let mut pending = VecDeque::from([root.to_owned()]);
        for _ in 0..FOLDERS_SEARCHED_MAX {
            let Some(other) = pending.pop_front() else { break };
            let (files, folders) =
                self.stores.entries_of(self.bucket, &other, |name| number_of(name).is_some()).await?;
            pending.extend(folders.into_iter().filter(|key| !is_of_rows(key)));
            for files in highest_of_each_scheme(&files).into_values().filter(|_| other != folder) {
                let there = self.read(files[0]).await?.table;
                if there.uuid() == latest.table.uuid() && there.last_updated_ms() > latest.table.last_updated_ms() {
                    return Err(self.moved_to(&path_of(self.bucket, &other)));
                }
            }
        }
        Ok(())
    }

    fn unproved(&self, folder: &str, highest: &File) -> Error {
        let guess = string_literal(&path_of(self.bucket, &child(folder, GUESS)));
        let reason = format!("only its catalog knows whether \"{}\" was committed", highest.name());
        self.location.refusal(reason).with_hint(format!(
            "Give its CATALOG, or the metadata file that the catalog names as the LOCATION. Or, to read the one with the highest number, \
             committed or not, give {guess}. ALTER TABLE … SET LOCATION changes that of a table."
        ))
    }

    fn in_doubt(&self, one: &File, other: &File) -> Error {
        self.location
            .refusal(format_args!("either of \"{}\" and \"{}\" may be its current metadata", one.name(), other.name()))
            .with_hint("Remove the one that its catalog does not know, or give the other as the LOCATION.")
    }

    fn moved_to(&self, folder: &str) -> Error {
        self.location.refusal(format_args!("its later metadata is written to \"{folder}\"")).with_hint(format!(
            "Give the file there that its catalog names, or {}, to ALTER TABLE … SET LOCATION.",
            string_literal(&child(folder, GUESS))
        ))
    }
}

impl Metadata {
    /// Whether it names the file among those that came before it.
    fn logs(&self, file: &File) -> bool {
        self.table.metadata_log().iter().any(|earlier| earlier.metadata_file.rsplit('/').next() == Some(file.name()))
    }

    /// Whether it may stem from the other. Its log has only the last so many files.
    fn follows(&self, other: &Metadata) -> bool {
        let first_logged_ms =
            self.table.metadata_log().first().map_or(self.table.last_updated_ms(), |it| it.timestamp_ms);
        self.table.uuid() == other.table.uuid()
            && (self.logs(&other.object.file) || other.table.last_updated_ms() < first_logged_ms)
    }
}

/// The files that have the highest number, for each scheme that has any.
fn highest_of_each_scheme(files: &[File]) -> BTreeMap<Scheme, Vec<&File>> {
    let mut numbered = BTreeMap::<_, Vec<_>>::new();
    for file in files {
        number_of(file.name()).into_iter().for_each(|number| numbered.entry(number).or_default().push(file));
    }
    let mut highest = BTreeMap::new();
    numbered.into_iter().for_each(|((scheme, _), files)| _ = highest.insert(scheme, files));
    highest
}

fn is_metadata(name: &str) -> bool {
    name.trim_end_matches(".gz").ends_with(SUFFIX)
}

/// Hadoop's catalog writes a file as `<uuid>.metadata.json` first, which has none.
fn number_of(name: &str) -> Option<(Scheme, u64)> {
    let stem = name.split('.').next().filter(|stem| is_metadata(name) && uuid::Uuid::try_parse(stem).is_err())?;
    let number = stem.trim_start_matches('v').split('-').next()?.parse().ok()?;
    Some((if stem.starts_with('v') && !stem.contains('-') { Scheme::ByRename } else { Scheme::ByCatalog }, number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metadata_that_is_not_yet_renamed_has_no_number() {
        assert_eq!(
            number_of("00012-12345678-677c-4bbd-a479-3f349cb785e7.gz.metadata.json"),
            Some((Scheme::ByCatalog, 12))
        );
        assert_eq!(number_of("v12.metadata.json"), Some((Scheme::ByRename, 12)));
        assert_eq!(number_of("12345678-677c-4bbd-a479-3f349cb785e7.metadata.json"), None);
    }
}
