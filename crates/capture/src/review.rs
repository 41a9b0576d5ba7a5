//! Whether a capture's terms can be trusted, given that another version may have made them.
//!
//! A mistake in binding shows when the definition is bound again, and gives another plan than the stored one. That needs
//! no list of mistakes, nor of versions. Those that earlier versions made after binding are known by their marks.
//! A definition that is now refused gives no plan to compare, and is in doubt only if the refusal stands for a mistake.
//!
//! What is in doubt counts as not declared. So it is rerun, or refused where a rerun is not allowed or not possible.

use algebra::{Fresh, JoinKind, Plan};
use exact::{Code, Error, Expr, Function, Result, Value};
use language::{Definition, Scenario};
use tables::Entry;

use crate::stored::Capture;

/// What this version makes of a stored capture.
#[derive(Default)]
pub(crate) struct Review {
    /// The query as it is bound now, if that is not the stored plan.
    pub rebound: Option<Plan>,
    /// Whether its columns would now have other types, so that not even a rerun can give its rows.
    has_other_types: bool,
    /// Why its query is now refused, if the version that made it may have misread that.
    misreading: Option<Error>,
    /// Whether no answer from its terms can be trusted.
    is_flawed: bool,
    /// The tables whose rows its terms may delete wrongly.
    doubtfully_unique: Vec<String>,
    /// Whether its terms give the right rows, but may fail on a row that a guard or a fence should have spared. A rerun is
    /// then the better choice, where there is one.
    lacks_guards: bool,
    /// Whether its terms may leave out a row for a NULL, though a sum or a product in that row overflows. Everyday queries
    /// have that mark, so without their tables they are answered all the same.
    may_skip_an_overflow: bool,
    /// Whether its terms for `WHY NOT` are in doubt, though its own are not.
    pub doubts_why_not: bool,
}

impl Review {
    pub fn of(capture: &Capture, entry: &Entry) -> Review {
        let definition = match capture.bound_again(entry, |binder| binder) {
            Err(refusal) if language::refuses_a_misreading(&refusal) => {
                return Review {
                    misreading: Some(refusal),
                    is_flawed: true,
                    doubts_why_not: true,
                    ..Review::default()
                };
            }
            // A text that is refused for another reason keeps the meaning that it had.
            bound => bound.ok(),
        };
        let mut review = Review::default();
        if capture.is_of_version_0_2() {
            let (polynomials, declaration) = (&capture.polynomials.content, &capture.declaration);
            review.is_flawed = polynomials.may_be_flawed();
            review.doubtfully_unique = polynomials.doubtfully_unique(&capture.plan, declaration);
            if let Some((why_not, Definition { why_not: Some(relaxable), .. })) =
                capture.why_not.as_ref().zip(definition.as_ref())
            {
                review.doubts_why_not = why_not.baseline.iter().chain(&why_not.scenarios).any(|kept| {
                    let relaxed = &kept.polynomials.content;
                    relaxed.may_be_flawed() || !relaxed.doubtfully_unique(&relaxable.plan, declaration).is_empty()
                });
            }
        }
        if !entry.is_complete {
            let terms = &capture.polynomials.content;
            review.is_flawed |= terms.may_skip_an_operand(&capture.plan, fails_without_overflow);
            review.may_skip_an_overflow = terms.may_skip_an_operand(&capture.plan, Expr::call_can_fail);
            let mut relaxed = capture.why_not.iter().flat_map(|it| it.baseline.iter().chain(&it.scenarios));
            review.doubts_why_not |=
                relaxed.any(|kept| kept.polynomials.content.may_skip_an_operand(&capture.plan, fails_without_overflow));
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
            review.lacks_guards = lacks_only_fences
                || is_unguarded_form(&query.plan)
                || capture.bound_again(entry, |binder| binder.without_recipes()).is_ok_and(
                    |Definition { query, .. }| is_unfenced_form(&query.plan) || is_unguarded_form(&query.plan),
                );
            review.doubts_why_not |= review.lacks_guards && !lacks_only_fences;
            review.is_flawed |= !review.lacks_guards;
            review.has_other_types = types(&query.plan) != types(&capture.plan);
            review.rebound = (!review.has_other_types).then_some(query.plan);
        }
        review
    }

    /// Whether the terms are to be used only if a rerun is not allowed or not possible.
    pub fn prefers_a_rerun(&self) -> bool {
        self.lacks_guards || self.may_skip_an_overflow
    }

    /// Fails with `WI001` unless the terms can be trusted with this scenario.
    pub fn check(&self, scenario: &Scenario) -> Result<()> {
        if self.is_flawed || provenance::deletes_from(scenario, &self.doubtfully_unique) {
            Err(self.doubt())
        } else {
            Ok(())
        }
    }

    /// The same for all scenarios.
    pub fn check_all(&self) -> Result<()> {
        if self.is_flawed || !self.doubtfully_unique.is_empty() { Err(self.doubt()) } else { Ok(()) }
    }

    /// Fails unless there is a query to rerun, which gives rows of the capture's types.
    pub fn check_rerun(&self) -> Result<()> {
        if self.has_other_types || self.misreading.is_some() { Err(self.doubt()) } else { Ok(()) }
    }

    fn doubt(&self) -> Error {
        const DOUBT: &str = "another version made the capture's terms, and may have made them wrongly";
        let Some(Error { message, hint, .. }) = &self.misreading else {
            return Error::new(Code::UNDECLARED, DOUBT)
                .with_hint("REFRESH CAPTURE makes them again, from the tables of today.");
        };
        let advice = hint.as_deref().unwrap_or_default();
        Error::new(Code::UNDECLARED, format!("{DOUBT}: {message}"))
            .with_hint(format!("Change its query, with CREATE OR REPLACE CAPTURE. {advice}"))
    }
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

/// Whether the capture's plan is what it would keep of a query that is `bound` so, but for unused columns and their numbers.
fn is_stored_form(capture: &Capture, bound: &Plan, fences: Fences) -> bool {
    let plain = |mut plan: Plan| {
        plan.walk_mut(&mut |node| match node {
            // Any order of peers is right if it leaves no tie, but that of version 0.2 could.
            Plan::Window { window, .. } if !capture.is_of_version_0_2() => window.tie_breakers.clear(),
            Plan::Limit { input, offset: Expr::Literal(Value::Int(0), _), count: Expr::Literal(Value::Null, _) }
                if fences == Fences::Ignored =>
            {
                *node = input.take();
            }
            _ => {}
        });
        algebra::prune(plan).renumbered(&mut Fresh::default())
    };
    capture.plan == *bound || {
        let stored = plain(capture.plan.clone());
        // Where a version puts its gates changes no row. Version 0.2 had none, and may fail for lack of them.
        let ungated = |plan: &Plan| plain(plan.clone().without_gates());
        stored == plain(bound.clone())
            || bound.clone().gated().is_ok_and(|gated| stored == plain(gated))
            || (!capture.is_of_version_0_2() && ungated(&capture.plan) == ungated(bound))
    }
}
