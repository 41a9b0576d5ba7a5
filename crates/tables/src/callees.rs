//! Which function each call of a text means.
//!
//! Only the binder can choose among overloads. So before a text is stored, its calls are given stubs of their candidates and it is bound
//! once, as a **trial**. Each call then keeps the function that was chosen, and the text depends on that one alone.
//!
//! ```text
//! fee(1)      a.fee(numeric), b.fee(integer)
//! a.b.fee("as tried"(0), "as ranked"(0, 1), "as defined"('fee(x numeric) …', NULL), "as defined"('fee(x integer) …', NULL), 1)
//! b.fee(1)    b.fee(integer)
//! ```
//!
//! A call that the trial does not reach, as one over a sweep's input, keeps all its candidates.

use std::collections::BTreeMap;
use std::sync::Arc;

use exact::{Error, Result};
use futures::future::BoxFuture;
use language::{Choices, FunctionCall, Rewritten, function_name, quote_with_schema};

use crate::entry::{Body, Entry};
use crate::functions::in_each_schema;
use crate::records::{Binding, Id};
use crate::reference::Mismatch;
use crate::schemas::schema_entry_of;
use crate::transaction::Transaction;

/// Gives the callees of a statement that is to be stored, after a trial.
pub type Settle<'a> = dyn Fn(String) -> BoxFuture<'a, Result<Callees>> + Send + Sync + 'a;

/// The calls of one text, each with the functions that it may mean.
pub struct Callees {
    text: String,
    calls: Vec<(FunctionCall, Candidates)>,
}

/// Those of one call, in the order of their schemas.
pub(crate) struct Candidates {
    pub functions: Vec<Arc<Entry>>,
    /// Whether PostgreSQL's rules choose among them. Not so in a text of format 4.
    is_ranked: bool,
}

impl Candidates {
    /// What comes before their definitions.
    pub fn ranks(&self) -> Option<String> {
        let schemas = Vec::from_iter(self.functions.iter().map(|function| schema_entry_of(&function.table.name)));
        let rank = |own| schemas.iter().take_while(|schema| **schema != own).count();
        (self.is_ranked && schemas.len() > 1)
            .then(|| language::ranks(&Vec::from_iter(schemas.iter().copied().map(rank))))
    }
}

impl Entry {
    /// See [`Calls::functions`](crate::Calls::functions).
    pub fn recorded_callees(&self) -> Option<&BTreeMap<String, Vec<Vec<String>>>> {
        let calls = if let Body::Scenario(scenario) = &self.body { &scenario.calls } else { &self.view()?.calls };
        calls.as_ref()?.functions.as_ref()
    }
}

impl Transaction {
    /// Those of a statement and of its questions. It is the text of the `holder`, or else has yet to be stored.
    pub async fn callees(&self, text: &str, holder: Option<&Entry>) -> Result<Callees> {
        // A string is bound anew at each reading, so a call in it would go over to functions that are made later.
        // One that cannot be read is refused, in better words, when it is described.
        if holder.is_none()
            && let Some(call) = FunctionCall::in_strings(text).unwrap_or_default().first()
        {
            let refusal = Error::unsupported(format_args!("storing a call of \"{}\" inside a string", call.name.name));
            return Err(refusal.with_hint("Write the question itself: FROM (WHAT IF (…) TABLE capture)."));
        }
        Ok(Callees { text: text.to_owned(), calls: self.candidates(FunctionCall::all_within(text)?, holder).await? })
    }

    /// For calls that are typed, or for all those of the `holder`.
    pub(crate) async fn candidates(
        &self,
        calls: Vec<FunctionCall>,
        holder: Option<&Entry>,
    ) -> Result<Vec<(FunctionCall, Candidates)>> {
        let (mut all, mut counts) = (vec![], BTreeMap::<String, usize>::new());
        for call in calls {
            let count = counts.entry(call.bare_name().to_owned()).or_default();
            let own = self.candidates_of(&call, std::mem::replace(count, *count + 1), holder).await;
            let own = own.map_err(|error| Error { position: Some(call.name.position()), ..error })?;
            all.push((call, own));
        }
        Ok(all)
    }

