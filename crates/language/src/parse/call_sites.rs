//! Where a statement has questions in parentheses, and calls of `what_if` and its kin.

use std::convert::Infallible;
use std::ops::{ControlFlow, Range};

use exact::{Error, Result};
use sqlparser::ast::{TableFactor, Visitor};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::quoted::{self, Text};
use super::tokens::{Positions, closing_parenthesis, tokenize};
use super::with_reader;
use crate::syntax::{ANSWER_FUNCTIONS, answer_name, start};
use crate::{CallSite, Name, string_literal};

/// Each by the name that spells it out.
#[derive(Default)]
pub(super) struct Calls(Vec<Name>);

impl Visitor for Calls {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, source: &TableFactor) -> ControlFlow<Infallible> {
        self.0.extend(answer_name(source).and_then(Result::ok));
        ControlFlow::Continue(())
    }
}

/// The outermost ones, in order.
fn names(statement: &str) -> Result<Vec<Name>> {
    let mut calls = with_reader(statement, |reader| {
        reader.calls = Some(Calls::default());
        reader.command()?;
        Ok(reader.calls.take().unwrap_or_default().0)
    })?;
    calls.sort_by_key(|name| name.position);
    calls.dedup_by_key(|name| name.position);
    Ok(calls)
}

/// For each call that has strings, at any depth, a statement with the expressions that are in those.
pub(crate) fn quoted_statements(statement: &str) -> Result<Vec<String>> {
    let mut all = vec![];
    for (name, site) in names(statement)?.into_iter().zip(call_sites(statement)?) {
        let arguments = quoted::arguments(&name.text)?;
        let text = |at: usize, otherwise: &'static str| match arguments.get(at) {
            Some(Text::Literal(text)) => text.as_str(),
            _ => otherwise,
        };
        // The lines' ends close comments.
        let under = |statements: &str, condition: &str| format!("WHAT IF ({statements}\n) SELECT ({condition}\n)");
        let asked = match name.text.split('(').next() {
            Some("answer") => text(0, "SELECT 1").to_owned(),
            Some("what_if") => under(text(1, ""), "true"),
            Some("sources") => under(text(3, ""), text(2, "true")),
            _ => under(text(2, ""), text(1, "true")),
        };
        all.extend(quoted_statements(&asked)?);
        all.extend(site.has_strings.then_some(asked));
    }
    Ok(all)
}

/// The outermost ones.
pub(crate) fn call_sites(statement: &str) -> Result<Vec<CallSite>> {
    let calls = names(statement)?;
    let (tokens, positions) = (tokenize(statement)?, Positions::of(statement));
    let site = |Name { text, position }| {
        let first = tokens.iter().position(|token| start(token.span) == position)?;
        let call = &tokens[first + tokens[first..].iter().position(|it| it.token == Token::LParen)?..];
        let span = position..call[closing_parenthesis(call)?].span.end.column as u32;
        let function = text.split_once('(')?.0;
        let written = positions.slice(span.start, span.end).to_owned();
        let sample = match (function, quoted::arguments(&text).ok()?.first()) {
            ("what_if", Some(Text::Literal(capture))) => format!("what_if({})", string_literal(capture)),
            _ => written.clone(),
        };
        Some(CallSite { sample, text: written, has_strings: call[0].span != tokens[first].span, span })
    };
    calls.into_iter().map(|call| site(call).ok_or_else(|| Error::internal("a call has no end"))).collect()
}

/// Whether it is the name of `what_if` or one of its kin. A user's function may have that too.
pub(super) fn may_be_answer_function(token: &Token) -> bool {
    matches!(token, Token::Word(word) if ANSWER_FUNCTIONS.iter().any(|name| word.value.eq_ignore_ascii_case(name)))
}

/// The strings of a text that are SQL themselves, by the spans of the calls that they are given to.
pub(crate) struct SqlStrings(Vec<Range<u32>>);

impl SqlStrings {
    /// The text is a statement, or is such a string itself. It has these tokens.
    pub fn of(text: &str, tokens: &[TokenWithSpan]) -> SqlStrings {
        const BEFORE_STATEMENTS: &str = "WHAT IF (";
        if !tokens.iter().any(|it| may_be_answer_function(&it.token)) {
            return SqlStrings(vec![]);
        }
        // What is neither a scenario nor a statement is a name or a condition, and has no `FROM`. The line's end closes a comment.
        let (skipped, sites) = match CallSite::all_within(&format!("{BEFORE_STATEMENTS}{text}\n) VALUES (1)")) {
            Ok(sites) => (BEFORE_STATEMENTS.len() as u32, sites),
            Err(_) => (0, CallSite::all_within(text).unwrap_or_default()),
        };
        let spans = sites.into_iter().filter(|site| site.has_strings).map(|site| site.span);
        SqlStrings(spans.map(|span| span.start - skipped..span.end - skipped).collect())
    }

    /// Whether the string at this position is one.
    pub fn has(&self, position: u32) -> bool {
        self.0[..self.0.partition_point(|call| call.start < position)].last().is_some_and(|call| position < call.end)
    }
}
