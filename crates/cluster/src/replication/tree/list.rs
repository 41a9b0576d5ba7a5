//! What a list holds, and the cache of those that were lately read.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::decode;
use crate::{Error, Place, Result, Segment, Shard};

/// Encoded. The cache has two generations, and a list takes a few times as much in memory.
const GENERATION_BYTES: u64 = 16 << 20;

/// Names an index, and so all the files beneath it. They can be read for as long as a snapshot that has the tree is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tree(pub(crate) Segment);

/// A file in a list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Item {
    pub segment: Segment,
    /// Only added up here.
    pub rows: u64,
    /// What the writer recorded about it.
    pub note: Bytes,
}

/// A list, with the totals of all that is beneath it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Link {
    pub list: Segment,
    pub items: u64,
    pub rows: u64,
}

/// An index has only links, in the order of their shards. A chunk has only items. A head's items come after those of its chunks.
#[derive(Default, Serialize, Deserialize)]
pub struct List {
    pub links: Vec<Link>,
    pub items: Vec<Item>,
    #[serde(skip)]
    parsed: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl List {
    pub(super) fn new(links: Vec<Link>, items: Vec<Item>) -> List {
        List { links, items, parsed: OnceLock::new() }
    }

    /// The list that has this id and these bytes.
    pub fn decode(id: Segment, content: &[u8]) -> Result<List> {
        let list: List = decode(content)?;
        list.check(id.place()).map(|()| list)
    }

    /// Fails unless it can lie in this place. Collection relies on that, so it is checked on writing and on reading.
    pub(super) fn check(&self, place: Place) -> Result<()> {
        let mut links = self.links.iter().map(|link| link.list.place());
        let fits = match place {
            Place::Shard(_) => links.chain(self.items.iter().map(|item| item.segment.place())).all(|it| it == place),
            Place::Replicated => self.items.is_empty() && links.all(|it| it != Place::Replicated),
        };
        if fits { Ok(()) } else { Err(Error::Invalid(format!("a list of {place:?} has what belongs elsewhere"))) }
    }

    pub(super) fn link(&self, list: Segment) -> Link {
        let items = self.links.iter().map(|link| link.items).sum::<u64>() + self.items.len() as u64;
        let rows = self.links.iter().map(|link| link.rows).chain(self.items.iter().map(|item| item.rows)).sum();
        Link { list, items, rows }
    }

    /// Of an index.
    pub(super) fn head_of(&self, shard: Shard) -> Option<Segment> {
        let found = self.links.binary_search_by_key(&shard, |link| link.list.place().tag());
        found.ok().map(|position| self.links[position].list)
    }

    /// What the caller makes of the items, made once. Every caller must make the same type of them.
    pub fn parsed<T: Send + Sync + 'static, E>(&self, parse: impl FnOnce(&[Item]) -> Result<T, E>) -> Result<&T, E> {
        if self.parsed.get().is_none() {
            drop(self.parsed.set(Box::new(parse(&self.items)?)));
        }
        Ok(self.parsed.get().and_then(|parsed| parsed.downcast_ref()).expect("a list is always read as one type"))
    }
}

/// A list is forgotten once a whole generation has gone by without it.
#[derive(Default)]
pub(super) struct Cache {
    young: BTreeMap<Segment, Arc<List>>,
    young_bytes: u64,
    old: BTreeMap<Segment, Arc<List>>,
}

impl Cache {
    pub fn get(&mut self, id: Segment) -> Option<Arc<List>> {
        self.young.get(&id).cloned().or_else(|| self.old.remove(&id).inspect(|list| self.insert(id, list.clone())))
    }

    pub fn insert(&mut self, id: Segment, list: Arc<List>) {
        if self.young_bytes > GENERATION_BYTES {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += id.bytes();
        self.young.insert(id, list);
    }
}
