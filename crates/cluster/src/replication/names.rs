//! All names, as they stood at one instant.

use std::sync::{Arc, OnceLock};

use super::manifests::Manifests;
use crate::catalog::cache::Consistent;
use crate::catalog::record;
use crate::catalog::view::{Binding, View};
use crate::context::UNREACHABLE_TIMEOUT;
use crate::timeout::Timeout;
use crate::{Error, Result, Snapshot};

/// What every name stood for at one revision of the catalog, so each commit shows in all its names or in none. Nothing
/// that they list is collected while this is held. Cheap to clone.
#[derive(Clone)]
pub struct Names {
    manifests: Arc<Manifests>,
    keys: Consistent,
    pub(crate) timeout: Timeout,
    /// See [`Names::only`].
    narrowed_to: Option<Vec<String>>,
}

impl Manifests {
    /// See [`crate::Cluster::names`].
    pub async fn names(self: &Arc<Self>, is_wanted: impl Fn(&str) -> bool) -> Result<Names> {
        Ok(self.with_keys(self.catalog.consistent(on_keys(is_wanted)).await?))
    }

    /// The same from the catalog itself, with the view that they are from.
    pub async fn fresh_names(self: &Arc<Self>, is_wanted: impl Fn(&str) -> bool) -> Result<(View, Names)> {
        let (view, keys) = self.catalog.fresh(on_keys(is_wanted)).await?;
        Ok((view, self.with_keys(keys)))
    }

    fn with_keys(self: &Arc<Self>, keys: Consistent) -> Names {
        Names {
            manifests: self.clone(),
            keys,
            timeout: Timeout::new(self.catalog.context.unreachable_timeout()),
            narrowed_to: None,
        }
    }
}

fn last_restore_key() -> String {
    [record::VALUES, Names::LAST_RESTORE].concat()
}

fn on_keys(is_wanted: impl Fn(&str) -> bool) -> impl Fn(&str) -> bool {
    move |key| key.strip_prefix(record::NAMES).is_some_and(&is_wanted)
}

impl Names {
    /// The key of a value that each restore changes.
    pub const LAST_RESTORE: &str = "last_restore";

    /// Whether these have come of the `earlier` ones by commits that each built on the one before. A recovery or a restore takes
    /// names back, after which the same ids and version numbers stand for other rows.
    pub fn descend_from(&self, earlier: &Names) -> bool {
        let last_restore = |names: &Names| names.keys.bindings.get(&last_restore_key()).map(|it| it.value.clone());
        self.keys.epoch == earlier.keys.epoch && last_restore(self) == last_restore(earlier)
    }

    /// Whether this node knows of a recovery since, which may have given them up. No I/O.
    pub fn precede_a_recovery(&self) -> bool {
        self.keys.epoch != self.manifests.catalog.viewed_epoch()
    }

    /// What a name stood for. No I/O, unless this node has yet to read the manifest, or the name was in doubt. Then it
    /// waits for that to be settled. A change that turns out to be made counts as made before this instant: others may
    /// have seen it by then, and no later change can have depended on what it replaces.
    pub async fn get(&self, name: &str) -> Result<Option<Snapshot>> {
        if self.narrowed_to.as_ref().is_some_and(|only| only.iter().all(|kept| kept != name)) {
            return Err(Error::Invalid(format!("\"{name}\" was looked up after it had been let go")));
        }
        let key = record::name_key(name);
        let getting = async {
            let mut binding = self.keys.bindings.get(&key).cloned();
            let value = |binding: &Option<Binding>| binding.as_ref().map(|it| it.value.clone());
            if let Some((proposed, Some(is_made))) = self.proposal_for(&key)
                && value(proposed) != value(&binding)
            {
                if is_made.get().is_none() {
                    let settled = Box::pin(self.manifests.catalog.fresh_binding(&key)).await?;
                    is_made.get_or_init(|| value(&settled) != value(&binding));
                }
                if is_made.get() == Some(&true) {
                    binding = proposed.clone();
                }
            }
            self.manifests.snapshot_of(binding).await
        };
        UNREACHABLE_TIMEOUT.scope(self.timeout.get(), getting).await
    }

    /// What a waiting proposal would make of a key, and its doubt.
    fn proposal_for(&self, key: &str) -> Option<(&Option<Binding>, Option<&OnceLock<bool>>)> {
        self.keys.proposed.iter().find_map(|proposed| Some((proposed.bindings.get(key)?, proposed.doubt.as_deref())))
    }

