//! `CREATE CAPTURE … ALLOW (…)`.

use std::sync::Arc;

use exact::{Error, Result};
use sqlparser::ast;
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::Reader;
use super::tokens::ALLOW;
use crate::bind::naming::{operands_of, unparenthesized};
use crate::syntax::{ActionLine, Allow, ClassLine, DomainLine, ParameterLine};
use crate::{AlterCapture, CloneCapture, Command, CreateCapture, Name, Role};

impl Reader<'_> {
    pub(super) fn create_capture(&mut self, explain: bool, or_replace: bool) -> Result<Command> {
        let name = self.new_whole_name(Role::Captured)?;
        if !explain && self.word("clone") {
            return Ok(Command::CloneCapture(CloneCapture { name, or_replace, source: self.relation()? }));
        }
        self.expect_word("as")?;
        let position = self.position();
        let select = self.select()?;
        let query_text = self.text_since(position).to_owned();
        let mut allow = Allow::default();
        if self.take(ALLOW) {
            self.lines(|reader| reader.allow_line(&mut allow))?;
        } else if !self.at_end() {
            return Err(self.unexpected("ALLOW (…)"));
        }
        let allow = Arc::new(allow);
        Ok(Command::CreateCapture(CreateCapture { name, explain, or_replace, query_text, select, allow }))
    }

    pub(super) fn alter_capture(&mut self) -> Result<Command> {
        let name = self.relation()?;
        if self.word("accept") {
            return Ok(Command::AlterCapture(AlterCapture { name, lines: vec![], scenarios: vec![], accepts: true }));
        } else if self.word("refresh") {
            return Ok(Command::ScheduleCapture { name, period: self.refresh_period()? });
        } else if !self.take(ALLOW) {
            return Err(self.unexpected("ALLOW (…), REFRESH or ACCEPT"));
        }
        let first_token = self.parser.index();
        let mut allow = Allow::default();
        self.lines(|reader| reader.allow_line(&mut allow))?;
        if self.placeholders_since(first_token)? > 0 {
            return Err(Error::unsupported("a bound parameter in ALTER CAPTURE").with_hint("Write the value out."));
        }
        Ok(Command::AlterCapture(AlterCapture { name, lines: allow.lines, scenarios: allow.scenarios, accepts: false }))
    }

    fn refresh_period(&mut self) -> Result<Option<exact::Interval>> {
        const SECOND_US: i128 = 1_000_000;
        if self.word("manually") {
            return Ok(None);
        } else if !self.word("every") {
            return Err(self.unexpected("EVERY 'interval' or MANUALLY"));
        }
        self.word("interval");
        let position = self.position();
        let period = exact::Interval::parse(&self.string()?).map_err(|error| error.at(position))?;
        if !(SECOND_US..=366 * 86_400 * SECOND_US).contains(&period.span()) {
            return Err(
                Error::new(exact::Code::BAD_ARGUMENT, "the period must be from a second to a year").at(position)
            );
        }
        Ok(Some(period))
    }

    fn allow_line(&mut self, allow: &mut Allow) -> Result<()> {
        let position = self.position();
        if self.words(&["why", "not"]) {
            let pinned = if self.word("except") { self.lines(Self::pins)? } else { Vec::new() };
            allow.why_not.get_or_insert_default().extend(pinned.into_iter().flatten());
        } else if self.word("all") {
            allow.all = true;
        } else if self.word("scenario") {
            allow.scenarios.push(self.name()?);
            return Ok(());
        } else if self.word("set") {
            allow.parameters.push(self.parameter_line()?);
        } else {
            allow.classes.push(self.class_line()?);
        }
        allow.lines.push(self.text_since(position).to_owned());
        Ok(())
    }

    fn pins(&mut self) -> Result<Vec<Name>> {
        let position = self.position();
        let spellings = if self.word("limit") {
            vec!["LIMIT".to_owned()]
        } else if self.word("join") {
            vec![super::join_to(Some(&self.name()?.text))]
        } else if self.word("using") {
            vec![super::using(&self.enclosed(|reader| Ok(reader.name()?.text))?)]
        } else {
            let condition = self.expr()?;
            operands_of(&condition, &ast::BinaryOperator::And)
                .into_iter()
                .map(|each| unparenthesized(each).to_string())
                .collect()
        };
        Ok(spellings.into_iter().map(|text| Name { text, position }).collect())
    }

    fn class_line(&mut self) -> Result<ClassLine> {
        let position = self.position();
        let (table, action) = if self.word("update") {
            let table = self.relation()?;
            self.expect_word("set")?;
            match self.take(Token::Mul) {
                true => (table, ActionLine::UpdateAll),
                false => (table, ActionLine::Update(self.list(|reader| Ok((reader.name()?, reader.domain()?)))?)),
            }
        } else if self.words(&["delete", "from"]) {
            (self.relation()?, ActionLine::Delete)
        } else if self.words(&["insert", "into"]) {
            (self.relation()?, ActionLine::Insert)
        } else {
            return Err(self.unexpected("ALL, UPDATE, DELETE FROM, INSERT INTO, SET, SCENARIO or WHY NOT"));
        };
        let by = self.word("by").then(|| self.by_columns()).transpose()?;
        let scope_position = self.position();
        let scope = self.condition()?;
        if scope.is_some() && matches!(action, ActionLine::Insert) {
            let hint = "A scope limits which captured rows may change, and an INSERT changes none.";
            return Err(Error::unsupported("WHERE in an INSERT class").with_hint(hint).at(scope_position));
        }
        Ok(ClassLine { text: self.text_since(position).to_owned(), table, action, by, scope })
    }

    fn by_columns(&mut self) -> Result<Vec<Name>> {
        if self.parser.consume_tokens(&[Token::LParen, Token::RParen]) { Ok(vec![]) } else { self.enclosed(Self::name) }
    }

    fn parameter_line(&mut self) -> Result<ParameterLine> {
        let name = self.parameter()?;
        let ty = self.read(Parser::parse_data_type)?;
        self.expect_word("default")?;
        Ok(ParameterLine { name, ty, default: self.literal()?, domain: self.domain()? })
    }

    /// `$name`
    pub(super) fn parameter(&mut self) -> Result<Name> {
        match self.peek() {
            Token::Placeholder(name) if name[1..].starts_with(|c: char| !c.is_ascii_digit()) => {
                let name = Name { text: name[1..].to_ascii_lowercase(), position: self.position() };
                self.parser.advance_token();
                Ok(name)
            }
            _ => Err(self.unexpected("a parameter, such as $name")),
        }
    }

    fn domain(&mut self) -> Result<DomainLine> {
        if self.word("in") {
            self.enclosed(Self::expr).map(DomainLine::List)
        } else if self.word("between") {
            let low = self.literal()?;
            self.expect_word("and")?;
            Ok(DomainLine::Between(Box::new(low), Box::new(self.literal()?)))
        } else {
            Ok(DomainLine::Any)
        }
    }

    /// An expression that stops before `IN`, `BETWEEN`, `NOT NULL` and `AND`.
    pub(super) fn literal(&mut self) -> Result<ast::Expr> {
        self.read(|parser| parser.parse_subexpr(PostgreSqlDialect {}.prec_value(Precedence::Between)))
    }
}

