//! From text to statements. `sqlparser` reads queries, expressions and types; we drive it through the rest.

mod alter;
mod call_sites;
mod capture;
mod constraint;
mod copy;
mod cursor;
mod definition;
mod dialect;
mod exclusion;
mod explore;
mod function;
mod identifiers;
mod lacking;
mod long_names;
mod merge;
mod parenthesis;
mod printable;
pub(crate) mod quoted;
mod regroup;
mod rights;
mod session;
mod table;
mod tail;
pub(crate) mod tokens;
mod user;
mod what_if;
mod written;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use exact::{Code, Dates, Error, Result};
use sqlparser::ast::{self, Visit, VisitMut, Visitor};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

pub(crate) use self::call_sites::{SqlStrings, call_sites, quoted_statements};
pub(crate) use self::capture::parameter_admitting;
use self::dialect::Ours;
pub(crate) use self::exclusion::{base_and_exclusion, with_exclusion_written, without_base};
pub(crate) use self::function::{calls_in, function_calls, heading};
pub use self::identifiers::{HasColumn, columns_written, identifiers};
pub use self::long_names::{long_names, notice_of_truncation, truncated, with_names_truncated};
pub(crate) use self::printable::query_to_print;
pub(crate) use self::table::select_from;
use self::tokens::{Positions, is_word, tokenize};
pub(crate) use self::written::{as_written, join_to, using};
use crate::limits::{MAX_PARSER_DEPTH, MAX_PLACEHOLDERS, too_complex};
use crate::syntax::{Form, Step, mentions_in, start};
use crate::{Command, Condition, Mention, Name, Role, Select, Statement, WhatIf};

/// The statements of `text`, but for empty ones. Positions in errors, now and when binding, count from its start.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    with_reader(text, |reader| std::iter::from_fn(|| reader.statement().transpose()).collect())
}

impl Statement {
    /// The same with the columns' defaults, which are computed as they are read, under these settings. Its positions count from its own start.
    pub fn with_defaults_under(&self, dates: Dates) -> Result<Statement> {
        let command = with_reader(&self.text, |reader| {
            reader.dates = dates;
            reader.command()
        });
        Ok(Statement { command: command?, ..self.clone() })
    }
}

/// A capture's query, from its own text.
pub(crate) fn query(text: &str) -> Result<ast::Query> {
    with_reader(text, |reader| reader.tree().map(|tree| *tree))
}

/// A constraint's condition, from its own text.
pub(crate) fn expression(text: &str) -> Result<ast::Expr> {
    with_reader(text, |reader| reader.expr())
}

/// A named scenario's statements, from its own text.
pub(crate) fn steps(text: &str) -> Result<Vec<Step>> {
    with_reader(text, |reader| reader.lines(Reader::step))
}

/// What follows a statement's `WHAT IF (…)`, and how many characters come before that.
pub(crate) fn after_what_if(statement: &str) -> Result<(String, u32)> {
    let skipped = with_reader(statement, |reader| reader.what_if().map(|_| reader.position() - 1))?;
    Ok((statement.chars().skip(skipped as usize).collect(), skipped))
}

/// The condition in a line of `ALLOW`, as written.
pub(crate) fn scope_text(line: &str) -> Option<String> {
    let tokens = tokenize(line).ok()?;
    let condition = tokens.iter().skip_while(|token| !is_word(&token.token, "where")).nth(1)?;
    Some(line.chars().skip(start(condition.span) as usize - 1).collect())
}

/// Whether a line of `ALLOW` has a `BY` that names this column.
pub(crate) fn by_names(line: &str, column: &str) -> bool {
    let tokens = tokenize(line).unwrap_or_default();
    let head = tokens.iter().map(|it| &it.token).take_while(|token| !is_word(token, "where"));
    let mut list = head.skip_while(|token| !is_word(token, "by")).skip(1).take_while(|token| **token != Token::RParen);
    list.any(|token| matches!(token, Token::Word(word) if word.value == column))
}

