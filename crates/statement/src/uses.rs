//! Whose right each [use](tables::Uses) takes.
//!
//! A use is the asker's own, unless it stands directly in a view that lends. The view's owner may then have the right in her place.
//! A view lends nothing
//!
//! - inside a function, a scenario or a question, at any depth;
//! - if it is temporary, since it stays its session's even once that has lost the role which it was made under;
//! - if it is **varied**: if the asker can suppose a change to anything below it, also below its functions, or if it asks a question.
//!   Any input may decide which rows of another a view shows.

use std::collections::{BTreeMap, BTreeSet};

use exact::{Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Answer, Privilege, Statement, is_temporary};
use tables::{Entry, Kind, Maker, Rights, RoleRef, SearchPath, Transaction, Use, Uses};

use crate::call::Call;
use crate::user::{Authority, User};

/// Judges uses for some roles, each of which needs the rights.
#[derive(Clone, Copy)]
pub struct Judge<'a> {
    pub transaction: &'a Transaction,
    pub authority: &'a dyn Authority,
    pub askers: &'a [User],
}

/// Which uses are judged.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// For a statement that is only bound. Its errors can quote a definition's constants, and no table's rows.
    Definitions,
    /// For one that is run.
    All,
}

/// Tells the tables and captures that a statement can suppose changed.
pub type IsVaried<'a> = &'a (dyn Fn(&Entry) -> bool + Sync);

/// A use that is allowed.
pub struct Allowed<'u> {
    pub used: &'u Use,
    /// The view's owner, if the right is not the askers' own.
    pub lender: Option<User>,
}

impl Judge<'_> {
    /// Fails unless each of the uses is allowed.
    pub async fn judge<'u>(&self, uses: &'u Uses, extent: Extent, is_varied: IsVaried<'_>) -> Result<Vec<Allowed<'u>>> {
        let (mut allowed, mut varied) = (vec![], None);
        for used in uses.iter().filter(|used| extent == Extent::All || used.is_of_a_definition()) {
            let Err(denied) = self.check_own(used).await else {
                allowed.push(Allowed { used, lender: None });
                continue;
            };
            let Some(place) = used.within.filter(|_| may_be_lent(uses, used)) else { return Err(denied) };
            let view = &uses[place].entry;
            if varied.is_none() {
                varied = Some(varied_among(uses, is_varied)?);
            }
            if varied.as_ref().is_some_and(|varied| varied[place]) {
                return Err(lends_nothing(view, denied));
            }
            let owner = self.authority.now(&view.owner).await?.ok_or(denied)?;
            owner.check(Some(used.privilege()), &used.entry)?;
            allowed.push(Allowed { used, lender: Some(owner) });
        }
        Ok(allowed)
    }

    async fn check_own(&self, used: &Use) -> Result<()> {
        for asker in self.askers.iter().filter(|asker| !asker.is_administrator()) {
            if used.entry.kind() != Kind::Scenario
                && let Some(schema) = self.transaction.schema_of(&used.entry.table.name).await?
            {
                asker.check(Some(Privilege::Usage), &schema)?;
            }
            asker.check(Some(used.privilege()), &used.entry)?;
        }
        Ok(())
    }
}

impl Rights for Judge<'_> {
    fn check<'a>(&'a self, used: &'a Use) -> BoxFuture<'a, Result<()>> {
        self.check_own(used).boxed()
    }

    fn is_own(&self, role: &RoleRef) -> bool {
        self.askers.iter().all(|asker| !asker.is_administrator() && asker.has(role))
    }

    fn trusts<'a>(&'a self, owner: &'a RoleRef, maker: &'a RoleRef) -> BoxFuture<'a, Result<bool>> {
        let asking = async move {
            let dropped = || User { id: owner.id, ..User::new(&owner.name, crate::Role::Analyst) };
            self.authority.is_trusted_by(&self.authority.now(owner).await?.unwrap_or_else(dropped), maker).await
        };
        asking.boxed()
    }
}

/// Whether it is a relation that a lasting view reads, outside any function, scenario or question.
fn may_be_lent(uses: &Uses, used: &Use) -> bool {
    let mut path = std::iter::successors(Some(used), |used| Some(&uses[used.within?]));
    !used.is_asked
        && used.within.is_some_and(|place| !is_temporary(&uses[place].entry.table.name))
        && path.all(|used| used.entry.kind() != Kind::Function)
}

/// For each use, whether it is varied.
fn varied_among(uses: &Uses, is_varied: IsVaried) -> Result<Vec<bool>> {
    let (mut varied, mut views) = (vec![false; uses.len()], BTreeMap::new());
    for (place, Use { entry, within, is_asked }) in uses.iter().enumerate().rev() {
        if let Some(view) = entry.view().filter(|_| entry.kind() == Kind::View && !views.contains_key(&entry.id)) {
            let has_call =
                || Result::<_>::Ok(Statement::parse(&view.query)?.relations().iter().any(|it| Answer::is_call(it)));
            views.insert(entry.id, !view.asked.is_empty() || has_call()?);
        }
        varied[place] |= *is_asked || is_varied(entry) || views.get(&entry.id) == Some(&true);
        if let Some(holder) = within {
            varied[*holder] |= varied[place];
        }
    }
    Ok(varied)
}

fn lends_nothing(view: &Entry, denied: Error) -> Error {
    let view = &view.table.name;
    denied.with_hint(format!(
        "View {view} lends no rights here, since it asks a question or the scenario can change what it reads."
    ))
}

impl User {
    /// [`SearchPath::settle`], with the schemas that this user may use and the owners that she trusts.
    pub async fn settle(&self, path: &mut SearchPath, authority: &dyn Authority) -> Result<bool> {
        let is_trusted = |owner: RoleRef| async move { authority.is_trusted_by(self, &owner).await };
        path.settle(|schema| self.may(Privilege::Usage, schema), is_trusted).await
    }
}

impl Call {
    /// For the user.
    pub fn judge(&self) -> Judge<'_> {
        Judge { transaction: &self.transaction, authority: &*self.authority, askers: std::slice::from_ref(&self.user) }
    }

    /// See [`tables::Calls::makers`], for a statement that the user is about to store.
    pub async fn makers(&self, statement: &str) -> Result<Option<Vec<Maker>>> {
        let Some(mut path) = self.transaction.search_path(&self.settings.search_path(&self.user.name)).await? else {
            return self.transaction.makers(statement, None).await.map(Some);
        };
        loop {
            let makers = self.transaction.makers(statement, Some(&|mention| path.qualify(mention))).await?;
            if !self.user.settle(&mut path, &*self.authority).await? {
                return Ok(Some(makers));
            }
        }
    }

    /// Has the statement rest on the rights by which these uses were allowed to its user.
    pub async fn rest_on(&self, allowed: &[Allowed<'_>]) -> Result<()> {
        let mut seen = BTreeSet::new();
        for Allowed { used, lender } in allowed {
            if !seen.insert((used.entry.id, lender.as_ref().map(|lender| &lender.name))) {
                continue;
            }
            match lender {
                None => self.require_named(Some(used.privilege()), &used.entry).await?,
                Some(lender) => self.require(lender, Some(used.privilege()), &used.entry).await?,
            }
        }
        Ok(())
    }
}