/// A line that declares a parameter with a list or a range, widened to have this constant. The rest stays as it is written,
/// since it may read the clock.
pub(crate) fn parameter_admitting(line: &str, value: &str, is_range: bool) -> Option<String> {
    use sqlparser::tokenizer::Token::{LParen, RParen};
    let (tokens, mut depth) = (super::tokenize(line).ok()?, 0);
    let outermost = Vec::from_iter(tokens.iter().filter(|it| {
        depth += i32::from(it.token == LParen || super::is_word(&it.token, "case"));
        depth -= i32::from(it.token == RParen || super::is_word(&it.token, "end"));
        depth == 0
    }));
    let span = |it: &&sqlparser::tokenizer::TokenWithSpan| crate::syntax::start(it.span)..it.span.end.column as u32;
    let last = |word| outermost.iter().rfind(|it| super::is_word(&it.token, word)).map(span);
    let (parts, end) = match is_range {
        true => (
            vec![
                (last("between")?, format!("BETWEEN least({value},")),
                (last("and")?, format!(") AND greatest({value},")),
            ],
            ")",
        ),
        false => (vec![(outermost.iter().rfind(|it| it.token == RParen).map(span)?, format!(", {value})"))], ""),
    };
    Some(crate::Rewritten::of_spans(line, parts).text + end)
}