    /// So many calls of the same name come before this one.
    async fn candidates_of(&self, call: &FunctionCall, earlier: usize, holder: Option<&Entry>) -> Result<Candidates> {
        let mut functions = vec![];
        if let Some(holder) = holder {
            let Some(recorded) = holder.recorded_callees() else {
                return Ok(Candidates { functions: self.functions_as_stored(call, holder).await?, is_ranked: false });
            };
            for identity in recorded.get(call.bare_name()).and_then(|calls| calls.get(earlier)).into_iter().flatten() {
                let function = self.recorded_function(identity, holder).await?;
                functions.push(function.ok_or_else(|| Mismatch::Gone.of_function(identity, holder))?);
            }
        }
        if functions.is_empty() {
            functions = self.functions_for(call).await?;
        }
        Ok(Candidates { functions, is_ranked: true })
    }

    /// A scenario keeps no function from being dropped, and so goes by its types.
    async fn recorded_function(&self, identity: &str, holder: &Entry) -> Result<Option<Arc<Entry>>> {
        match (&holder.body, holder.view().and_then(|view| view.inputs.iter().find(|input| input.name == identity))) {
            (_, Some(input)) => Ok(self.find_by_id(input.id, identity).await?.map(|found| found.entry)),
            (Body::Scenario(scenario), _) => self.function_known_as(identity, &scenario.functions).await,
            _ => self.function_known_as(identity, &[]).await,
        }
    }
}

impl Callees {
    /// Whether no call has a choice.
    pub fn are_settled(&self) -> bool {
        self.calls.iter().all(|(_, candidates)| candidates.functions.len() <= 1)
    }

    /// The text to bind for a trial.
    pub fn with_stubs(&self) -> String {
        let (mut given, mut first) = (vec![], 0);
        for (call, candidates) in self.calls.iter().filter(|(_, it)| !it.functions.is_empty()) {
            let stub = |it: &Arc<Entry>| it.signature().expect("it is a function").stub(function_name(&it.table.name));
            let head = [language::trial(first)].into_iter().chain(candidates.ranks());
            given.push(call.given(&Vec::from_iter(head.chain(candidates.functions.iter().map(stub)))));
            first += candidates.functions.len();
        }
        Rewritten::with_calls(&self.text, vec![], vec![], given).text
    }

    /// Leaves each call what the trial has chosen for it, if anything.
    pub fn keep(&mut self, choices: &Choices) {
        let mut first = 0;
        for (call, Candidates { functions, .. }) in &mut self.calls {
            let numbered = functions.iter().zip(first..);
            let chosen = Vec::from_iter(numbered.filter(|(_, number)| choices.has(*number)).map(|it| it.0.clone()));
            first += functions.len();
            // A sweep's input may have other types at the points that are not described.
            if !(chosen.is_empty() || (call.name.is_in_question && self.text.contains('$'))) {
                *functions = chosen;
            }
        }
    }

    /// Has the calls among the text's first so many characters be looked up at each use.
    pub fn leave_open(&mut self, chars: usize) {
        let open = self.calls.iter_mut().filter(|(call, _)| call.name.position() as usize <= chars);
        open.for_each(|(_, candidates)| candidates.functions.clear());
    }

    /// The text, in which a call that had several schemas has that of its function.
    pub fn text(&self) -> String {
        let mut settled = vec![];
        for (call, candidates) in self.calls.iter().filter(|(call, _)| in_each_schema(&call.name.name).len() > 1) {
            if let [only] = &candidates.functions[..] {
                settled.push((call.name.clone(), quote_with_schema(function_name(&only.table.name))));
            }
        }
        settled.sort_by_key(|(mention, _)| mention.position());
        Rewritten::new(&self.text, settled).text
    }

    /// See [`Calls::functions`](crate::Calls::functions).
    pub fn record(&self) -> BTreeMap<String, Vec<Vec<String>>> {
        let mut record = BTreeMap::<_, Vec<_>>::new();
        for (call, candidates) in &self.calls {
            let identities = candidates.functions.iter().map(|function| function.table.name.clone());
            record.entry(call.bare_name().to_owned()).or_default().push(identities.collect());
        }
        record
    }

    /// Each function once.
    pub fn bindings(&self) -> Vec<Binding> {
        let functions = self.calls.iter().flat_map(|(_, candidates)| &candidates.functions);
        let names = BTreeMap::from_iter(functions.map(|function| (function.id, function.table.name.clone())));
        names.into_iter().map(|(id, name)| Binding { name, id, columns: vec![] }).collect()
    }

    /// The candidates of each call that may mean this function.
    pub fn that_may_mean(&self, id: Id) -> impl Iterator<Item = &[Arc<Entry>]> {
        let all = self.calls.iter().map(|(_, candidates)| &candidates.functions[..]);
        all.filter(move |functions| functions.iter().any(|function| function.id == id))
    }
}
