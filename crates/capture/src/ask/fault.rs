//! Which error a scenario gets when more than one thing is wrong with it.
//!
//! PostgreSQL would stop at the first statement that fails. We bind them all, then admit them all, then try them all
//! at once, so the error that comes up first may be a later statement's. Only after an error is it worth finding out:
//! the shortest run of leading statements that fails ends in the one at fault.

use exact::{Code, Error, Result};
use language::WhatIf;
use statement::{Call, Scope};

use super::{admit, scenarios};
use crate::stored::Capture;

/// The error to report, given the one that asking under the scenario raised.
pub async fn first_fault(call: &Call, scope: &Scope, what_if: &WhatIf, mut error: Error) -> Error {
    // Without its captures a scenario cannot be judged.
    if !is_fault(error.code) || error.code == Code::UNKNOWN_RELATION {
        return error;
    }
    let (mut sound, mut faulty) = (0, what_if.texts().count());
    while sound + 1 < faulty {
        let middle = sound.midpoint(faulty);
        match try_out(call, scope, &what_if.first(middle)).await {
            Ok(()) => sound = middle,
            Err(earlier) if is_fault(earlier.code) => (faulty, error) = (middle, earlier),
            Err(trouble) => return trouble,
        }
    }
    if !error.code.is_about_data() && error.code != Code::UNSUPPORTED {
        return error;
    }
    // Mending a value in a statement that no class admits would be of no use.
    let leading = what_if.first(faulty);
    let mut refusals = Capture::all(scope)
        .into_iter()
        .flatten()
        .filter_map(|(.., capture)| capture.admission(&leading.outline(&capture.declaration)).err());
    refusals.find(|refusal| refusal.code == Code::UNDECLARED).unwrap_or(error)
}

/// Whether a statement's own text or effect can cause it, as opposed to the state of the service.
fn is_fault(code: Code) -> bool {
    code.is_about_data() || [Code::UNDECLARED, Code::UNSUPPORTED].contains(&code) || code.as_str().starts_with("42")
}

async fn try_out(call: &Call, scope: &Scope, what_if: &WhatIf) -> Result<()> {
    let scenarios = scenarios(&mut call.binder(scope), scope, Some(what_if))?;
    for ((_, found, capture), scenario) in Capture::all(scope)?.into_iter().zip(&scenarios) {
        admit(call, found, &capture.admission(scenario)?).await?;
    }
    Ok(())
}
