//! Functions in SQL.
//!
//! A call is given its function's definition before it is bound, as a view's name is given its query. The definition goes in as a
//! further argument, and the [binder](crate::bind) puts its body in the call's place:
//!
//! ```text
//! gross(price)
//! gross("as defined"('gross(net numeric, rate numeric DEFAULT 0.2) RETURNS numeric', net * (1 + rate), 0.2), price)
//! ```
//!
//! So a capture's text has the definition that it was made with, and the tables of a body are found like any others. Only the binder
//! knows the arguments' types, so a typed call is given all definitions of its name that could take so many.
//! A stored text records which one the binder has chosen.

use std::collections::BTreeMap;
use std::ops::Range;

use exact::{Error, Function, Result, Type};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use sqlparser::tokenizer::Token;

use crate::bind::call::has_own_rule;
use crate::parse::tokens::{closing_parenthesis, raw_tokens};
use crate::syntax::{ANSWER_FUNCTIONS, start};
use crate::{Mention, Name, Rewritten, quote, string_literal};

/// Its arguments are the signature, the body, and the defaults.
pub(crate) const DEFINITION: &str = "as defined";
/// Stands for a definition inside itself. It has only the signature.
pub(crate) const CYCLE: &str = "as being defined";
/// Stands for an overload that cannot be given. It has the signature, and the code, message and hint of the error for calling it.
pub(crate) const WITHHELD: &str = "as withheld";
/// Comes before several definitions. It has for each the place of its schema among those that were searched.
/// Without any, it tells that the call is in a text of format 4.
pub(crate) const RANKS: &str = "as ranked";
/// Comes before them in a [trial](crate::Choices). It has the number of the first.
pub(crate) const TRIAL: &str = "as tried";
/// The functions that carry definitions.
pub(crate) const CARRIERS: [&str; 5] = [DEFINITION, CYCLE, WITHHELD, RANKS, TRIAL];

const VARCHAR: &str = "character varying";

/// `CREATE [OR REPLACE] FUNCTION`
#[derive(Clone, Debug)]
pub struct CreateFunction {
    pub name: Name,
    pub or_replace: bool,
    pub signature: Signature,
    /// `SELECT` and the definition. To bind it is to check the function.
    pub query_text: String,
}