/// The parameter that a line of `ALLOW` declares, if it is one of those.
pub(crate) fn parameter_declared(line: &str) -> Option<String> {
    with_reader(line, |reader| reader.expect_word("set").and_then(|()| reader.parameter())).ok().map(|name| name.text)
}

/// Where a statement names relations.
pub(crate) fn mentions(text: &str, with_calls: bool) -> Result<Vec<Mention>> {
    mentions_of(text, with_calls, |reader| reader.command())
}

/// The outermost questions in parentheses, each after the number of characters before it.
pub(crate) fn questions(text: &str) -> Result<Vec<(u32, String)>> {
    // The tokens of the call that is made of one all have the place of its opening parenthesis.
    let question = |call: &[TokenWithSpan]| match &call[2].token {
        Token::SingleQuotedString(question) if is_word(&call[0].token, "answer") && call[0].span == call[2].span => {
            Some((start(call[0].span), question.clone()))
        }
        _ => None,
    };
    Ok(tokenize(text)?.windows(3).filter_map(question).collect())
}

/// The reverse of [`exact::Type::name`].
pub(crate) fn type_named(name: &str) -> Option<exact::Type> {
    let written = with_reader(name, |reader| reader.read(Parser::parse_data_type)).ok()?;
    Some(crate::declared_type(&written).ok()?.0)
}

/// Whether a select list has a `*`, which `TABLE` has too.
pub fn has_star(text: &str) -> Result<bool> {
    let ends_item = |token: &Token| *token == Token::Comma || is_word(token, "from");
    Ok(tokenize(text)?.windows(2).any(|pair| pair[0].token == Token::Mul && ends_item(&pair[1].token)))
}

fn mentions_of<T>(text: &str, with_calls: bool, read: impl FnOnce(&mut Reader) -> Result<T>) -> Result<Vec<Mention>> {
    with_reader(text, |reader| {
        reader.mentions = Some(vec![]);
        read(reader)?;
        let mut mentions = reader.mentions.take().unwrap_or_default();
        mentions.extend(reader.function_calls.drain(..).filter(|_| with_calls).map(|call| call.name));
        mentions.sort_by_key(Mention::position);
        mentions.dedup_by_key(|mention| mention.position());
        reader.note_needed_schemas(&mut mentions);
        Ok(mentions)
    })
}

fn with_reader<T>(text: &str, read: impl FnOnce(&mut Reader) -> Result<T>) -> Result<T> {
    with_tokens(text, tokenize(text)?, read).map_err(|error| match error.code {
        Code::SYNTAX => lacking::refusal(&tokenize(text).unwrap_or_default()).unwrap_or(error),
        _ => error,
    })
}

fn with_tokens<T>(text: &str, tokens: Vec<TokenWithSpan>, read: impl FnOnce(&mut Reader) -> Result<T>) -> Result<T> {
    let dialect = Ours::for_tokens(tokens.len());
    let parser = Parser::new(&dialect).with_recursion_limit(MAX_PARSER_DEPTH).with_tokens_with_locations(tokens);
    read(&mut Reader {
        text,
        positions: Positions::of(text),
        parser,
        mentions: None,
        calls: None,
        function_calls: vec![],
        dates: Dates::default(),
    })
}

struct Reader<'a> {
    text: &'a str,
    positions: Positions<'a>,
    parser: Parser<'a>,
    /// Those so far, if they are wanted.
    mentions: Option<Vec<Mention>>,
    calls: Option<call_sites::Calls>,
    /// Those of the statement so far.
    function_calls: Vec<crate::FunctionCall>,
    /// For the columns' defaults.
    dates: Dates,
}

