//! `ALTER CAPTURE … ACCEPT`, by which an owner has terms answer that are in doubt.

use exact::{Result, ZoneEdition};
use language::Name;
use statement::{Call, Scope};
use tables::{Body, Encoded, Entry, decode, encode};

use super::refresh::own_capture;
use crate::commit::amend;
use crate::stored::Capture;

pub async fn accept(call: &Call, scope: &Scope, name: &Name) -> Result<()> {
    let (old, _) = own_capture(call, scope, name)?;
    let (_, capture) = Capture::named(scope, name)?;
    let Err(doubt) = capture.doubts.check_all() else {
        call.notice(format!("capture \"{}\" has no doubt to accept", name.text));
        return Ok(());
    };
    let accept = |entry: &mut Entry| {
        let Body::Capture(origin, encoded) = &mut entry.body else { unreachable!("it is a capture") };
        origin.doubt = None;
        let mut accepted: Capture = decode(&encode(encoded.get::<Capture>()?))?;
        accepted.doubts.accepted_under = Some(ZoneEdition::our_version().into());
        *encoded = Encoded::new(&accepted);
        Ok(())
    };
    amend(call, &old.entry, accept).await?;
    call.notice(format!("{}; they now answer wherever it is not rerun", doubt.message));
    Ok(())
}
