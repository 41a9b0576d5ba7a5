//! Whether the terms of a capture of format 1 can be trusted. The verdict is stored with it, as its [`Doubts`].
//!
//! A mistake in binding shows when the definition is bound again, and gives another plan than the stored one. That needs
//! no list of mistakes, nor of versions. Those that earlier versions made after binding are known by their marks.
//! A definition that is now refused gives no plan to compare, and is in doubt only if the refusal stands for a mistake.

use algebra::{JoinKind, Plan};
use capture::meaning::{form_of_its_rows, is_kept_form};
use capture::{Doubts, Rerun};
use exact::{Error, Expr, Function, Result, Value};
use language::{Binder, CreateCapture, Definition};
use provenance::Polynomials;

use super::flaws::{doubtfully_unique, may_be_flawed, may_skip_a_column, may_skip_an_operand};
use crate::v1::{Body, Capture, Entry, Old, Origin};

pub(super) fn review(entry: &mut Entry, _: &Old) -> Result<()> {
    if let Body::Capture(origin, encoded) = &mut entry.body {
        encoded.doubts = doubts_of(&encoded.capture()?, origin, entry.is_complete);
        if let Err(doubt) = encoded.doubts.check_all() {
            tracing::warn!(name = entry.table.name, doubt = doubt.message, "a capture is in doubt");
        }
    }
    Ok(())
}

fn doubts_of(capture: &Capture, origin: &Origin, is_complete: bool) -> Doubts {
    let mut doubts = Doubts::default();
    let definition = match bound_again(capture, origin, |binder| binder) {
        Err(refusal) if language::refuses_a_misreading(&refusal) => {
            return Doubts { rerun: Rerun::Refused(refusal), may_be_wrong: true, why_not_may_be_wrong: true, ..doubts };
        }
        // A text that is refused for another reason keeps the meaning that it had.
        bound => bound.ok(),
    };
    let (terms, declaration) = (&capture.polynomials.content, &capture.declaration);
    if capture.is_of_version_0_2() {
        doubts.may_be_wrong = may_be_flawed(terms);
        doubts.doubtfully_unique = doubtfully_unique(terms, &capture.plan, declaration);
        if let Some(Definition { why_not: Some(relaxable), .. }) = &definition {
            doubts.why_not_may_be_wrong = relaxed_terms(capture).any(|relaxed| {
                may_be_flawed(relaxed) || !doubtfully_unique(relaxed, &relaxable.plan, declaration).is_empty()
            });
        }
    }
    if !is_complete {
        doubts.may_miss_an_error = may_skip_an_operand(terms, &capture.plan, Expr::call_can_fail);
        doubts.why_not_may_be_wrong |=
            relaxed_terms(capture).any(|relaxed| may_skip_an_operand(relaxed, &capture.plan, fails_without_overflow));
    }
    if may_skip_a_column(&capture.plan, is_complete) {
        // Only what scenarios can change is multiplied out.
        doubts.may_miss_an_error |= !(declaration.classes.is_empty() && declaration.parameters.is_empty());
        doubts.why_not_may_be_wrong = true;
    }
    if let Some(Definition { query, .. }) = definition
        && !is_stored_form(capture, &query.plan, Fences::Compared)
    {
        let types = |plan: &Plan| Vec::from_iter(plan.columns().iter().map(|column| column.ty));
        let is_unfenced_form = |plan: &Plan| is_stored_form(capture, plan, Fences::Ignored);
        let is_unguarded_form = |plan: &Plan| {
            let is_form = |are_tested| is_unfenced_form(&without_guards(plan.clone(), are_tested));
            capture.is_of_version_0_2() && (is_form(true) || is_form(false))
        };
        let lacks_only_fences = is_unfenced_form(&query.plan);
        // Versions 0.2 and 0.2.1 computed a subquery in `FROM` for the rows that an outer query drops, too.
        let lacks_only_guards = lacks_only_fences
            || is_unguarded_form(&query.plan)
            || bound_again(capture, origin, |binder| binder.without_recipes())
                .is_ok_and(|Definition { query, .. }| is_unfenced_form(&query.plan) || is_unguarded_form(&query.plan));
        doubts.may_fail_needlessly = lacks_only_guards;
        doubts.why_not_may_be_wrong |= lacks_only_guards && !lacks_only_fences;
        doubts.may_be_wrong |= !lacks_only_guards;
        doubts.rerun = if types(&query.plan) == types(&capture.plan) {
            Rerun::Rebound(Box::new(query.plan))
        } else {
            Rerun::OfOtherTypes
        };
    }
    doubts
}

