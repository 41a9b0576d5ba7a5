//! Which files a path means, and what their folders' names say of their rows.

mod table_folders;

use std::borrow::Cow;

use exact::{Code, Error, Result, Type, Value};
use futures::TryStreamExt;
use glob::{MatchOptions, Pattern};
use object_store::ObjectStoreExt;
use percent_encoding::percent_decode_str;

use crate::address::Address;
use crate::lakes::Lakes;
use crate::object::{NO_SUCH_FILE, Object, unreadable};

const FILES_MAX: usize = 200_000;
/// What Hive, Spark and Arrow call the folder of the rows whose value is NULL.
const NULL_FOLDER: &str = "__HIVE_DEFAULT_PARTITION__";

/// The files at a path.
pub struct Listing {
    /// By name. There is at least one.
    pub files: Vec<Object>,
    /// False if the path is that of a file.
    pub is_folder: bool,
}

impl Lakes {
    /// One file, or all that are under a folder or match a pattern. Those that programs
    /// leave beside their data, such as `_SUCCESS`, do not count.
    pub async fn list(&self, path: &str) -> Result<Listing> {
        let (folder, glob) = self.locate_pattern(path)?;
        let (store, key) = (self.store(&folder)?, folder.store_key()?);
        if !folder.key.is_empty() && glob.is_none() {
            match store.head(&key).await {
                Ok(found) => return Ok(Listing { files: vec![Object::listed(&folder, &found)], is_folder: false }),
                Err(object_store::Error::NotFound { .. }) => {}
                Err(cause) => return Err(unreadable(cause)),
            }
        }
        table_folders::refuse_within(&*store, &key).await?;
        let mut files = vec![];
        let mut under = store.list(Some(&key));
        while let Some(found) = under.try_next().await.map_err(unreadable)? {
            table_folders::refuse_metadata(&found.location)?;
            let names: Vec<_> = found.location.prefix_match(&key).into_iter().flatten().collect();
            let is_hidden = names.iter().any(|name| is_hidden(name.as_ref()));
            if found.size > 0 && !is_hidden && glob.as_ref().is_none_or(|glob| glob.covers(&names)) {
                files.push(Object::listed(&folder, &found));
            }
            if files.len() > FILES_MAX {
                let message = format!("\"{path}\" holds more than {FILES_MAX} files");
                return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Take its folders one by one."));
            }
        }
        if files.is_empty() {
            return Err(Error::new(NO_SUCH_FILE, format!("there are no files at \"{path}\"")));
        }
        files.sort_by(|a, b| a.address.cmp(&b.address));
        Ok(Listing { files, is_folder: true })
    }

    /// The folder before the first `*`, and the rest. A path without one is left as it is.
    pub(crate) fn locate_pattern(&self, path: &str) -> Result<(Address, Option<Glob>)> {
        let Some(star) = path.find('*') else { return Ok((self.locate(path)?, None)) };
        let (folder, rest) = path.split_at(path[..star].rfind('/').map_or(0, |slash| slash + 1));
        let invalid = |cause| Error::new(Code::BAD_ARGUMENT, format!("\"{rest}\" is no valid pattern: {cause}"));
        let glob = Glob(Pattern::new(rest.trim_end_matches('/')).map_err(invalid)?);
        Ok((self.locate(folder)?, Some(glob)))
    }
}

/// `_day=3` is a partition like any other.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// Which of the files under a folder a path with a `*` means.
pub(crate) struct Glob(Pattern);

impl Glob {
    /// Whether it matches a file with these names below the folder, or a folder that holds the file.
    fn covers(&self, names: &[impl AsRef<str>]) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let names: Vec<_> = names.iter().map(AsRef::as_ref).collect();
        (1..=names.len()).any(|depth| self.0.matches_with(&names[..depth].join("/"), options))
    }
}

/// The names and values in folders such as `month=3` above a file, from the outermost. No value stands for NULL.
pub fn folder_values(path: &str) -> Vec<(Cow<'_, str>, Option<Cow<'_, str>>)> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy();
    let folders = path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    let mut values: Vec<_> =
        folders.map(|(name, text)| (decoded(name), (text != NULL_FOLDER).then(|| decoded(text)))).collect();
    values.reverse();
    values
}

/// The type for the values in folders' names. `month=03` is a number.
pub fn type_of_folders(texts: &[&str]) -> Type {
    let is_date = |text: &&str| text.len() == "2026-01-01".len() && Value::parse(text, Type::Date).is_ok();
    match texts {
        [] => Type::Text,
        _ if texts.iter().all(|text| text.parse::<i64>().is_ok()) => Type::Int8,
        _ if texts.iter().all(is_date) => Type::Date,
        _ => Type::Text,
    }
}
