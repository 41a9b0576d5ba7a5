//! `ALTER CAPTURE … ACCEPT`, by which an owner has terms answer that are in doubt.

use cluster::{Decision, Names};
use exact::{Result, ZoneEdition};
use language::Name;
use statement::{Call, Scope};
use tables::{Body, Encoded, Entry, Found, Kind, decode, encode, from_cluster, to_cluster};

use super::refresh::{is_still, own_capture};
use crate::stored::Capture;

pub async fn accept(call: &Call, scope: &Scope, name: &Name) -> Result<()> {
    let (old, origin) = own_capture(call, scope, name)?;
    let (_, capture) = Capture::named(scope, name)?;
    let Err(doubt) = capture.doubts.check_all() else {
        call.notice(format!("capture \"{}\" has no doubt to accept", name.text));
        return Ok(());
    };
    let mut accepted: Capture = decode(&encode(capture))?;
    accepted.doubts.accepted_under = Some(ZoneEdition::our_version().into());
    let entry = Entry { body: Body::Capture(origin.clone(), Encoded::new(&accepted)), ..Entry::clone(&old.entry) };
    amend(call, old, entry).await?;
    call.notice(format!("{}; they now answer wherever it is not rerun", doubt.message));
    Ok(())
}

/// Commits another entry for a capture, which keeps its files and its pins.
pub(super) async fn amend(call: &Call, old: &Found, entry: Entry) -> Result<()> {
    let name = &entry.table.name;
    let decide = async |names: Names| {
        is_still(old, Found::among(&names, name).await?.as_ref())?;
        let mut decision = Decision::of(name, entry.manifest([old])?);
        call.check_rights_again().await?.add_to(&mut decision);
        call.interrupt.pass_point_of_no_return().map(|()| decision)
    };
    // Nothing is captured, so `whatif.captures` is not to list the write.
    let write = call.begin(Kind::Table, name).await?;
    write.commit(vec![], async |names| decide(names).await.map_err(to_cluster)).await.map_err(from_cluster)
}