impl<'a> Reader<'a> {
    fn statement(&mut self) -> Result<Option<Statement>> {
        let mut after_semicolon = 1;
        while self.take(Token::SemiColon) {
            after_semicolon = self.end_of_last_token();
        }
        if *self.peek() == Token::EOF {
            return Ok(None);
        }
        let (first, position) = (self.parser.index(), self.position());
        self.function_calls.clear();
        let command = self.command()?;
        if !self.at_end() {
            return Err(self.unexpected("the end of the statement"));
        }
        let before = self.slice(after_semicolon, position).trim_start();
        let after = self.slice(self.end_of_last_token(), self.position()).trim_end();
        let comments = [before, after].map(str::to_owned);
        Ok(Some(Statement { comments, ..self.statement_since(first, position, command)? }))
    }

    /// The one that has just been read, from its `first` token on.
    fn statement_since(&self, first: usize, position: u32, command: Command) -> Result<Statement> {
        let (text, calls_functions) = (self.text_since(position).to_owned(), !self.function_calls.is_empty());
        // Those of a function are its parameters.
        let placeholders = if let Command::CreateFunction(_) = command { 0 } else { self.placeholders_since(first)? };
        let may_have_long_names =
            long_names::may_have_one((first..self.parser.index()).map(|at| &self.parser.token_at(at).token));
        Ok(Statement {
            text,
            comments: Default::default(),
            position,
            placeholders,
            may_have_long_names,
            calls_functions,
            command,
        })
    }

    fn command(&mut self) -> Result<Command> {
        let position = self.position();
        if let Some(command) = self.user_command()? {
            return Ok(command);
        } else if let Some(command) = self.rights_command()? {
            return Ok(command);
        }
        let explain = self.word("explain");
        if self.word("create") {
            let or_replace = self.words(&["or", "replace"]);
            if self.word("capture") {
                return self.create_capture(explain, or_replace);
            } else if explain {
                return Err(self.unexpected("CAPTURE"));
            }
            return self.create(position, or_replace);
        }
        let analyzes = explain && self.one_of(&["analyze", "analyse"]).is_some();
        let what_if = self.what_if()?;
        if explain {
            self.refuse_question()?;
        }
        if self.at_query() {
            let explain = explain.then_some(if analyzes { crate::Explain::Analyze } else { crate::Explain::Plan });
            return Ok(Command::Select { explain, what_if, select: self.select()? });
        } else if analyzes {
            return Err(self.unexpected("SELECT or WHAT IF"));
        } else if explain {
            return Err(self.unexpected("SELECT, WHAT IF or CREATE CAPTURE"));
        } else if self.words(&["why", "not"]) {
            return self.why_not(what_if);
        } else if let Some(command) = self.exploration(&what_if)? {
            return Ok(command);
        } else if what_if.is_some() {
            return Err(self.unexpected("SELECT, WHY NOT, COMPARE, SWEEP or SEEK"));
        }

        if self.word("drop") {
            self.drop(position)
        } else if self.word("copy") {
            self.copy()
        } else if ["insert", "update", "delete"].iter().any(|verb| self.at_word(verb)) {
            self.change()
        } else if self.at_word("merge") {
            self.merge()
        } else if self.words(&["alter", "table"]) || self.words(&["alter", "view"]) {
            self.alter_table().map(Command::AlterTable)
        } else if let Some(verb) = self.one_of(&["analyze", "vacuum"]) {
            Ok(self.needless(if verb == "analyze" { "ANALYZE" } else { "VACUUM" }))
        } else if self.words(&["purge", "table"]) {
            self.list(Self::relation).map(Command::Purge)
        } else if self.word("backup") {
            self.expect_word("to")?;
            let path = self.string()?;
            // Every backup verifies.
            self.word("verify");
            Ok(Command::Backup { path })
        } else if self.words(&["show", "backups"]) {
            self.expect_word("in").and_then(|()| self.string()).map(Command::ShowBackups)
        } else if self.word("restore") {
            let number = self.word("backup").then(|| self.read(Parser::parse_literal_uint)).transpose()?;
            self.expect_word("from")?;
            Ok(Command::Restore { path: self.string()?, number })
        } else if self.word("truncate") {
            self.truncate()
        } else if self.words(&["refresh", "capture"]) {
            self.list(Self::relation).map(Command::RefreshCapture)
        } else if self.words(&["refresh", "scenario"]) {
            self.name().map(Command::RefreshScenario)
        } else if self.words(&["alter", "capture"]) {
            self.alter_capture()
        } else if self.words(&["describe", "capture"]) {
            self.relation().map(Command::DescribeCapture)
        } else if self.words(&["show", "polynomial"]) {
            self.show_polynomial()
        } else if let Some(command) = self.cursor_command()? {
            Ok(Command::Cursor(command))
        } else if self.word("unlisten") {
            Ok(self.needless("UNLISTEN"))
        } else if let Some(command) = self.session_command()? {
            Ok(command)
        } else if UNSUPPORTED_VERBS.split(' ').any(|verb| self.at_word(verb)) {
            Err(self.unsupported_since(position))
        } else {
            Err(self.unexpected("a statement"))
        }
    }

