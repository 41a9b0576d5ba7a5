//! Named scenarios, `COMPARE`, `SWEEP` and `SEEK`.

use std::sync::Arc;

use exact::{Code, Dates, Error, Numeric, Result, Type, ZoneRules};
use sqlparser::ast;
use sqlparser::tokenizer::Token;

use super::tokens::is_word;
use super::{Reader, table};
use crate::axis::{Extent, listed};
use crate::{Attribution, Axis, Command, CreateScenario, Exploration, Name, Select, WhatIf};

impl Reader<'_> {
    pub(super) fn create_scenario(&mut self, or_replace: bool) -> Result<Command> {
        let name = self.simple_name()?;
        self.expect_word("as")?;
        let (first, position) = (self.parser.index(), self.position());
        let what_if = self.steps()?;
        if self.placeholders_since(first)? > 0 {
            let hint = "It is kept as it is written, so write the values into it.";
            return Err(Error::unsupported("a bound parameter in a named scenario").with_hint(hint).at(position));
        }
        Ok(Command::CreateScenario(CreateScenario {
            name,
            or_replace,
            text: self.text_since(position).to_owned(),
            what_if,
        }))
    }

    /// Nothing, and nothing taken, if the statement is none of the three.
    pub(super) fn exploration(&mut self, what_if: &Option<WhatIf>) -> Result<Option<Command>> {
        let (how, select) = match self.one_of(&["compare", "sweep", "seek"]) {
            Some("compare") => self.compare()?,
            Some("sweep") => (Exploration::Sweep(self.axes()?), self.select()?),
            Some(_) => self.goal()?,
            None => return Ok(None),
        };
        Ok(Some(Command::Explore { what_if: what_if.clone(), how, select }))
    }

    fn compare(&mut self) -> Result<(Exploration, Select)> {
        let attribution = self
            .one_of(&["stepwise", "shapley"])
            .map(|word| if word == "stepwise" { Attribution::Stepwise } else { Attribution::Shapley });
        let keys = self.word("by").then(|| self.enclosed(Self::name)).transpose()?;
        Ok((Exploration::Compare { keys, attribution }, self.select()?))
    }

    fn axes(&mut self) -> Result<Vec<Axis>> {
        let axes = self.list(Self::axis)?.concat();
        let mut names = std::collections::BTreeSet::new();
        match axes.iter().find(|axis| !names.insert(&axis.name.text)) {
            Some(Axis { name, .. }) => {
                Err(Error::new(Code::DUPLICATE_COLUMN, format!("${} is swept twice", name.text)).at(name.position))
            }
            None => Ok(axes),
        }
    }

    fn goal(&mut self) -> Result<(Exploration, Select)> {
        let axis = Box::new(self.axis()?.remove(0));
        if !matches!(axis.extent, Extent::Range { .. }) {
            let hint = "Give a range, FROM a TO b, or SWEEP the list.";
            return Err(Error::unsupported("SEEK over a list").with_hint(hint).at(axis.name.position));
        }
        self.expect_word("so")?;
        self.expect_word("that")?;
        self.expect(Token::LParen)?;
        let select = self.select()?;
        self.expect(Token::RParen)?;
        self.expect(Token::Eq)?;
        Ok((Exploration::Seek { axis, target: table::select_value(as_number(self.expr()?)) }, select))
    }

    /// Whether `IN` and a query in parentheses come next.
    fn at_query_of_points(&self) -> bool {
        let mut tokens = (1..).map(|ahead| &self.parser.peek_nth_token_ref(ahead).token);
        let first = tokens.find(|token| **token != Token::LParen).expect("the text has an end");
        self.at_word("in") && ["select", "with", "values"].iter().any(|word| is_word(first, word))
    }

    /// One axis, or one for each column of a query.
    fn axis(&mut self) -> Result<Vec<Axis>> {
        let (extents, zones) = ZoneRules::consulted_by(|| self.extents());
        Ok(extents?.into_iter().map(|(name, extent)| Axis { name, extent, zones: zones.clone() }).collect())
    }

    fn extents(&mut self) -> Result<Vec<(Name, Extent)>> {
        let mut names =
            if *self.peek() == Token::LParen { self.enclosed(Self::parameter)? } else { vec![self.parameter()?] };
        if self.at_query_of_points() {
            self.expect_word("in")?;
            self.expect(Token::LParen)?;
            let query = Arc::new(self.select()?);
            self.expect(Token::RParen)?;
            let axis = |(place, name)| (name, Extent::Column(query.clone(), place));
            return Ok(names.into_iter().enumerate().map(axis).collect());
        }
        let name = names.remove(0);
        if !names.is_empty() {
            return Err(Error::new(Code::SYNTAX, "inputs in parentheses take their values from a query")
                .with_hint("For example: ($a, $b) IN (VALUES (1, 2), (3, 4))")
                .at(self.position()));
        }
        if self.word("in") {
            let written: Arc<[ast::Expr]> = self.enclosed(Self::expr)?.into();
            let (members, ty) = listed(&name, &written, Dates::default())?;
            return Ok(vec![(name, Extent::List { written, members, ty })]);
        }
        let mut is_whole = true;
        let from = self.number_after("from", &mut is_whole)?;
        let to = self.number_after("to", &mut is_whole)?;
        let step = self.at_word("step").then(|| self.number_after("step", &mut is_whole)).transpose()?;
        Ok(vec![(name, Extent::Range { from, to, step, is_whole })])
    }

    fn number_after(&mut self, word: &str, is_whole: &mut bool) -> Result<Numeric> {
        self.expect_word(word)?;
        let position = self.position();
        let (value, ty) = crate::bind::free_constant(&self.expr()?, Dates::default())?;
        *is_whole &= ty.is_some_and(Type::is_integer);
        value.to_numeric().ok_or_else(|| {
            Error::new(Code::TYPE_MISMATCH, "a range is one of numbers")
                .with_hint("List other values: IN (…).")
                .at(position)
        })
    }
}

/// A quoted literal or a bound parameter that stands alone has nothing else to give it a type.
fn as_number(target: ast::Expr) -> ast::Expr {
    use ast::Value::{Placeholder, SingleQuotedString};
    match &target {
        ast::Expr::Value(ast::ValueWithSpan { value: Placeholder(_) | SingleQuotedString(_), .. }) => ast::Expr::Cast {
            kind: ast::CastKind::DoubleColon,
            expr: Box::new(target),
            data_type: ast::DataType::Numeric(ast::ExactNumberInfo::None),
            array: false,
            format: None,
        },
        _ => target,
    }
}
