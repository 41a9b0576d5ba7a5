//! All names, as they stood at one instant.

use std::sync::Arc;
use std::time::Duration;

use super::manifests::Manifests;
use crate::catalog::lease::Consistent;
use crate::catalog::record;
use crate::catalog::view::{Binding, View};
use crate::context::UNREACHABLE_TIMEOUT;
use crate::{Error, Result, Snapshot};

/// What every name stood for at one revision of the catalog, so each commit shows in all its names or in none. Nothing
/// that they list is collected while this is held. Cheap to clone.
#[derive(Clone)]
pub struct Names {
    manifests: Arc<Manifests>,
    keys: Consistent,
    timeout: Duration,
    /// See [`Names::only`].
    narrowed_to: Option<String>,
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
        Names { manifests: self.clone(), keys, timeout: self.catalog.context.unreachable_timeout(), narrowed_to: None }
    }
}

fn on_keys(is_wanted: impl Fn(&str) -> bool) -> impl Fn(&str) -> bool {
    move |key| key.strip_prefix(record::NAMES).is_some_and(&is_wanted)
}

impl Names {
    /// What a name stood for. No I/O, unless this node has yet to read the manifest, or the name was in doubt. Then it
    /// waits for that to be settled, and fails with [`Error::Aborted`] if these names turn out to be too old.
    pub async fn get(&self, name: &str) -> Result<Option<Snapshot>> {
        if self.narrowed_to.as_ref().is_some_and(|only| only != name) {
            return Err(Error::Invalid(format!("\"{name}\" was looked up after it had been let go")));
        }
        let key = record::name_key(name);
        let binding = self.keys.bindings.get(&key).cloned();
        let getting = async {
            if self.keys.doubted.contains(&key) {
                let settled = Box::pin(self.manifests.catalog.fresh_binding(&key)).await?;
                if settled.map(|it| it.value) != binding.as_ref().map(|it| it.value.clone()) {
                    return Err(Error::Aborted(format!("\"{name}\" was being changed when nodes were lost")));
                }
            }
            self.manifests.snapshot_of(binding).await
        };
        UNREACHABLE_TIMEOUT.scope(self.timeout, getting).await
    }

    /// Lets go of all names but this one, so that what they list can be collected. To get another is then an error.
    pub fn only(&self, name: &str) -> Names {
        let kept = self.keys.bindings.get_key_value(&record::name_key(name));
        let bindings = Arc::new(kept.into_iter().map(|(key, binding)| (key.clone(), binding.clone())).collect());
        Names {
            keys: Consistent { bindings, doubted: self.keys.doubted.clone() },
            narrowed_to: Some(name.to_owned()),
            ..self.clone()
        }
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

    pub(crate) fn binding(&self, name: &str) -> Option<&Binding> {
        self.keys.bindings.get(&record::name_key(name))
    }
}