    /// Finds the mentions that only their schemas tell apart, or whose schemas are written before a column.
    fn note_needed_schemas(&self, mentions: &mut [Mention]) {
        let mut before_columns = BTreeSet::new();
        for first in 0..self.parser.index() {
            if let [Token::Word(schema), Token::Period, Token::Word(name), Token::Period] =
                [0, 1, 2, 3].map(|place| &self.parser.token_at(first + place).token)
            {
                before_columns.insert(crate::in_schema(&schema.value, &name.value));
            }
        }
        let mut namesakes = BTreeMap::<String, BTreeSet<String>>::new();
        for mention in mentions.iter() {
            namesakes.entry(mention.bare_name().to_owned()).or_default().insert(mention.name.clone());
        }
        for mention in mentions {
            mention.needs_schema = before_columns.contains(&mention.name) || namesakes[mention.bare_name()].len() > 1;
        }
    }

    fn why_not(&mut self, what_if: Option<WhatIf>) -> Result<Command> {
        let capture = self.relation()?;
        self.expect_word("where")?;
        Ok(Command::WhyNot { what_if, capture, condition: Condition(Arc::new(self.expr()?)), is_trace: false })
    }

    fn show_polynomial(&mut self) -> Result<Command> {
        let capture = self.relation()?;
        let condition = self.condition()?.map(|condition| Condition(Arc::new(condition)));
        let limit = if self.word("limit") { Some(self.read(Parser::parse_literal_uint)?) } else { None };
        Ok(Command::ShowPolynomial { capture, condition, limit })
    }

    fn at_query(&self) -> bool {
        *self.peek() == Token::LParen || ["select", "with", "values"].iter().any(|word| self.at_word(word))
    }

    fn select(&mut self) -> Result<Select> {
        let [select, star, from, name, end] = self.parser.peek_tokens_ref().map(|next| &next.token);
        // A keyword in the place of the name may begin something else.
        let is_bare = self.mentions.is_none()
            && is_word(select, "select")
            && *star == Token::Mul
            && is_word(from, "from")
            && matches!(name, Token::Word(name) if name.keyword == Keyword::NoKeyword)
            && matches!(end, Token::SemiColon | Token::EOF);
        if !is_bare {
            self.refuse_question()?;
            return self.tree().map(Select::of);
        }
        (0..3).for_each(|_| self.parser.advance_token());
        self.name().map(|name| Select(Form::Bare(name)))
    }

    /// Where only a query may stand.
    fn refuse_question(&self) -> Result<()> {
        let Some(verb) = ["compare", "sweep", "seek"].into_iter().find(|verb| self.at_word(verb)) else {
            return Ok(());
        };
        let verb = verb.to_uppercase();
        Err(self.unexpected(&format!("a query, such as SELECT * FROM (WHAT IF (…) {verb} …) AS answer")))
    }

