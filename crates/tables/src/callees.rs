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
//! A call that the trial does not reach, as one over a sweep's input, keeps all its candidates. A scenario or a question keeps no column from
//! being retyped. So a call in one also records what it had to choose from, and is given those again.

use std::collections::BTreeMap;
use std::sync::Arc;

use exact::{Error, Result};
use futures::future::BoxFuture;
use language::{Choices, FunctionCall, Kind, Rewritten, function_name, identity_of_texts, quote_with_schema};

use crate::entry::{Body, Entry};
use crate::functions::in_each_schema;
use crate::records::{Binding, Calls, Id, NamedScenario};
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
    /// See [`Calls::overloads`].
    overloads: Vec<Arc<Entry>>,
    is_of_format_4: bool,
}

impl Candidates {
    /// With all that the binder is to choose from.
    pub fn offered(self) -> Candidates {
        if self.overloads.is_empty() {
            self
        } else {
            Candidates { functions: self.overloads, overloads: vec![], ..self }
        }
    }

    /// What comes before their definitions.
    pub fn ranks(&self) -> Option<String> {
        let schemas = Vec::from_iter(self.functions.iter().map(|function| schema_entry_of(&function.table.name)));
        let rank = |own| schemas.iter().take_while(|schema| **schema != own).count();
        match self.is_of_format_4 {
            true => (!schemas.is_empty()).then(|| language::ranks(&[])),
            false => (schemas.len() > 1).then(|| language::ranks(&Vec::from_iter(schemas.iter().copied().map(rank)))),
        }
    }
}

impl Entry {
    /// Those of a view, a function or a named scenario.
    pub fn calls(&self) -> Option<&Calls> {
        if let Body::Scenario(scenario) = &self.body { scenario.calls.as_ref() } else { self.view()?.calls.as_ref() }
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
        let mut candidates = Candidates { functions: vec![], overloads: vec![], is_of_format_4: false };
        if let Some(holder) = holder {
            let Some((calls, chosen)) = holder.calls().and_then(|calls| Some((calls, calls.functions.as_ref()?)))
            else {
                return Err(crate::calls::still_being_migrated(holder));
            };
            let own = |record: &BTreeMap<String, Vec<Vec<String>>>| {
                record.get(call.bare_name()).and_then(|calls| calls.get(earlier)).cloned().unwrap_or_default()
            };
            for identity in own(chosen) {
                match self.recorded_function(&identity, calls, holder).await? {
                    none if none.is_empty() => return Err(Mismatch::Gone.of_function(&identity, holder)),
                    functions => candidates.functions.extend(functions),
                }
            }
            for identity in own(&calls.overloads) {
                candidates.overloads.extend(self.recorded_function(&identity, calls, holder).await?);
            }
            candidates.is_of_format_4 = calls.is_of_format_4;
        }
        if candidates.functions.is_empty() {
            candidates.functions = self.functions_for(call).await?;
        }
        Ok(candidates)
    }

    /// What has become of a function that a text has recorded. One that the text does not keep from being dropped goes by its types.
    /// Where those did not tell `varchar` from `text`, either may be meant.
    async fn recorded_function(&self, identity: &str, calls: &Calls, holder: &Entry) -> Result<Vec<Arc<Entry>>> {
        if let Some(input) = holder.view().and_then(|view| view.inputs.iter().find(|input| input.name == identity)) {
            return Ok(Vec::from_iter(self.find_by_id(input.id, identity).await?.map(|found| found.entry)));
        }
        let Some((_, id)) = calls.untold.iter().find(|(own, _)| own == identity) else {
            let found = self.find(identity).await?.map(|found| found.entry);
            return Ok(Vec::from_iter(found.filter(|entry| entry.kind() == Kind::Function)));
        };
        let mut heirs = self.functions_named(function_name(identity)).await?;
        let has_it = heirs.iter().any(|heir| heir.id == *id);
        heirs.retain(|heir| if has_it { heir.id == *id } else { identity_of_texts(&heir.table.name) == identity });
        Ok(heirs)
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
        let (mut first, is_scenario) = (0, self.text.starts_with(&NamedScenario::statement("")));
        for (call, Candidates { functions, overloads, .. }) in &mut self.calls {
            let numbered = functions.iter().zip(first..);
            let chosen = Vec::from_iter(numbered.filter(|(_, number)| choices.has(*number)).map(|it| it.0.clone()));
            first += functions.len();
            // A sweep's input may have other types at the points that are not described.
            if !(chosen.is_empty() || (call.name.is_in_question && self.text.contains('$'))) {
                let all = std::mem::replace(functions, chosen);
                *overloads = if all.len() > 1 && (is_scenario || call.name.is_in_question) { all } else { vec![] };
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

    /// These calls of the same text, with what it has to record of its functions.
    pub fn recorded_in(&self, calls: Calls) -> Calls {
        let record = |functions: fn(&Candidates) -> &[Arc<Entry>]| {
            let mut record = BTreeMap::<_, Vec<Vec<_>>>::new();
            for (call, candidates) in &self.calls {
                let identities = functions(candidates).iter().map(|function| function.table.name.clone());
                record.entry(call.bare_name().to_owned()).or_default().push(identities.collect());
            }
            record
        };
        let mut overloads = record(|it| &it.overloads);
        overloads.retain(|_, calls| calls.iter().any(|call| !call.is_empty()));
        let all = self.calls.iter().flat_map(|(_, it)| it.functions.iter().chain(&it.overloads));
        let untold = all.filter(|it| it.has_untold_texts()).map(|it| (it.table.name.clone(), it.id));
        let untold = BTreeMap::from_iter(untold).into_iter().collect();
        Calls { functions: Some(record(|it| &it.functions)), overloads, untold, ..calls }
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
