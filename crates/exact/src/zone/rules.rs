//! Which rules a computation takes, so that another process can tell whether it has the same.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;

use serde::{Deserialize, Serialize};

use super::database::ours;
use super::{TimeZone, Zone, ZoneEdition};
use crate::{Code, Error, Expr, Result, Type};

thread_local! {
    /// Present within [`ZoneRules::consulted_by`].
    static CONSULTED: RefCell<Option<ZoneRules>> = const { RefCell::new(None) };
}

/// The fingerprints of the zones that something depends on. Mostly there are none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ZoneRules {
    zones: BTreeMap<String, u64>,
    /// That of the whole database, if rows or parameters say which zones are meant.
    all: Option<u64>,
}

impl ZoneRules {
    /// The zones that some work on this thread looks up. A constant that it computes from one shows no trace of that.
    pub fn consulted_by<T>(work: impl FnOnce() -> T) -> (T, ZoneRules) {
        /// Work further out has consulted them too.
        struct Outer(Option<ZoneRules>);
        impl Drop for Outer {
            fn drop(&mut self) {
                let own = CONSULTED.replace(self.0.take()).unwrap_or_default();
                ZoneRules::note(|rules| rules.with(&own));
            }
        }
        let _outer = Outer(CONSULTED.replace(Some(ZoneRules::default())));
        (work(), CONSULTED.with_borrow(Clone::clone).unwrap_or_default())
    }

    /// The same for work that waits, but not for the tasks that it starts.
    pub async fn consulted_during<T>(work: impl Future<Output = T>) -> (T, ZoneRules) {
        let (mut work, mut all) = (pin!(work), ZoneRules::default());
        let outcome = poll_fn(|context| {
            let (progress, own) = ZoneRules::consulted_by(|| work.as_mut().poll(context));
            all = own.with(&all);
            progress
        });
        (outcome.await, all)
    }

    /// Has further zones count as consulted, if anybody asks.
    pub fn note(add: impl FnOnce(ZoneRules) -> ZoneRules) {
        CONSULTED.set(CONSULTED.take().map(add));
    }

    /// Those of both, which are of one edition.
    pub fn with(mut self, other: &ZoneRules) -> ZoneRules {
        self.zones.extend(other.zones.clone());
        ZoneRules { all: self.all.or(other.all), ..self }
    }

    /// Whether each of these zones is known to be the same among the `others`. A fixed offset always is.
    pub fn agree_with(&self, others: &ZoneRules) -> bool {
        let is_fixed = |name: &str| ["UTC", "GMT"].contains(&name) || name.starts_with("Etc/");
        self.all.is_none_or(|all| others.all == Some(all))
            && self.zones.iter().all(|(name, print)| is_fixed(name) || others.zones.get(name) == Some(print))
    }

    /// Whether these may have a zone in common with the `others`, of an earlier edition, that has changed since.
    pub fn contradict(&self, others: &ZoneRules) -> bool {
        ((self.all.is_some() || others.all.is_some()) && !self.agree_with(others))
            || self.zones.iter().any(|(name, print)| others.zones.get(name).is_some_and(|other| other != print))
    }

    /// With those that an expression may look up.
    pub fn include(&mut self, expr: &Expr) {
        expr.walk(&mut |part| match part {
            Expr::Call { function, args, .. } if let Some(place) = function.place_of_zone() => {
                match args[place].literal_text() {
                    Some(name) => ours().zone(name).into_iter().for_each(|zone| self.add(zone)),
                    None => self.all = Some(ours().fingerprint()),
                }
            }
            Expr::Call { function, ty, .. } => {
                self.include_zone(function.with_dates().0.zone);
                if part.reads_moments() && ty.innermost() == Type::Timestamptz {
                    self.all = Some(ours().fingerprint());
                }
            }
            _ => {}
        });
    }

    /// Whether any zone may be looked up.
    pub fn are_all(&self) -> bool {
        self.all.is_some()
    }

    pub fn include_zone(&mut self, zone: TimeZone) {
        zone.rules().into_iter().for_each(|zone| self.add(zone));
    }

    /// The same zones as another edition has them, which `tzif` looks up. It is taken to differ from ours as a whole.
    pub fn in_edition(mut self, tzif: impl Fn(&str) -> Option<&'static [u8]>) -> ZoneRules {
        for (name, fingerprint) in &mut self.zones {
            *fingerprint = tzif(name).and_then(|tzif| Zone::new(name, tzif).ok()).map_or(0, |zone| zone.fingerprint());
        }
        ZoneRules { all: self.all.map(|_| 0), ..self }
    }

    /// The same zones as this process has them.
    pub fn in_our_edition(&self) -> ZoneRules {
        let mut rules = ZoneRules { all: self.all.map(|_| ours().fingerprint()), ..ZoneRules::default() };
        self.zones.keys().filter_map(|name| ours().zone(name)).for_each(|zone| rules.add(zone));
        rules
    }

    fn add(&mut self, zone: &Zone) {
        if !self.zones.contains_key(&zone.name) {
            self.zones.insert(zone.name.clone(), zone.fingerprint());
        }
    }

    /// Names a zone for which this process has other rules, if there is one.
    pub fn difference(&self) -> Option<String> {
        let differs = |(name, print): &(&String, &u64)| ours().zone(name).map(Zone::fingerprint) != Some(**print);
        match self.zones.iter().find(differs) {
            Some((name, _)) => Some(format!("the time zone {name}")),
            None => self.all.filter(|all| *all != ours().fingerprint()).map(|_| "some time zones".into()),
        }
    }

    /// Fails if the cluster has later rules than this node for one of its zones.
    pub fn check_are_latest(&self) -> Result<()> {
        let named = self.zones.keys().filter_map(|name| ours().zone(name));
        named.chain(self.all.iter().flat_map(|_| ours().zones())).try_for_each(Zone::check_is_latest)
    }

    /// Fails unless this node has the rules that another one took.
    pub fn check_are_ours(&self) -> Result<()> {
        self.difference().map_or(Ok(()), |zones| Err(nodes_disagree(&zones)))
    }
}

pub(super) fn note_consulted(zone: &Zone) {
    CONSULTED.with_borrow_mut(|rules| rules.iter_mut().for_each(|rules| rules.add(zone)));
}

pub(super) fn nodes_disagree(zones: &str) -> Error {
    let version = ZoneEdition::our_version();
    Error::new(Code::new(b"55000"), format!("the nodes have different rules for {zones}: one has those of {version}"))
        .with_hint("Restart every node with the latest rules, by --time-zones.")
}
