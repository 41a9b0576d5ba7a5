//! Which error a scenario gets when more than one thing is wrong with it.
//!
//! PostgreSQL would stop at the first statement that fails. We bind them all, then admit them all, then validate them all
//! at once, so the error that comes up first may be a later statement's. Only after an error is it worth finding out:
//! the shortest run of leading statements that fails ends in the one at fault.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use exact::{Code, Error, Result};
use language::{Answer, WhatIf};
use statement::{Call, Place, Scope};

use super::attempts;
use super::naming::outline;
use super::question::Asker;
use crate::stored::Capture;

/// The error to report, given the one that reading these `names` under the scenario raised.
pub(crate) async fn first_fault(
    call: &Call,
    scope: &Scope,
    names: &BTreeSet<String>,
    what_if: &WhatIf,
    error: Error,
) -> Error {
    if !is_fault(error.code) {
        return error;
    }
    // An answer in `FROM` has a scenario of its own.
    let quiet = Call { notices: Arc::new(drop), ..call.clone() };
    for (_, answer) in names.iter().filter_map(|name| scope.answers.get(name)) {
        if let Answer::WhatIf { capture, what_if } | Answer::Sources { capture, what_if, .. } = answer {
            let own = BTreeSet::from([capture.text.clone()]);
            if let Err(fault) = check(&quiet, scope, &own, what_if).await
                && is_fault(fault.code)
            {
                // A position in that string means nothing in the statement around it.
                return Error { position: None, ..among_statements(&quiet, scope, &own, what_if, fault).await };
            }
        }
    }
    among_statements(&quiet, scope, names, what_if, error).await
}

async fn among_statements(
    call: &Call,
    scope: &Scope,
    names: &BTreeSet<String>,
    what_if: &WhatIf,
    mut error: Error,
) -> Error {
    // Without its captures a scenario cannot be judged.
    if !is_fault(error.code) || names.iter().any(|name| language::Relations::relation(scope, name).is_none()) {
        return error;
    }
    if let Err(unknown) = super::check_parameters(scope, names, what_if) {
        return unknown;
    }
    let mut sound = 0;
    // The query comes after the last statement, and its constants can fail as it is bound.
    let mut faulty = what_if.steps().len() + usize::from(error.code.is_about_data());
    while sound + 1 < faulty {
        let middle = sound.midpoint(faulty);
        match check(call, scope, names, &what_if.first(middle)).await {
            Ok(()) => sound = middle,
            Err(earlier) if is_fault(earlier.code) => (faulty, error) = (middle, earlier),
            Err(trouble) => return trouble,
        }
    }
    if !call.settings.refuses_undeclared() || (!error.code.is_about_data() && error.code != Code::UNSUPPORTED) {
        return error;
    }
    // Mending a value in a statement that would be refused anyway would be of no use.
    let leading = what_if.first(faulty.min(what_if.steps().len()));
    let captures = Capture::among(scope, names).into_iter().flatten();
    let mut refusals =
        captures.filter_map(|(_, found, capture)| capture.refusal(&outline(scope, found, capture, &leading)));
    refusals.find(|refusal| refusal.code == Code::UNDECLARED).unwrap_or(error)
}

/// Whether a statement's own text or effect can cause it, as opposed to the state of the service.
fn is_fault(code: Code) -> bool {
    code.is_about_data() || [Code::UNDECLARED, Code::UNSUPPORTED].contains(&code) || code.as_str().starts_with("42")
}

/// Raises the errors that the statements would have if these `names` were read under them, also by the questions among those.
pub async fn run_statements(call: &Call, scope: &Scope, mut names: BTreeSet<String>, what_if: &WhatIf) -> Result<()> {
    if what_if.is_empty() {
        return Ok(());
    }
    names.retain(|name| !scope.answers.contains_key(name));
    let mut quiet = Call { notices: Arc::new(drop), only_checks: Some(what_if.steps().len()), ..call.clone() };
    for name in Vec::from_iter(names.iter().filter(|name| Answer::is_question(name))) {
        scope.ask(&quiet, Place { name: name.clone(), earlier: what_if.clone(), step: None }).await?;
    }
    quiet.only_checks = None;
    match check(&quiet, scope, &names, what_if).await {
        Err(error) => Err(among_statements(&quiet, scope, &names, what_if, error).await),
        sound => sound,
    }
}

async fn check(call: &Call, scope: &Scope, names: &BTreeSet<String>, what_if: &WhatIf) -> Result<()> {
    let subqueries = AtomicUsize::new(0);
    let (asked, _) = Asker::new(call, scope, &subqueries).prepare(names, what_if).await?;
    attempts::check(call, &asked).await
}