/// What a function takes and gives, and how it was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signature {
    pub parameters: Vec<FunctionParameter>,
    pub returns: Returns,
    pub is_strict: bool,
    /// `IMMUTABLE`, `STABLE` or `VOLATILE`. A body has nothing volatile to call, so it tells only whether that would see its statement's own changes.
    pub volatility: String,
    /// As written.
    pub body: String,
    /// Whether that is a string. Then its names are looked up at each call, and nothing keeps them from being dropped.
    pub is_quoted: bool,
    /// For each column of its result, as [`FunctionParameter::is_varchar`].
    #[serde(default)]
    pub results_are_varchar: Vec<Option<bool>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FunctionParameter {
    pub name: Option<String>,
    pub ty: Type,
    /// As written.
    pub default: Option<String>,
    /// For a text or an array of texts: whether it was declared as a `varchar`. Absent for other types, and if that was not recorded.
    #[serde(default)]
    pub is_varchar: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Returns {
    Value(Type),
    SetOf(Type),
    Table(Vec<(String, Type)>),
}

impl Signature {
    /// The name of a function's entry, such as `sales.gross(numeric, numeric)`.
    pub fn identity(&self, name: &str) -> String {
        identity(name, &self.parameters)
    }

    /// Whether a call may have so many arguments.
    pub fn takes(&self, count: usize) -> bool {
        (self.parameters.len() - self.defaults()..=self.parameters.len()).contains(&count)
    }

    pub(crate) fn is_volatile(&self) -> bool {
        self.volatility == "VOLATILE"
    }

    /// How many of its last parameters have one.
    pub fn defaults(&self) -> usize {
        self.parameters.iter().filter(|parameter| parameter.default.is_some()).count()
    }

    /// As between the parentheses of `CREATE FUNCTION`.
    pub fn listed(&self, with_defaults: bool) -> String {
        let listed = |FunctionParameter { name, ty, default, is_varchar }: &FunctionParameter| {
            let default = default.as_ref().filter(|_| with_defaults).map(|default| format!("DEFAULT {default}"));
            [name.as_deref().map(quote), Some(type_name(*ty, *is_varchar).to_owned()), default]
                .into_iter()
                .flatten()
                .join(" ")
        };
        self.parameters.iter().map(listed).join(", ")
    }

    /// As after `RETURNS`.
    pub fn result(&self) -> String {
        let name = |at: usize, ty: &Type| type_name(*ty, self.result_is_varchar(at));
        match &self.returns {
            Returns::Value(ty) => name(0, ty).to_owned(),
            Returns::SetOf(ty) => format!("SETOF {}", name(0, ty)),
            Returns::Table(columns) => {
                let listed =
                    columns.iter().enumerate().map(|(at, (own, ty))| format!("{} {}", quote(own), name(at, ty)));
                format!("TABLE({})", listed.format(", "))
            }
        }
    }

    /// As [`FunctionParameter::is_varchar`], for the column of its result at this place.
    pub fn result_is_varchar(&self, at: usize) -> Option<bool> {
        *self.results_are_varchar.get(at)?
    }

    /// Whether it has texts, and has recorded which of them are `varchar`s.
    pub fn tells_varchars(&self) -> bool {
        self.parameters.iter().map(|it| &it.is_varchar).chain(&self.results_are_varchar).any(Option::is_some)
    }

    /// All that the binder needs, as a string. Without `EXACT`, a `text` in it may have been declared as a `varchar`.
    fn heading(&self, name: &str) -> String {
        let (name, strict) = (name.rsplit('.').next().unwrap_or_default(), if self.is_strict { " STRICT" } else { "" });
        let stable = if self.is_volatile() { "" } else { " STABLE" };
        let (parameters, exact) = (self.listed(true), if self.tells_varchars() { " EXACT" } else { "" });
        string_literal(&format!("{}({parameters}) RETURNS {}{strict}{stable}{exact}", quote(name), self.result()))
    }

    /// The argument that carries the definition.
    pub(crate) fn definition(&self, name: &str, body: &str) -> String {
        let defaults = self.parameters.iter().filter_map(|parameter| parameter.default.as_deref());
        format!("{}({})", quote(DEFINITION), [&*self.heading(name), body].into_iter().chain(defaults).join(", "))
    }

    /// The same inside itself.
    pub fn cycle(&self, name: &str) -> String {
        format!("{}({})", quote(CYCLE), self.heading(name))
    }

    /// One that takes and gives the same types, and reads nothing.
    pub fn stub(&self, name: &str) -> String {
        let nulls = |count: usize| vec!["NULL"; count].join(", ");
        let body = match &self.returns {
            Returns::Value(_) => nulls(1),
            Returns::SetOf(_) => format!("(SELECT {})", nulls(1)),
            Returns::Table(columns) => format!("(SELECT {})", nulls(columns.len())),
        };
        format!("{}({}, {body}{})", quote(DEFINITION), self.heading(name), ", NULL".repeat(self.defaults()))
    }

    /// A query that needs all that a function with this signature gives, for so many arguments that are no constants.
    pub fn call_of(&self, name: &str, count: usize) -> String {
        let row = self.parameters.iter().map(|parameter| format!(", NULL::{}", parameter.ty.name())).join("");
        let arguments = (0..count).map(|at| format!("given.column{}", at + 2)).join(", ");
        let name = crate::quote_with_schema(name);
        format!("SELECT result.* FROM (VALUES (1{row}), (2{row})) AS given, {name}({arguments}) AS result")
    }

    /// The same without its body. A call that means it gets the error.
    pub fn withheld(&self, name: &str, error: &Error) -> String {
        let parts = [error.code.as_str(), &error.message, error.hint.as_deref().unwrap_or_default()];
        format!("{}({}, {})", quote(WITHHELD), self.heading(name), parts.map(string_literal).join(", "))
    }

    /// Whether the error is one of rights or of names, which would come again.
    pub fn can_withhold_for(error: &Error) -> bool {
        ["0A", "3F", "42", "55"].iter().any(|class| error.code.as_str().starts_with(class))
    }
}

fn type_name(ty: Type, is_varchar: Option<bool>) -> &'static str {
    match (ty, is_varchar) {
        (Type::Array(_), Some(true)) => "character varying[]",
        (_, Some(true)) => VARCHAR,
        _ => ty.name(),
    }
}

