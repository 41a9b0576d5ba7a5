//! From all the entries of format 1 to all those of today. No I/O.
//!
//! A migration that is resumed computes this again, and commits what is still missing. So the same entries must give the
//! same result: a step draws no random number, and reads no clock.

mod by_position;
pub(crate) mod comparisons;
mod flaws;
mod review;
mod spelling;
mod time_zones;
mod views;

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::WriteId;
use exact::{Error, Result};
use futures::FutureExt;
use tables::{UNREADABLE, Unconverted, encode};

use crate::convert;
use crate::identities::{Identities, Others};
use crate::v1::{self, Body, Entry, Old, View};

/// Mends or marks one entry. It sees all entries as the step before it left them.
type Step = fn(&mut Entry, &Old) -> Result<()>;

const STEPS: &[Step] = &[spelling::respell, views::complete, review::review, time_zones::note_rules];

/// The new body of each name's manifest. An entry that cannot be converted is kept as it was, with the reason.
///
/// Unless these `are_all` the entries, they were lost when the others were migrated.
pub(crate) fn convert_all(
    bodies: &BTreeMap<String, Bytes>,
    writes: &BTreeMap<String, WriteId>,
    are_all: bool,
    others: &Others,
) -> BTreeMap<String, Bytes> {
    let (mut old, mut failures) = (Old::new(), BTreeMap::new());
    for (name, body) in bodies {
        match v1::decode(body) {
            Ok(Entry { body: Body::Scenario(text) | Body::View(View { query: text, .. }), .. }) if !are_all => {
                let cause = format!("it turned up too late to tell what its names meant; make it again as {text}");
                failures.insert(name.clone(), Error::new(UNREADABLE, cause));
            }
            Ok(entry) => _ = old.insert(name.clone(), Entry { stored_by: writes.get(name).copied(), ..entry }),
            Err(error) => _ = failures.insert(name.clone(), error),
        }
    }
    for step in STEPS {
        let before = old.clone();
        for (name, entry) in &mut old {
            if let Err(error) = contained(|| step(entry, &before)) {
                failures.entry(name.clone()).or_insert(error);
            }
        }
    }
    let identities = Identities::of(&old, others);
    let new_body = |(name, body): (&String, &Bytes)| {
        let entry = failures.remove(name).map_or_else(|| contained(|| convert::entry(&old[name], &identities)), Err);
        (name.clone(), entry.map_or_else(|cause| unconverted(name, body, &cause), |entry| encode(&entry)))
    };
    bodies.iter().map(new_body).collect()
}

/// A panic over one entry would otherwise keep the cluster from ever starting.
pub(crate) fn contained<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    scheduler::contain_panics(async { work() }).now_or_never().flatten().unwrap_or_else(|| Err(Error::crashed()))
}

fn unconverted(name: &str, body: &Bytes, cause: &Error) -> Bytes {
    tracing::error!(name, cause = cause.message, "an entry cannot be migrated, and is kept as it was");
    let refusal = Error::new(UNREADABLE, format!("\"{name}\" could not be migrated: {}", cause.message))
        .with_hint("whatif.unreadable lists it. Its files are kept until an administrator drops it.");
    encode(&Unconverted { refusal, original: body.clone() })
}

#[cfg(test)]
mod tests {
    use language::Table;
    use serde::Serialize;
    use tables::decode;

    use super::*;

    #[derive(Serialize)]
    enum OldBody {
        Schema,
        Scenario(&'static str),
        Unheard,
    }

    fn bodies() -> BTreeMap<String, Bytes> {
        #[derive(Serialize)]
        struct OldEntry {
            owner: &'static str,
            table: Table,
            relations: [(); 0],
            body: OldBody,
        }
        let entry = |(name, body): (&str, _)| {
            let table = Table { name: name.into(), columns: vec![] };
            (name.to_owned(), v1::encode(&OldEntry { owner: "ada", table, relations: [], body }))
        };
        [("odd", OldBody::Unheard), ("sales", OldBody::Schema), ("spring", OldBody::Scenario("SET $a = 1"))]
            .map(entry)
            .into()
    }

    #[test]
    fn what_cannot_be_converted_is_kept_and_stops_nothing() {
        let new = convert_all(&bodies(), &BTreeMap::new(), true, &Others::default());
        let kept: Unconverted = decode(&new["odd"]).unwrap();
        assert_eq!(kept.original, bodies()["odd"]);
        assert!(kept.refusal.message.contains("Unheard"));
        assert_eq!(decode::<tables::Entry>(&new["spring"]).unwrap().owner.name, "ada");
        assert_eq!(
            new,
            convert_all(&bodies(), &BTreeMap::new(), true, &Others::default()),
            "a resumed migration would go on with other entries"
        );
    }

    #[test]
    fn what_only_administrators_could_change_stays_theirs() {
        let schema: tables::Entry =
            decode(&convert_all(&bodies(), &BTreeMap::new(), true, &Others::default())["sales"]).unwrap();
        assert_eq!(schema.owner.name, tables::ADMINISTRATOR);
    }

    #[test]
    fn a_text_is_not_bound_without_the_other_entries() {
        let new = convert_all(&bodies(), &BTreeMap::new(), false, &Others::default());
        assert!(decode::<Unconverted>(&new["spring"]).unwrap().refusal.message.ends_with("SET $a = 1"));
        assert!(decode::<tables::Entry>(&new["sales"]).is_ok());
    }
}
