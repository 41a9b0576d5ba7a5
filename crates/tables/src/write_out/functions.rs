//! The definitions that calls are given.

use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{FunctionCall, Mention, Signature, quote_with_schema, with_literals_as_stored};

use super::{MAX_DEPTH, Writer};
use crate::callees::Candidates;
use crate::entry::{Body, Entry, Found};

impl Writer<'_> {
    /// What a call is to be given.
    pub(super) async fn definitions_for(&self, call: &FunctionCall, candidates: Candidates) -> Result<Vec<String>> {
        let (mut definitions, is_overloaded) = (Vec::from_iter(candidates.ranks()), candidates.functions.len() > 1);
        let candidate = Writer {
            mentions: vec![],
            is_asked: self.is_asked_at(&call.name),
            is_in_overload: self.is_in_overload || is_overloaded,
            ..*self
        };
        for function in candidates.functions {
            let first = self.notes.lock().uses.len();
            definitions.push(match candidate.definition_of(&function).await {
                // Only the binder can tell which one is called, and the others must not make the call fail.
                Err(error) if is_overloaded && Signature::can_withhold_for(&error) => {
                    self.notes.lock().uses.0.truncate(first);
                    let signature = function.signature().expect("it is a function");
                    signature.withheld(language::function_name(&function.table.name), &error)
                }
                definition => definition?,
            });
        }
        Ok(definitions)
    }

    async fn definition_of(&self, function: &Arc<Entry>) -> Result<String> {
        let Body::Function(signature, stored) = &function.body else { unreachable!("it is a function") };
        let name = language::function_name(&function.table.name);
        if self.functions.contains(&function.id) {
            return Ok(signature.cycle(name));
        } else if self.depth == MAX_DEPTH {
            return Err(Error::new(Code::LIMIT_EXCEEDED, format!("function {name} is inside too many others")));
        }
        self.transaction.note_read(&function.table.name);
        let within = Some(self.note(function, self.is_asked).await?);
        // PostgreSQL reads the literals of a body in a string at each call, and those of its defaults once.
        let (late, stored_part) =
            if signature.is_quoted { language::split_at_defaults(&stored.query)? } else { ("", &*stored.query) };
        let text = [late, &with_literals_as_stored(stored_part, stored.dates, self.reader.dates)?].concat();
        let functions = &[self.functions, &[function.id]].concat();
        let inner = Writer { mentions: Mention::all_within(&text)?, depth: self.depth + 1, functions, within, ..*self };
        Ok(inner.write(&text, Some(function)).await?.text.split_off("SELECT ".len()))
    }

    /// What to write for a name that a function's body looks up at each call.
    pub(super) async fn named_in_function(&self, mention: &Mention, function: &Entry) -> Result<String> {
        let Some(Found { entry, .. }) = self.transaction.relation_or_capture(&mention.name).await? else {
            return Ok(quote_with_schema(&mention.name));
        };
        self.check_makers(mention, function).await?;
        match entry.table.name != mention.name {
            true => self.note(&entry, true).await.map(|_| quote_with_schema(&mention.name)),
            false => self.item_of_from(mention, &entry).await,
        }
    }
}
