//! The columns of the questions and the calls of `what_if()` and its kin in a stored text.
//!
//! They have no entry, so no binding has their columns. Each is described when the text is stored, and is [written out](AsStored) with those.

use exact::{Code, Error, Result, Type};
use futures::future::BoxFuture;
use language::{AsStored, CallSite, Field};

use crate::entry::{Body, Entry};
use crate::records::Calls;

/// Gives the columns of an item of `FROM`, unless it is faulty.
pub type Describe<'a> = dyn Fn(String) -> BoxFuture<'a, Result<Option<Vec<Field>>>> + Send + Sync + 'a;

impl Calls {
    /// Those of a statement, as they are now.
    pub async fn of(statement: &str, describe: &Describe<'_>) -> Result<Calls> {
        let mut columns = vec![];
        for site in CallSite::all_within(statement)? {
            let fields = describe(site.sample).await?;
            columns.push(fields.map(|fields| fields.into_iter().map(|field| (field.name, field.ty)).collect()));
        }
        Ok(Calls { columns })
    }

    /// What a [`Describe`] gives for an error.
    pub fn undescribed(error: Error) -> Result<Option<Vec<Field>>> {
        if [Code::UNREACHABLE, Code::OVERLOADED, Code::IO].contains(&error.code) { Err(error) } else { Ok(None) }
    }
}

impl Entry {
    /// The calls in the `statement` of a view or a named scenario, with the columns that they had.
    pub(crate) fn calls_as_stored(&self, statement: &str) -> Result<Vec<(CallSite, AsStored)>> {
        let calls = match &self.body {
            Body::View(view) => view.calls.as_ref(),
            Body::Scenario(scenario) => scenario.calls.as_ref(),
            _ => None,
        };
        let Some(calls) = calls.filter(|calls| !calls.columns.is_empty()) else { return Ok(vec![]) };
        let as_stored = |columns: &Vec<(String, Type)>| AsStored {
            holder: (self.kind(), self.table.name.clone()),
            relation: None,
            columns: columns.iter().map(|(name, ty)| (name.clone(), Some(*ty))).collect(),
        };
        let sites = CallSite::all_within(statement)?.into_iter().zip(&calls.columns);
        Ok(sites.filter_map(|(site, columns)| Some((site, as_stored(columns.as_ref()?)))).collect())
    }
}