/// Its definition, bound over the tables as they were captured, by a binder that `adjust` has prepared.
pub(super) fn bound_again(
    capture: &Capture,
    origin: &Origin,
    adjust: for<'b> fn(Binder<'b>) -> Binder<'b>,
) -> Result<Definition> {
    let at = origin.captured_at.digits().expect("it is a timestamp") as i64;
    let mut binder = adjust(Binder::new(&capture.declaration.tables, &origin.arguments).at_time(at));
    let definition = CreateCapture::parse(&origin.over_tables).and_then(|create| binder.capture(&create));
    definition.map_err(|error| Error { position: None, ..error })
}

/// Its terms for `WHY NOT`.
fn relaxed_terms(capture: &Capture) -> impl Iterator<Item = &Polynomials> {
    let kept = capture.why_not.iter().flat_map(|why_not| why_not.baseline.iter().chain(&why_not.scenarios));
    kept.map(|kept| &kept.polynomials.content)
}

/// Whether a call can fail in another way than by a sum or a product that is too large for its type.
fn fails_without_overflow(expr: &Expr) -> bool {
    use Function::{Add, Multiply, Negate, Subtract};
    expr.call_can_fail() && !matches!(expr, Expr::Call { function: Add | Subtract | Multiply | Negate, .. })
}

/// The plan as version 0.2 bound an `IN` or `EXISTS` behind a guard: with no gates, and with join keys for all rows. The
/// guards were plain conditions of the join if they `are_tested`. The marks that differ are those that nothing reads.
fn without_guards(plan: Plan, are_tested: bool) -> Plan {
    let mut plan = plan.without_gates();
    plan.walk_mut(&mut |node| {
        let Plan::Join { kind: JoinKind::Mark(_), on, .. } = node else { return };
        let Some((guards, value)) = on.first().map(guarded) else { return };
        if guards.is_empty() || value != true.into() {
            return;
        }
        on.remove(0);
        for condition in on.iter_mut() {
            condition
                .replace(&mut |part| Some(guarded(part)).filter(|(own, _)| *own == guards).map(|(_, value)| value));
        }
        on.splice(..0, guards.into_iter().filter(|_| are_tested));
    });
    plan
}

/// The conditions and the innermost value of `CASE WHEN … THEN CASE WHEN … THEN value END END`.
fn guarded(mut value: &Expr) -> (Vec<Expr>, Expr) {
    let mut guards = Vec::new();
    while let Expr::Call { function: Function::Case, args, .. } = value
        && let [guard, inner, Expr::Literal(Value::Null, _)] = &args[..]
    {
        guards.push(guard.clone());
        value = inner;
    }
    (guards, value.clone())
}

/// Whether two plans have to agree in their fences. A fence is an `OFFSET 0` over a materialised query, and changes no row.
#[derive(Clone, Copy, PartialEq)]
enum Fences {
    Compared,
    Ignored,
}

/// Whether the capture's plan is what it would keep of a query that is `bound` so.
fn is_stored_form(capture: &Capture, bound: &Plan, fences: Fences) -> bool {
    let compared = |mut plan: Plan| {
        plan.walk_mut(&mut |node| {
            if fences == Fences::Ignored && node.is_fence() {
                *node = node.inputs_mut().remove(0).take();
            }
        });
        plan
    };
    let stored = compared(capture.plan.clone());
    let forms = || [Ok(bound.clone()), bound.clone().gated()].into_iter().flatten().map(compared);
    match capture.is_of_version_0_2() {
        // Its order of peers could leave a tie. It had no gates, and may fail for lack of them.
        true => forms().any(|form| form_of_its_rows(form) == form_of_its_rows(stored.clone())),
        false => forms().any(|form| is_kept_form(&stored, &form)),
    }
}
