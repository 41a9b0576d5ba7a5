//! Users' functions. Each has an entry, whose name has the types of its parameters: `sales.gross(numeric, numeric)`.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{FunctionCall, Kind, Name, Signature, function_name, identity_of_texts};

use crate::entry::{Body, Entry};
use crate::records::Binding;
use crate::reference::Mismatch;
use crate::transaction::Transaction;

impl Entry {
    /// Absent unless it is a function's.
    pub fn signature(&self) -> Option<&Signature> {
        if let Body::Function(signature, _) = &self.body { Some(signature) } else { None }
    }
}

impl Transaction {
    /// All that have this name.
    pub async fn functions_named(&self, name: &str) -> Result<Vec<Arc<Entry>>> {
        let (snapshot, prefix) = (self.snapshot().await?, format!("{name}("));
        self.read.lock().note_overloads(&prefix);
        let mut names: BTreeSet<_> =
            snapshot.starting_with(&prefix).chain(snapshot.in_doubt()).map(str::to_owned).collect();
        names.extend(self.state.lock().changes.keys().cloned());
        let mut functions = vec![];
        for identity in names.iter().filter(|identity| identity.starts_with(&prefix) && function_name(identity) == name)
        {
            let found = self.find(identity).await?.map(|found| found.entry);
            functions.extend(found.filter(|entry| entry.kind() == Kind::Function));
        }
        Ok(functions)
    }

    /// The name of the entry that a statement means, which may have left the types out.
    pub async fn function_meant(&self, name: &Name) -> Result<String> {
        match &self.functions_named(&name.text).await?[..] {
            [] => self.identity_meant(&name.text).await,
            [only] => Ok(only.table.name.clone()),
            _ => Err(Error::new(Code::new(b"42725"), format!("function name \"{}\" is not unique", name.text))
                .with_hint("List the types of its parameters.")
                .at(name.position)),
        }
    }

    /// The same for a name with types. A function that has not recorded which of its texts are `varchar`s answers to either.
    pub async fn identity_meant(&self, identity: &str) -> Result<String> {
        let of_texts = identity_of_texts(identity);
        if of_texts != identity
            && self.find_readable(identity).await?.is_none()
            && let Some(found) = self.find_readable(&of_texts).await?
            && found.entry.signature().is_some_and(|signature| !signature.tells_varchars())
        {
            return Ok(of_texts);
        }
        Ok(identity.to_owned())
    }

    /// Those that a call could mean, whatever the types of its arguments.
    pub(crate) async fn functions_for(&self, call: &FunctionCall) -> Result<Vec<Arc<Entry>>> {
        let mut functions = self.functions_named(&call.name.name).await?;
        functions.retain(|entry| entry.signature().is_some_and(|signature| signature.takes(call.arguments)));
        Ok(functions)
    }

    /// The same for a call in the text of this view, function or named scenario. It keeps to those that there were, if it has recorded any.
    pub(crate) async fn functions_as_stored(&self, call: &FunctionCall, holder: &Entry) -> Result<Vec<Arc<Entry>>> {
        let mut functions = self.functions_for(call).await?;
        if let Body::Scenario(scenario) = &holder.body {
            // It keeps none from being dropped, and so goes by their types. Another must not take the place of one that is gone.
            let mut known = vec![];
            for identity in scenario.functions.iter().filter(|it| function_name(it) == call.name.name) {
                let now = self.function_known_as(identity, &scenario.functions).await?;
                known.push(now.ok_or_else(|| Mismatch::Gone.of_function(identity, holder))?.id);
            }
            functions.retain(|function| known.is_empty() || known.contains(&function.id));
        } else if functions.iter().any(|function| holder.reads(function.id)) {
            functions.retain(|function| holder.reads(function.id) || holder.id == function.id);
        }
        Ok(functions)
    }

    /// The function that a scenario has recorded by this identity, among `all` of its own. One that had not recorded its `varchar`s
    /// gets them into its name when it is replaced.
    async fn function_known_as(&self, identity: &str, all: &[String]) -> Result<Option<Arc<Entry>>> {
        if let Some(found) = self.find(identity).await?.filter(|found| found.entry.kind() == Kind::Function) {
            return Ok(Some(found.entry));
        }
        let mut heirs = self.functions_named(function_name(identity)).await?;
        heirs.retain(|it| identity_of_texts(&it.table.name) == identity && !all.contains(&it.table.name));
        Ok(heirs.pop().filter(|_| heirs.is_empty()))
    }

    /// Those that the calls of a text could mean, which is to be stored.
    pub async fn bind_functions(&self, query: &str) -> Result<Vec<Binding>> {
        // A string is bound anew at each reading, so a call in it would go over to functions that are made later.
        // One that cannot be read is refused, in better words, when it is described.
        if let Some(call) = FunctionCall::in_strings(query).unwrap_or_default().first() {
            let refusal = Error::unsupported(format_args!("storing a call of \"{}\" inside a string", call.name.name));
            return Err(refusal.with_hint("Write the question itself: FROM (WHAT IF (…) TABLE capture)."));
        }
        let mut bindings: Vec<Binding> = vec![];
        for call in FunctionCall::all_within(query)? {
            for function in self.functions_for(&call).await? {
                if bindings.iter().all(|known| known.id != function.id) {
                    bindings.push(Binding { name: function.table.name.clone(), id: function.id, columns: vec![] });
                }
            }
        }
        Ok(bindings)
    }
}
