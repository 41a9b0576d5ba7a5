//! How far a capture's terms can be trusted. A new capture has no doubts. A migration may find some, and so does a
//! node that has other rules for a time zone than the terms were made under.
//!
//! What is in doubt counts as not declared. So it is rerun, or refused where a rerun is not allowed or not possible.
//! Once its owner has accepted the capture, the terms answer in the place of that refusal.

use std::sync::OnceLock;

use algebra::Plan;
use exact::{Code, Error, Result, ZoneEdition, ZoneRules};
use language::{Definition, Edit, Parameter, Scenario};
use serde::{Deserialize, Serialize};

/// What may be amiss with terms that another version made.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Doubts {
    pub rerun: Rerun,
    /// Whether no answer from the terms can be trusted.
    pub may_be_wrong: bool,
    /// Whether they may leave out a row for a NULL, though another operand fails in that row.
    pub may_miss_an_error: bool,
    /// Whether they give the right rows, but may fail on a row that a guard or a fence should have spared.
    pub may_fail_needlessly: bool,
    /// The tables whose rows they may delete wrongly.
    pub doubtfully_unique: Vec<String>,
    /// Whether the terms for `WHY NOT` are in doubt.
    pub why_not_may_be_wrong: bool,
    /// The rules of time zones that they were made under.
    pub zones: ZoneRules,
    /// Set by `ALTER CAPTURE … ACCEPT`, to the edition of the time zones that held then.
    pub accepted_under: Option<String>,
    /// Where this node has other rules, it takes the place of `rerun`, and has the parameters too. The plan's constants and their
    /// defaults may come from those rules.
    #[serde(skip)]
    pub rerun_under_our_zones: OnceLock<Option<(Rerun, Option<Vec<Parameter>>)>>,
}

/// What this version makes of a capture's query.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Rerun {
    #[default]
    AsStored,
    /// It binds it to this other plan.
    Rebound(Box<Plan>),
    /// Its columns would have other types, so that no rerun can give the capture's rows.
    OfOtherTypes,
    /// It refuses it, for a form that may have been misread.
    Refused(Error),
}

impl Doubts {
    /// To be called before anything else. `bind` binds the definition anew.
    pub(crate) fn compare_zones(&self, bind: impl FnOnce() -> Result<Definition>) {
        self.rerun_under_our_zones.get_or_init(|| {
            self.zones.difference()?;
            Some(match (&self.rerun, bind()) {
                (Rerun::OfOtherTypes, _) => (Rerun::OfOtherTypes, None),
                (_, Ok(new)) => (Rerun::Rebound(Box::new(new.query.plan)), Some(new.declaration.parameters)),
                (_, Err(refusal)) => (Rerun::Refused(refusal), None),
            })
        });
    }

    /// Accepted or not.
    pub(crate) fn are_none(&self) -> bool {
        let flags = [self.may_be_wrong, self.may_miss_an_error, self.may_fail_needlessly, self.why_not_may_be_wrong];
        !flags.contains(&true) && self.doubtfully_unique.is_empty() && matches!(self.rerun(), Rerun::AsStored)
    }

    pub(crate) fn rerun(&self) -> &Rerun {
        self.rerun_under_our_zones.get().and_then(Option::as_ref).map_or(&self.rerun, |(rerun, _)| rerun)
    }

    /// Those of a rerun, if they were bound anew.
    pub(crate) fn parameters(&self) -> Option<&[Parameter]> {
        self.rerun_under_our_zones.get()?.as_ref()?.1.as_deref()
    }

    /// Whether the terms and a rerun go by different rules for a time zone.
    pub(crate) fn has_other_zones(&self) -> bool {
        matches!(self.rerun_under_our_zones.get(), Some(Some(_)))
    }

    pub(crate) fn is_accepted(&self) -> bool {
        self.accepted_under.as_ref().is_some_and(|under| !self.has_other_zones() || under == ZoneEdition::our_version())
    }

    pub(crate) fn concern_why_not(&self) -> bool {
        self.why_not_may_be_wrong || (self.has_other_zones() && !self.is_accepted())
    }

    /// Whether the terms are to be used only if a rerun is not allowed or not possible.
    pub(crate) fn prefers_a_rerun(&self, scenario: &Scenario) -> bool {
        (self.may_fail_needlessly || (self.is_accepted() && self.concern(scenario))) && self.check_rerun().is_ok()
    }

    /// Fails with `WI001` unless the terms may answer this scenario.
    pub(crate) fn check(&self, scenario: &Scenario) -> Result<()> {
        if (self.concern(scenario) || self.has_other_zones()) && !self.is_accepted() {
            Err(self.refusal())
        } else {
            Ok(())
        }
    }

    /// The same for all scenarios.
    pub fn check_all(&self) -> Result<()> {
        let concern_any = self.may_be_wrong || self.may_miss_an_error || !self.doubtfully_unique.is_empty();
        if (concern_any || self.has_other_zones()) && !self.is_accepted() { Err(self.refusal()) } else { Ok(()) }
    }

    /// Fails unless there is a query to rerun, which gives rows of the capture's types.
    pub(crate) fn check_rerun(&self) -> Result<()> {
        if matches!(self.rerun(), Rerun::AsStored | Rerun::Rebound(_)) { Ok(()) } else { Err(self.refusal()) }
    }

    fn concern(&self, scenario: &Scenario) -> bool {
        let mut deletes = scenario.changes.iter().filter(|change| matches!(change.edit, Edit::Delete { .. }));
        self.may_be_wrong || self.may_miss_an_error || deletes.any(|it| self.doubtfully_unique.contains(&it.table))
    }

    fn refusal(&self) -> Error {
        const ACCEPT: &str = "ALTER CAPTURE name ACCEPT has them answer as they are.";
        let doubt = if let Some(zones) = self.zones.difference().filter(|_| self.has_other_zones()) {
            &format!("the capture's terms were made under other rules for {zones}")
        } else if self.may_miss_an_error && !self.may_be_wrong {
            "another version made the capture's terms, and they may give a value where its query fails"
        } else {
            "another version made the capture's terms, and may have made them wrongly"
        };
        let Rerun::Refused(Error { message, hint, .. }) = self.rerun() else {
            return Error::new(Code::UNDECLARED, doubt)
                .with_hint(format!("REFRESH CAPTURE makes them again, from the tables of today. ALTER CAPTURE name ALLOW (…) does so from the \
                 captured versions. {ACCEPT}"));
        };
        let advice = hint.as_deref().unwrap_or_default();
        Error::new(Code::UNDECLARED, format!("{doubt}: {message}"))
            .with_hint(format!("Change its query, with CREATE OR REPLACE CAPTURE. {advice} {ACCEPT}"))
    }
}