    fn tree(&mut self) -> Result<Box<ast::Query>> {
        self.read(Parser::parse_query)
    }

    fn expr(&mut self) -> Result<ast::Expr> {
        self.read(Parser::parse_expr)
    }

    fn condition(&mut self) -> Result<Option<ast::Expr>> {
        self.word("where").then(|| self.expr()).transpose()
    }

    fn name(&mut self) -> Result<Name> {
        if !matches!(self.peek(), Token::Word(_)) {
            return Err(self.unexpected("a name"));
        }
        self.read(Parser::parse_identifier).map(|ident| Name { text: ident.value, position: start(ident.span) })
    }

    fn relation(&mut self) -> Result<Name> {
        self.object_name(Role::Named).map(|name| Name::of_relation(&name))
    }

    fn object_name(&mut self, role: Role) -> Result<ast::ObjectName> {
        if !matches!(self.peek(), Token::Word(_)) {
            return Err(self.unexpected("a name"));
        }
        let name = self.read(|parser| parser.parse_object_name(false))?;
        self.mentions.iter_mut().for_each(|mentions| mentions.push(Mention::of(&name, role)));
        Ok(name)
    }

    fn string(&mut self) -> Result<String> {
        let (Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::DollarQuotedString(ast::DollarQuotedString { value: text, .. })) = self.peek().clone()
        else {
            return Err(self.unexpected("a string in single quotes"));
        };
        self.parser.advance_token();
        Ok(text)
    }

