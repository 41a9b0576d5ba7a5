//! Users' functions. Each has an entry, whose name has the types of its parameters: `sales.gross(numeric, numeric)`.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{FunctionCall, Kind, Name, Signature, function_name, identity_of_texts, in_schema};

use crate::entry::{Body, Entry};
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
        let (mut all, names) = (Vec::<String>::new(), in_each_schema(&name.text));
        let types = |identity: &str| identity[function_name(identity).len()..].to_owned();
        for name in &names {
            let mut own = Vec::from_iter(self.functions_named(name).await?.iter().map(|it| it.table.name.clone()));
            let identity = self.identity_meant(name).await?;
            own.extend(
                self.find_readable(&identity).await?.filter(|it| it.entry.signature().is_some()).map(|_| identity),
            );
            // One of an earlier schema hides those with its types.
            own.retain(|own| all.iter().all(|earlier| types(earlier) != types(own)));
            all.extend(own);
        }
        match &all[..] {
            [] => Ok(names[0].clone()),
            [only] => Ok(only.clone()),
            _ => Err(Error::new(Code::new(b"42725"), format!("function name \"{}\" is not unique", names[0]))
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

    /// Those that a call could mean, whatever the types of its arguments, in the order of their schemas.
    pub(crate) async fn functions_for(&self, call: &FunctionCall) -> Result<Vec<Arc<Entry>>> {
        let mut functions = vec![];
        for name in in_each_schema(&call.name.name) {
            functions.extend(self.functions_named(&name).await?);
        }
        functions.retain(|entry| entry.signature().is_some_and(|signature| signature.takes(call.arguments)));
        Ok(functions)
    }

    /// The same for a call in a text of format 4, which keeps to all those that there were for any of its calls.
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
    pub(crate) async fn function_known_as(&self, identity: &str, all: &[String]) -> Result<Option<Arc<Entry>>> {
        if let Some(found) = self.find(identity).await?.filter(|found| found.entry.kind() == Kind::Function) {
            return Ok(Some(found.entry));
        }
        let mut heirs = self.functions_named(function_name(identity)).await?;
        heirs.retain(|it| identity_of_texts(&it.table.name) == identity && !all.contains(&it.table.name));
        Ok(heirs.pop().filter(|_| heirs.is_empty()))
    }
}

/// The whole names that a function's name stands for. That is several if the search path has given it several schemas, as in `a.public.fee`.
pub(crate) fn in_each_schema(name: &str) -> Vec<String> {
    match name.rsplit_once('.') {
        Some((schemas, bare)) => schemas.split('.').map(|schema| in_schema(schema, bare)).collect(),
        None => vec![name.to_owned()],
    }
}