pub(crate) fn identity(name: &str, parameters: &[FunctionParameter]) -> String {
    format!("{name}({})", parameters.iter().map(|it| type_name(it.ty, it.is_varchar)).format(", "))
}

/// The same [identity](Signature::identity) with `text` for each `varchar`, as it is if the function has not recorded those.
pub fn identity_of_texts(identity: &str) -> String {
    let (name, types) = identity.split_at(function_name(identity).len());
    format!("{name}{}", types.replace(VARCHAR, Type::Text.name()))
}

/// The name in a function's [identity](Signature::identity).
pub fn function_name(identity: &str) -> &str {
    identity.rsplit_once('(').map_or(identity, |(name, _)| name)
}

/// Whether some function could have this [identity](Signature::identity).
pub fn is_identity(name: &str) -> bool {
    let Some((_, types)) = name.strip_suffix(')').and_then(|name| name.rsplit_once('(')) else { return false };
    let is_a_type = |name: &str| crate::parse::type_named(name).is_some_and(|ty| ty.name() == name);
    types.is_empty() || types.replace(VARCHAR, Type::Text.name()).split(", ").all(is_a_type)
}

/// Whether a bare call of the function that has this whole name would go to one of PostgreSQL's.
pub fn is_hidden_by_built_in(name: &str) -> bool {
    let bare = name.rsplit('.').next().unwrap_or_default();
    is_built_in(bare) && !ANSWER_FUNCTIONS.contains(&bare)
}

/// Whether a call of this name is never one of a user's function.
pub fn is_built_in(name: &str) -> bool {
    has_own_rule(name)
        || ["random", "as stored"].contains(&name)
        || CARRIERS.contains(&name)
        || ANSWER_FUNCTIONS.contains(&name)
        || ["pg_catalog.", "whatif."].iter().any(|schema| name.starts_with(schema))
        || Function::named(name).is_ok()
}

/// A call of what may be a user's function, and has not been given a definition.
#[derive(Clone, Debug)]
pub struct FunctionCall {
    pub name: Mention,
    pub arguments: usize,
    /// The position after its opening parenthesis.
    pub(crate) inside: u32,
}

impl FunctionCall {
    /// Those of one statement, in the order written. Its questions have their own.
    pub fn all_in(statement: &str) -> Result<Vec<FunctionCall>> {
        crate::parse::function_calls(statement)
    }

    /// The same, and then those of its questions in parentheses.
    pub fn all_within(statement: &str) -> Result<Vec<FunctionCall>> {
        Ok([FunctionCall::all_in(statement)?, FunctionCall::in_questions(statement)?].concat())
    }

    /// Those in the strings of `what_if` and its kin. Their positions are in no text that was sent.
    pub fn in_strings(statement: &str) -> Result<Vec<FunctionCall>> {
        crate::parse::quoted_statements(statement)?.iter().map(|it| FunctionCall::all_within(it)).flatten_ok().collect()
    }

    pub(crate) fn in_questions(text: &str) -> Result<Vec<FunctionCall>> {
        let mut all = vec![];
        for (skipped, question) in crate::parse::questions(text)? {
            all.extend(FunctionCall::all_within(&question)?.into_iter().map(|call| FunctionCall {
                name: call.name.in_question_after(skipped),
                inside: call.inside + skipped,
                ..call
            }));
        }
        Ok(all)
    }