    /// The names for which [`Names::get`] may have to wait. It may find one that stood for nothing as far as is known.
    pub fn in_doubt(&self) -> impl Iterator<Item = &str> {
        let doubted = self.keys.proposed.iter().filter(|proposed| proposed.doubt.is_some());
        doubted.flat_map(|proposed| proposed.bindings.keys()).filter_map(|key| key.strip_prefix(record::NAMES))
    }

    /// The same names for a listing, which waits for none that is in doubt: those are as the catalog has them.
    pub fn without_doubts(&self) -> Names {
        let mut names = self.clone();
        names.keys.proposed.iter_mut().for_each(|proposed| proposed.doubt = None);
        names
    }

    /// Whether a name that was not wanted may lack a change that another node has shown, but nobody has acknowledged.
    pub fn may_lag(&self) -> bool {
        !self.keys.lagging.is_empty()
    }

    /// The names that may, each with whether it is to stand for anything then.
    pub fn lagging(&self) -> impl Iterator<Item = (&str, bool)> {
        self.keys.lagging.iter().map(|(key, has_value)| (&key[record::NAMES.len()..], *has_value))
    }

    /// Whether a write to the name was under way, which may yet take effect whatever its client was told.
    pub fn is_pending(&self, name: &str) -> bool {
        let key = record::name_key(name);
        self.keys.being_written.contains(&key) || self.proposal_for(&key).is_some()
    }

    /// What the names that stood for nothing will stand for, once the changes that were waiting are made.
    pub async fn pending_creations(&self) -> Result<Vec<(&str, Snapshot)>> {
        let mut snapshots = Vec::new();
        for (key, binding) in self.keys.proposed.iter().flat_map(|proposed| &proposed.bindings) {
            if let Some(name) = key.strip_prefix(record::NAMES).filter(|name| !self.contains(name)) {
                let loading = self.manifests.snapshot_of(binding.clone());
                snapshots.extend(
                    UNREACHABLE_TIMEOUT.scope(self.timeout.get(), loading).await?.map(|snapshot| (name, snapshot)),
                );
            }
        }
        Ok(snapshots)
    }

    /// Lets go of all names but these, so that what they list can be collected. To get another is then an error.
    pub fn only(&self, names: &[&str]) -> Names {
        let wanted = Vec::from_iter(names.iter().map(|name| record::name_key(name)).chain([last_restore_key()]));
        let kept = wanted.iter().filter_map(|key| self.keys.bindings.get_key_value(key));
        let bindings = Arc::new(kept.map(|(key, binding)| (key.clone(), binding.clone())).collect());
        let mut keys = Consistent { bindings, ..self.keys.clone() };
        keys.proposed.retain(|proposed| wanted.iter().any(|key| proposed.bindings.contains_key(key)));
        Names { keys, narrowed_to: Some(names.iter().map(|name| (*name).to_owned()).collect()), ..self.clone() }
    }

    /// Whether the name stood for anything.
    pub fn contains(&self, name: &str) -> bool {
        self.binding(name).is_some()
    }

    /// Whether a name stands for the same manifest in both, or for none. No I/O.
    pub fn agrees_on(&self, name: &str, other: &Names) -> bool {
        self.binding(name).map(|binding| &binding.value) == other.binding(name).map(|binding| &binding.value)
    }

    /// Whether both have the same names, whatever those stand for.
    pub fn has_names_of(&self, other: &Names) -> bool {
        Arc::ptr_eq(&self.keys.bindings, &other.keys.bindings) || self.starting_with("").eq(other.starting_with(""))
    }

    /// The names that start with a prefix, in order.
    pub fn starting_with(&self, prefix: &str) -> impl Iterator<Item = &str> + use<'_> {
        let first = record::name_key(prefix);
        let keys = self.keys.bindings.range(first.clone()..).map(|(key, _)| key);
        keys.take_while(move |key| key.starts_with(&first)).map(|key| &key[record::NAMES.len()..])
    }

    /// The small values of the same instant, by their keys.
    pub fn values(&self) -> impl Iterator<Item = (&str, &bytes::Bytes)> {
        self.keys.bindings.iter().filter_map(|(key, binding)| Some((key.strip_prefix(record::VALUES)?, &binding.value)))
    }

    /// With a change that was in doubt, if [`Names::get`] has found it made.
    pub(crate) fn binding(&self, name: &str) -> Option<&Binding> {
        let key = record::name_key(name);
        match self.proposal_for(&key) {
            Some((proposed, Some(is_made))) if is_made.get() == Some(&true) => proposed.as_ref(),
            _ => self.keys.bindings.get(&key),
        }
    }
}
