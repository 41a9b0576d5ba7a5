//! Whose captures and scenarios a stored text may come to by a name.
//!
//! Anybody can make a capture or a scenario under a name that is free for a moment, and must not decide by that what another's text gives.
//! So a name that is looked up anew takes one only from a role that the text's owner trusts, or from whoever had it when the text was stored.

use std::sync::Arc;

use exact::Result;
use language::{Kind, LateNames, Mention, Qualifier};

use crate::entry::Entry;
use crate::records::Maker;
use crate::reference::Mismatch;
use crate::transaction::Transaction;
use crate::uses::Reader;

impl Reader<'_> {
    /// Fails if the `taker`, which the `holder` comes to by a name, is a stranger's capture or scenario.
    pub async fn check_maker(&self, taker: &Entry, holder: &Entry) -> Result<()> {
        let Some(rights) = self.rights.filter(|_| can_be_anyones(taker)) else { return Ok(()) };
        let (name, kind, owner) = (&taker.table.name, taker.kind(), &taker.owner);
        let mut known = holder.calls().into_iter().flat_map(|calls| calls.makers.iter().flatten());
        if known.any(|it| it.name == *name && (it.id == taker.id || it.owner == *owner))
            || rights.trusts(&holder.owner, owner).await?
        {
            return Ok(());
        }
        let hint = format!("A {kind} of {owner} has that name now. Drop it, or make the {} again.", holder.kind());
        Err(Mismatch::Gone.of_relation(name, holder).with_hint(hint))
    }
}

fn can_be_anyones(entry: &Entry) -> bool {
    matches!(entry.kind(), Kind::Capture | Kind::Scenario)
}

impl Transaction {
    /// See [`Calls::makers`](crate::Calls::makers). The `qualifier` is for the names in the statement's strings.
    pub async fn makers(&self, statement: &str, qualifier: Option<Qualifier<'_>>) -> Result<Vec<Maker>> {
        let mut entries = self.reached_late(statement, qualifier).await?;
        for mention in Mention::all_within(statement)? {
            entries.extend(self.reached_by(&mention, None).await?);
        }
        entries.retain(|entry| can_be_anyones(entry));
        entries.sort_by_key(|entry| entry.id);
        entries.dedup_by_key(|entry| entry.id);
        Ok(entries.iter().map(|it| Maker { name: it.table.name.clone(), id: it.id, owner: it.owner.clone() }).collect())
    }

    /// What a statement's [`LateNames`] stand for now.
    pub(crate) async fn reached_late(
        &self,
        statement: &str,
        qualifier: Option<Qualifier<'_>>,
    ) -> Result<Vec<Arc<Entry>>> {
        let (LateNames { scenarios, relations }, mut entries) = (LateNames::of(statement)?, vec![]);
        for name in &scenarios {
            entries.extend(self.find_readable(name).await?.map(|found| found.entry));
        }
        for mention in &relations {
            entries.extend(self.reached_by(mention, qualifier).await?);
        }
        Ok(entries)
    }

    /// What a name stands for. For `spring.takings` that is the scenario and the capture, unless the scenario is only the reader's search path.
    pub(crate) async fn reached_by(
        &self,
        mention: &Mention,
        qualifier: Option<Qualifier<'_>>,
    ) -> Result<Vec<Arc<Entry>>> {
        // A name that cannot be qualified fails where it is looked up.
        let whole = qualifier.and_then(|qualifier| qualifier(mention).ok().flatten());
        let name = whole.as_ref().unwrap_or(&mention.name);
        let (found, mut entries) = (self.find_readable(name).await?, vec![]);
        match (found, name.split_once('.')) {
            (None, Some((schema, capture))) => {
                let scenario = self.find_readable(schema).await?.filter(|it| it.entry.kind() == Kind::Scenario);
                if let Some(scenario) = scenario {
                    entries.extend(Some(scenario.entry).filter(|_| !mention.is_bare));
                    entries.extend(self.find_readable(capture).await?.map(|found| found.entry));
                }
            }
            (found, _) => entries.extend(found.map(|found| found.entry)),
        }
        Ok(entries)
    }
}