    /// Its name without any schema.
    pub fn bare_name(&self) -> &str {
        self.name.bare_name()
    }

    /// Where these definitions go, and what is written there.
    pub fn given(&self, definitions: &[String]) -> (u32, String) {
        (self.inside, definitions.join(", ") + if self.arguments > 0 { ", " } else { "" })
    }
}

/// What has the binder choose among the definitions after it as PostgreSQL does. Each has the place of its schema in the search path.
pub fn ranks(ranks: &[usize]) -> String {
    format!("{}({})", quote(RANKS), ranks.iter().format(", "))
}

/// What has the binder [tell](crate::Choices) which of the definitions after it it has chosen. They are numbered from `first` on.
pub fn trial(first: usize) -> String {
    format!("{}({first})", quote(TRIAL))
}

/// A function's [query](CreateFunction::query_text) up to the end of its body, and the rest, which has its defaults.
pub fn split_at_defaults(query: &str) -> Result<(&str, &str)> {
    let mut depth = 0;
    let mut commas = raw_tokens(query)?.into_iter().filter(|it| {
        depth += i32::from(matches!(it.token, Token::LParen | Token::LBracket));
        depth -= i32::from(matches!(it.token, Token::RParen | Token::RBracket));
        depth == 1 && it.token == Token::Comma
    });
    let after_body = commas.nth(1).and_then(|comma| query.char_indices().nth(start(comma.span) as usize - 1));
    Ok(query.split_at(after_body.map_or(query.len(), |(at, _)| at)))
}

/// A text as it was before its calls were given definitions.
pub fn without_definitions(text: String) -> String {
    let spans = spans_of_definitions(&text);
    if spans.is_empty() {
        return text;
    }
    let is_kept = |(_, at): &(char, u32)| !spans.iter().any(|span| span.contains(at));
    text.chars().zip(1..).filter(is_kept).map(|it| it.0).collect()
}

/// A text in which the definitions that start at these positions give way to others.
pub(crate) fn with_definitions_replaced(text: &str, others: &BTreeMap<u32, String>) -> Result<String> {
    let (tokens, mut replacements) = (raw_tokens(text)?, vec![]);
    for (at, first) in tokens.iter().enumerate() {
        if let Some(other) = others.get(&start(first.span))
            && let Some(length) = closing_parenthesis(&tokens[at + 1..])
        {
            replacements.push((start(first.span)..tokens[at + 1 + length].span.end.column as u32, other.clone()));
        }
    }
    Ok(Rewritten::of_spans(text, replacements).text)
}

/// Each with the comma after it.
fn spans_of_definitions(text: &str) -> Vec<Range<u32>> {
    if !CARRIERS.iter().any(|carrier| text.contains(carrier)) {
        return vec![];
    }
    let mut tokens = raw_tokens(text).unwrap_or_default();
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let (mut spans, mut at) = (vec![], 0);
    while at + 1 < tokens.len() {
        if matches!(&tokens[at].token, Token::Word(word) if CARRIERS.contains(&&*word.value))
            && tokens[at + 1].token == Token::LParen
            && let Some(length) = closing_parenthesis(&tokens[at + 1..])
        {
            let mut next = at + length + 2;
            next += usize::from(tokens.get(next).is_some_and(|it| it.token == Token::Comma));
            spans.extend(tokens.get(next).map(|next| start(tokens[at].span)..start(next.span)));
            at = next;
        } else {
            at += 1;
        }
    }
    spans
}

/// A body in which `$1` is a name, so that no statement takes it for its own placeholder.
pub(crate) fn with_named_placeholders(body: &str) -> Result<String> {
    let named = raw_tokens(body)?.into_iter().filter_map(|it| match it.token {
        Token::Placeholder(name) if name[1..].parse::<usize>().is_ok() => {
            Some((start(it.span)..it.span.end.column as u32, quote(&name)))
        }
        _ => None,
    });
    Ok(Rewritten::of_spans(body, named.collect()).text)
}
