//! The names in a stored text that no binding follows: those of `SCENARIO` lines, and all in the strings of `what_if` and its kin.

use std::collections::BTreeSet;
use std::sync::Mutex;

use exact::Result;

use crate::{Answer, CallSite, Command, Mention, Role, Statement, WhatIf};

/// The names that are looked up anew at each use of a text, at any depth of its questions and strings.
#[derive(Default)]
pub struct LateNames {
    pub scenarios: BTreeSet<String>,
    /// The relations that are read and the captures that are asked, as written.
    pub relations: Vec<Mention>,
}

impl LateNames {
    /// Those of a query or of a `CREATE SCENARIO`.
    pub fn of(statement: &str) -> Result<LateNames> {
        let mut names = LateNames::default();
        if let Command::CreateScenario(create) = Statement::parse(statement)?.command {
            names.note_scenarios(&create.what_if);
        }
        for site in CallSite::all_within(statement)? {
            for call in Statement::parse(&format!("SELECT 1 FROM {} AS item", site.text))?.relations() {
                names.note_call(&call, site.has_strings);
            }
        }
        Ok(names)
    }

    fn note_scenarios(&mut self, what_if: &WhatIf) {
        self.scenarios.extend(what_if.steps().iter().filter(|step| step.is_use()).map(|step| step.target.text.clone()));
    }

    /// A call that cannot be read looks nothing up.
    fn note_call(&mut self, call: &str, is_in_string: bool) {
        let mentions = Mutex::new(vec![]);
        let note = |mention: &Mention| {
            mentions.lock().expect("nothing panics under it").push(mention.clone());
            Ok(None)
        };
        let (what_if, read, traced) = match Answer::named(call, &[], Some(&note)) {
            Ok(Some(Answer::WhatIf { what_if, .. })) => (what_if, BTreeSet::new(), None),
            Ok(Some(Answer::Sources { what_if, table, .. })) => (what_if, BTreeSet::new(), Some(table.text)),
            Ok(Some(Answer::Statement(it))) => {
                (it.command.what_if().cloned().flatten().unwrap_or_default(), it.relations(), None)
            }
            Ok(None) | Err(_) => return,
        };
        self.note_scenarios(&what_if);
        if is_in_string {
            // What is changed or traced is a table, whatever else has its name.
            let is_asked =
                |it: &Mention| it.role == Role::Named && !it.is_in_scenario && traced.as_ref() != Some(&it.name);
            let mentions = mentions.into_inner().expect("nothing panics under it");
            self.relations.extend(mentions.into_iter().filter(|it| it.is_read() || is_asked(it)));
            what_if.names_read(read).iter().for_each(|inner| self.note_call(inner, true));
        }
    }
}
