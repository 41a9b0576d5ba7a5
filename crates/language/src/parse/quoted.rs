//! The parts of statements that come as strings, in the arguments of `what_if` and its kin.

use std::sync::Arc;

use exact::{Error, Result};
use sqlparser::tokenizer::Token;

use super::{Reader, mentions_of, with_reader};
use crate::syntax::{Origin, Step};
use crate::{Command, Condition, Name, Qualifier, Rewritten, Statement, WhatIf};

/// An argument of such a function.
pub(crate) enum Text {
    Literal(String),
    /// With its `$`.
    Placeholder(String),
}

/// The arguments of a call, from its standard spelling.
pub(crate) fn arguments(call: &str) -> Result<Vec<Text>> {
    let text = |token: sqlparser::tokenizer::TokenWithSpan| match token.token {
        Token::SingleQuotedString(text) => Some(Text::Literal(text)),
        Token::Placeholder(name) => Some(Text::Placeholder(name)),
        _ => None,
    };
    Ok(super::tokenize(call)?.into_iter().filter_map(text).collect())
}

pub(crate) fn relation(text: &str, qualifier: Option<Qualifier>) -> Result<Name> {
    whole(text, qualifier, |reader| reader.relation())
}

pub(crate) fn condition(text: &str, qualifier: Option<Qualifier>) -> Result<Condition> {
    whole(text, qualifier, |reader| reader.expr()).map(|condition| Condition(Arc::new(condition)))
}

/// Statements parted by semicolons.
pub(crate) fn what_if(text: &str, qualifier: Option<Qualifier>) -> Result<WhatIf> {
    // The line's end closes a comment.
    let steps = whole(&format!("({text}\n)"), qualifier, |reader| reader.lines(Reader::step))?;
    Ok(WhatIf(steps.into_iter().map(|step| Arc::new(Step { origin: Origin::Quoted, ..step })).collect()))
}

/// A statement that only asks, and gives rows.
pub(crate) fn question(text: &str, qualifier: Option<Qualifier>) -> Result<Statement> {
    if let Some(qualifier) = qualifier {
        return question(&Rewritten::qualified(text, crate::Mention::with_calls_in(text)?, qualifier)?.text, None);
    }
    let command = whole(text, None, |reader| reader.command())?;
    if !matches!(command, Command::Select { .. } | Command::Explore { .. } | Command::WhyNot { .. }) {
        return Err(Error::unsupported("this statement in FROM")
            .with_hint("It takes SELECT, WHY NOT, COMPARE, SWEEP and SEEK."));
    }
    Ok(Statement {
        text: text.to_owned(),
        comments: Default::default(),
        position: 1,
        placeholders: 0,
        may_have_long_names: false,
        calls_functions: false,
        command,
    })
}

/// Reads all of the text as one part.
fn whole<T>(text: &str, qualifier: Option<Qualifier>, part: impl Fn(&mut Reader) -> Result<T>) -> Result<T> {
    if let Some(qualifier) = qualifier {
        return whole(&Rewritten::qualified(text, mentions_of(text, true, &part)?, qualifier)?.text, None, part);
    }
    with_reader(text, |reader| {
        let read = part(reader)?;
        if *reader.peek() != Token::EOF {
            return Err(reader.unexpected("the end of the string"));
        } else if reader.placeholders_since(0)? > 0 {
            return Err(Error::unsupported("a bound parameter in a statement that stands in FROM")
                .with_hint("Bind the statements as one string: what_if('capture', $1)."));
        }
        Ok(read)
    })
}