    /// Items parted by commas.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take(Token::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// `(item, …)`
    fn enclosed<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect(Token::LParen)?;
        let items = self.list(item)?;
        self.expect(Token::RParen)?;
        Ok(items)
    }

    /// `(line; …)`, where lines may be empty.
    fn lines<T>(&mut self, mut line: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect(Token::LParen)?;
        let mut lines = Vec::new();
        loop {
            while self.take(Token::SemiColon) {}
            if self.take(Token::RParen) {
                return Ok(lines);
            }
            lines.push(line(self)?);
            if !matches!(self.peek(), Token::SemiColon | Token::RParen) {
                return Err(self.unexpected("; or )"));
            }
        }
    }

    fn peek(&self) -> &Token {
        &self.parser.peek_token_ref().token
    }

    fn at_end(&self) -> bool {
        matches!(self.peek(), Token::SemiColon | Token::EOF)
    }

    fn at_word(&self, word: &str) -> bool {
        is_word(self.peek(), word)
    }

    fn take(&mut self, token: Token) -> bool {
        self.parser.consume_token(&token)
    }

    fn expect(&mut self, token: Token) -> Result<()> {
        if self.parser.consume_token(&token) { Ok(()) } else { Err(self.unexpected(&token.to_string())) }
    }

    fn word(&mut self, word: &str) -> bool {
        self.words(&[word])
    }

    /// Takes all of the words, or none.
    fn words(&mut self, words: &[&str]) -> bool {
        let found = words.iter().enumerate().all(|(n, word)| is_word(&self.parser.peek_nth_token_ref(n).token, word));
        if found {
            words.iter().for_each(|_| self.parser.advance_token());
        }
        found
    }

    fn one_of<'w>(&mut self, words: &[&'w str]) -> Option<&'w str> {
        words.iter().copied().find(|word| self.word(word))
    }

    fn expect_word(&mut self, word: &str) -> Result<()> {
        if self.word(word) { Ok(()) } else { Err(self.unexpected(&word.to_uppercase())) }
    }

    /// Where the next token starts.
    fn position(&self) -> u32 {
        match self.peek() {
            Token::EOF => self.text.chars().count() as u32 + 1,
            _ => start(self.parser.peek_token_ref().span),
        }
    }

    fn slice(&self, from: u32, to: u32) -> &'a str {
        self.positions.slice(from, to)
    }

    /// From `position` to the end of the last token taken.
    fn text_since(&self, position: u32) -> &'a str {
        self.slice(position, self.end_of_last_token())
    }

    fn end_of_last_token(&self) -> u32 {
        self.parser.get_current_token().span.end.column as u32
    }

    fn placeholders_since(&self, first: usize) -> Result<usize> {
        let mut highest = 0;
        for token in (first..self.parser.index()).map(|at| self.parser.token_at(at)) {
            if let Token::Placeholder(name) = &token.token
                && let Ok(number) = name[1..].parse::<usize>()
            {
                if !(1..=MAX_PLACEHOLDERS).contains(&number) {
                    let message = format!("there is no parameter {name}");
                    return Err(Error::new(Code::UNKNOWN_PARAMETER, message).at(start(token.span)));
                }
                highest = highest.max(number);
            }
        }
        Ok(highest)
    }

    /// Lets `sqlparser` read something.
    fn read<T: Visit + VisitMut>(&mut self, part: impl FnOnce(&mut Parser<'a>) -> Result<T, ParserError>) -> Result<T> {
        let (first, position) = (self.parser.index(), self.position());
        let mut read = part(&mut self.parser);
        if let Ok(read) = &mut read {
            parenthesis::merge_clauses(read)?;
            self.note_function_calls(read, first);
        }
        if let (Ok(read), Some(mentions)) = (&read, &mut self.mentions) {
            mentions.extend(mentions_in(read));
        }
        if let (Ok(read), Some(calls)) = (&read, &mut self.calls) {
            _ = Visit::visit(read, calls);
        }
        read.map_err(|error| {
            let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
                return too_complex("levels of nesting", MAX_PARSER_DEPTH).at(position);
            };
            // The place is only to be had from the message, and the end of the input has none.
            let column = message.rsplit_once("Column: ").and_then(|(_, column)| column.parse::<u32>().ok());
            let at = (first..).find(|at| {
                let token = self.parser.token_at(*at);
                token.token == Token::EOF || Some(start(token.span)) == column
            });
            let expected = message.strip_prefix("Expected: ").and_then(|rest| rest.rsplit_once(", found"));
            self.syntax_error(at.unwrap_or(first), expected.map(|(expected, _)| expected))
        })
    }

    fn unexpected(&self, expected: &str) -> Error {
        self.syntax_error(self.parser.index(), Some(expected))
    }

    fn syntax_error(&self, token_index: usize, expected: Option<&str>) -> Error {
        let token = self.parser.token_at(token_index);
        let error = if token.token == Token::EOF {
            Error::new(Code::SYNTAX, "syntax error at end of input").at(self.text.chars().count() as u32 + 1)
        } else {
            let near = self.slice(start(token.span), token.span.end.column as u32);
            Error::new(Code::SYNTAX, format!("syntax error at or near \"{near}\"")).at(start(token.span))
        };
        Error { hint: expected.map(|expected| format!("Expected {expected}.")), ..error }
    }

    /// Refuses the words from `position` up to and including the next.
    fn unsupported_since(&mut self, position: u32) -> Error {
        if self.at_end() {
            return self.unexpected("more");
        }
        self.parser.advance_token();
        Error::unsupported(self.text_since(position).to_uppercase()).at(position)
    }
}

/// PostgreSQL's other statements.
const UNSUPPORTED_VERBS: &str = "alter call checkpoint cluster do execute \
    import listen load lock notify prepare refresh reindex";

/// Whether a tree is shallow enough to be copied or compared, which `sqlparser` does by plain recursion.
pub(crate) fn is_shallow(tree: &impl Visit) -> bool {
    struct Depth(usize);
    impl Visitor for Depth {
        type Break = ();

        fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
            self.0 += 1;
            if self.0 > MAX_PARSER_DEPTH { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }

        fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<()> {
            self.0 -= 1;
            ControlFlow::Continue(())
        }
    }
    Visit::visit(tree, &mut Depth(0)).is_continue()
}
