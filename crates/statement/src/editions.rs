//! Which rules for time zones the parts of one statement have gone by.
//!
//! Terms that were accepted under new rules keep the old ones. All else takes the new, and one statement cannot have both.

use std::collections::BTreeMap;

use exact::{Code, Error, Result, ZoneRules};
use tables::Id;

#[derive(Default)]
pub struct Editions {
    /// For each capture that it has asked whose terms go by other rules: whether it was rerun.
    pub is_rerun: BTreeMap<Id, bool>,
    new: ZoneRules,
    /// By the names of the captures whose terms have answered.
    old: BTreeMap<String, ZoneRules>,
}

impl Editions {
    pub fn take_new(&mut self, rules: &ZoneRules) -> Result<()> {
        self.new = std::mem::take(&mut self.new).with(rules);
        self.check()
    }

    pub fn take_old(&mut self, capture: &str, rules: &ZoneRules) -> Result<()> {
        self.old.insert(capture.to_owned(), rules.clone());
        self.check()
    }

    fn check(&self) -> Result<()> {
        let Some((capture, _)) = self.old.iter().find(|(_, old)| self.new.contradict(old)) else { return Ok(()) };
        let message = format!(
            "the statement takes the new rules for a time zone, and the terms of \"{capture}\" have the old ones"
        );
        Err(Error::new(Code::UNDECLARED, message)
            .with_hint("REFRESH CAPTURE makes them again, from the tables of today."))
    }
}
