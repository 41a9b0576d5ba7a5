//! Users' functions. Each has an entry, whose name has the types of its parameters: `sales.gross(numeric, numeric)`.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result, Type};
use language::{FunctionCall, Kind, Name, Signature, function_name, identity_of_texts, in_schema};

use crate::entry::{Body, Entry};
use crate::transaction::Transaction;

impl Entry {
    /// Absent unless it is a function's.
    pub fn signature(&self) -> Option<&Signature> {
        if let Body::Function(signature, _) = &self.body { Some(signature) } else { None }
    }

    /// Whether it is a function that takes texts, and has not recorded which of them are `varchar`s.
    pub fn has_untold_texts(&self) -> bool {
        let takes_texts = |it: &Signature| it.parameters.iter().any(|parameter| parameter.ty.innermost() == Type::Text);
        self.signature().is_some_and(|signature| takes_texts(signature) && !signature.tells_varchars())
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
    pub async fn functions_for(&self, call: &FunctionCall) -> Result<Vec<Arc<Entry>>> {
        let mut functions = vec![];
        for name in in_each_schema(&call.name.name) {
            functions.extend(self.functions_named(&name).await?);
        }
        functions.retain(|entry| entry.signature().is_some_and(|signature| signature.takes(call.arguments)));
        Ok(functions)
    }
}

/// The whole names that a function's name stands for. That is several if the search path has given it several schemas, as in `a.public.fee`.
pub(crate) fn in_each_schema(name: &str) -> Vec<String> {
    match name.rsplit_once('.') {
        Some((schemas, bare)) => schemas.split('.').map(|schema| in_schema(schema, bare)).collect(),
        None => vec![name.to_owned()],
    }
}
