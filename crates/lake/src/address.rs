//! Where a file or a folder is.

use std::fmt;
use std::path::Path;

use exact::{Error, Result};
use object_store::path::Path as Key;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::object::unreadable;

/// A place on S3, or on every node's own file system. It holds no credentials: each node has its own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    /// Absent for a local file.
    pub bucket: Option<String>,
    /// Without a slash at either end.
    pub key: String,
}

impl Address {
    /// Of a URL, whose path is percent-encoded.
    pub(crate) fn of_url(url: &Url) -> Result<Address> {
        let key = Key::from_url_path(url.path()).map_err(unreadable)?;
        Ok(Address { bucket: bucket(url.scheme(), url.host_str().unwrap_or_default())?, key: key.into() })
    }

    /// Of what looks like a URL or a path, and has nothing encoded. Iceberg writes those.
    pub(crate) fn of_literal(text: &str) -> Result<Address> {
        let (scheme, rest) = if text.starts_with('/') { None } else { text.split_once(':') }.unwrap_or(("file", text));
        let (host, path) = rest.strip_prefix("//").and_then(|rest| rest.split_once('/')).unwrap_or(("", rest));
        Ok(Address { bucket: bucket(scheme, host)?, key: Key::parse(path).map_err(unreadable)?.into() })
    }

    /// The URL of a folder.
    pub(crate) fn folder_url(&self) -> Result<Url> {
        let root = self.bucket.as_ref().map_or("file:///".into(), |bucket| format!("s3://{bucket}/"));
        let mut url = Url::parse(&root).map_err(unreadable)?;
        let names = self.key.split('/').filter(|name| !name.is_empty());
        url.path_segments_mut().expect("it has a path").pop_if_empty().extend(names).push("");
        Ok(url)
    }

    /// Another place in the same bucket.
    pub(crate) fn with_key(&self, key: impl Into<String>) -> Address {
        Address { bucket: self.bucket.clone(), key: key.into() }
    }

    /// What has this name in the folder.
    pub fn child(&self, name: &str) -> Address {
        self.with_key(if self.key.is_empty() { name.to_owned() } else { format!("{}/{name}", self.key) })
    }

    /// The last part of its path.
    pub fn file_name(&self) -> &str {
        self.key.rsplit('/').next().unwrap_or_default()
    }

    /// As a store takes it.
    pub fn store_key(&self) -> Result<Key> {
        Key::parse(&self.key).map_err(unreadable)
    }

    /// Absent unless it is local.
    pub(crate) fn local_path(&self) -> Option<std::path::PathBuf> {
        self.bucket.is_none().then(|| Path::new("/").join(&self.key))
    }
}

fn bucket(scheme: &str, host: &str) -> Result<Option<String>> {
    match scheme {
        "s3" | "s3a" | "s3n" => Ok(Some(host.to_owned())),
        "file" if ["", "localhost"].contains(&host) => Ok(None),
        _ => Err(Error::unsupported(format_args!("a file at {scheme}://{host}"))
            .with_hint("Files are at s3://bucket/prefix, or at an absolute path on the server.")),
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.bucket {
            Some(bucket) => write!(f, "s3://{bucket}/{}", self.key),
            None => write!(f, "/{}", self.key),
        }
    }
}
