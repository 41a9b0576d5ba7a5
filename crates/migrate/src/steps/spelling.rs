//! Texts that version 0.2 stored, respelled so that they mean to this parser what they meant to that one.
//!
//! Views, captures and named scenarios are kept as text, and 0.2 took some spellings that PostgreSQL refuses:
//!
//! | Stored | Becomes |
//! |---|---|
//! | `10k` | `10 k` |
//! | `d + INTERVAL '3' days AS due` | `d + INTERVAL '3 days' AS due` |
//! | `INTERVAL(0) '1 day'` | `INTERVAL '1 day'` |
//! | `code = N'a '`, `code IN (N'a ')` | `N'a'` in its place, since the spaces do not count there |
//! | `SELECT N'a '` | `SELECT 'a '` |
//! | `1 AS 'one'` | `1 AS "one"` |
//! | `(… ORDER BY a LIMIT 5) ORDER BY b` | `SELECT * FROM (… ORDER BY a LIMIT 5) ORDER BY b` |
//! | `wrong.calls.id` | `calls.id` |
//!
//! Later texts are marked, and are left alone. But 0.2.1 did not mark its texts, so no rule may touch one that it could
//! have stored.

use std::collections::HashSet;

use exact::Result;
use language::tokens::{Positions, is_reserved, is_word, name_behind_alias, raw_tokens, start};
use language::{TableColumn, in_schema, quote, string_literal};
use sqlparser::ast::DollarQuotedString;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::v1::{Body, Entry, Old};

pub(super) fn respell(entry: &mut Entry, _: &Old) -> Result<()> {
    if entry.is_spelled_anew {
        return Ok(());
    }
    let (texts, columns) = match &mut entry.body {
        Body::View(view) => (vec![&mut view.query], &entry.table.columns[..]),
        Body::Capture(origin, _) => (vec![&mut origin.definition, &mut origin.over_tables], &entry.table.columns[..]),
        Body::Scenario(text) => (vec![text], &[][..]),
        Body::Table(_) | Body::Schema => return Ok(()),
    };
    for text in texts {
        if let Some(respelled) = respelled(text, columns) {
            *text = respelled;
        }
    }
    Ok(())
}

/// The text as it has to be written now, if that differs. `columns` are those of its result, and a scenario has none.
fn respelled(text: &str, columns: &[TableColumn]) -> Option<String> {
    let mut tokens = raw_tokens(text).ok()?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    for token in &mut tokens {
        if let Token::Word(word) = &mut token.token
            && word.quote_style.is_none()
        {
            word.value.make_ascii_lowercase();
        }
    }
    let mut stored = Stored { tokens, columns, ..Stored::default() };
    stored.clauses = stored.find_clauses();
    let first_select = stored.onward(0).find(|at| stored.is_among(*at, "select"));
    // One that follows a set operator is not the first: that one is in parentheses.
    stored.first_select =
        first_select.filter(|at| !stored.is_among(at.wrapping_sub(1), "union intersect except all distinct"));
    stored.whole_names = (0..stored.tokens.len()).filter_map(|at| stored.whole_name_at(at)).collect();
    let edits: Vec<_> = (0..stored.tokens.len()).filter_map(|at| stored.edit_at(at)).collect();
    if edits.is_empty() {
        return None;
    }
    let (positions, mut respelled, mut copied) = (Positions::of(text), String::new(), 1);
    for Edit { from, to, text } in edits {
        respelled.extend([positions.slice(copied, from), &text]);
        copied = to;
    }
    Some(respelled + positions.slice(copied, u32::MAX))
}

/// What to write in the place of the characters between two positions.
struct Edit {
    from: u32,
    to: u32,
    text: String,
}

#[derive(Default)]
struct Stored<'a> {
    tokens: Vec<TokenWithSpan>,
    columns: &'a [TableColumn],
    /// See [`Stored::find_clauses`].
    clauses: Vec<Option<usize>>,
    /// The `SELECT` outside all parentheses whose list names the result's columns.
    first_select: Option<usize>,
    /// The names that a column may be qualified with, among others.
    whole_names: HashSet<String>,
}

/// The words after `INTERVAL '3'` that 0.2 took for its unit, and PostgreSQL does not.
const UNITS: &str = "years months week weeks days hours minutes seconds millisecond milliseconds microsecond \
    microseconds century decade millennium";
/// The words that end a select list.
const AFTER_TARGETS: &str = "from where group having window order limit offset fetch union intersect except allow";

impl Stored<'_> {
    fn token(&self, at: usize) -> &Token {
        self.tokens.get(at).map_or(&Token::EOF, |token| &token.token)
    }

    fn is_among(&self, at: usize, words: &str) -> bool {
        words.split(' ').any(|word| is_word(self.token(at), word))
    }

    /// Whether the token is a side of a comparison, the value of an assignment, or a member of an `IN` list.
    fn is_compared(&self, at: usize) -> bool {
        use Token::{Comma, EOF, Eq, Gt, GtEq, LParen, Lt, LtEq, Neq, RParen, SemiColon};
        let is_sign = |at: usize| matches!(self.token(at), Eq | Neq | Lt | LtEq | Gt | GtEq);
        let before = at.wrapping_sub(1);
        // A pattern would see the spaces.
        let ends_here = matches!(self.token(at + 1), Comma | RParen | SemiColon | EOF | Token::Word(_))
            && !self.is_among(at + 1, "like ilike similar not collate");
        let starts_here = matches!(self.token(before), Comma | LParen | Token::Word(_));
        let is_member = || {
            let is_in_list = |at: &usize| {
                matches!(self.token(*at), Comma | Token::NationalStringLiteral(_) | Token::SingleQuotedString(_))
            };
            let open = (0..at).rfind(|at| !is_in_list(at));
            open.is_some_and(|open| *self.token(open) == LParen && self.is_among(open.wrapping_sub(1), "in"))
        };
        (ends_here && (is_sign(before) || is_member())) || (starts_here && is_sign(at + 1))
    }

    /// Whether the token is all of a column of the result, which no set operator compares.
    fn is_only_shown(&self, at: usize) -> bool {
        let before = at.wrapping_sub(1);
        self.first_select.is_some_and(|select| self.clauses[at] == Some(select))
            && (*self.token(before) == Token::Comma || self.is_among(before, "select"))
            && (matches!(self.token(at + 1), Token::Comma | Token::EOF) || self.is_among(at + 1, "as from allow"))
            && !self.onward(0).any(|at| self.is_among(at, "union intersect except"))
    }

    fn edit_at(&self, at: usize) -> Option<Edit> {
        let (from, before) = (start(self.tokens[at].span), at.wrapping_sub(1));
        let end_of = |at: usize| self.tokens[at].span.end.column as u32;
        let edit = |to: u32, text: String| Some(Edit { from, to, text });
        match [at, at + 1, at + 2].map(|at| self.token(at)) {
            [Token::Number(digits, true), ..] => edit(end_of(at), format!("{digits} ")),
            [Token::Number(digits, _), Token::Word(word), _]
                if word.quote_style.is_none() && end_of(at) == start(self.tokens[at + 1].span) =>
            {
                edit(end_of(at), format!("{digits} "))
            }
            [
                Token::SingleQuotedString(count)
                | Token::EscapedStringLiteral(count)
                | Token::DollarQuotedString(DollarQuotedString { value: count, .. }),
                Token::Word(unit),
                _,
            ] if self.is_among(before, "interval") && self.is_among(at + 1, UNITS) && !self.is_alias(at + 1) => {
                edit(end_of(at + 1), string_literal(&format!("{count} {}", unit.value)))
            }
            [Token::LParen, Token::Number(..), Token::RParen]
                if self.is_among(before, "interval") && matches!(self.token(at + 3), Token::SingleQuotedString(_)) =>
            {
                edit(end_of(at + 2), " ".to_owned())
            }
            [Token::NationalStringLiteral(text), ..] if text.ends_with(' ') && self.is_only_shown(at) => {
                edit(from + 1, " ".to_owned())
            }
            // Any other is left to be refused. So is a capture's, which puts its terms in doubt.
            [Token::NationalStringLiteral(text), ..]
                if text.ends_with(' ') && !self.is_among(0, "create") && self.is_compared(at) =>
            {
                edit(end_of(at), format!("N'{}'", text.trim_end_matches(' ').replace('\'', "''")))
            }
            [Token::SingleQuotedString(alias), ..] if self.is_among(before, "as") && !self.columns.is_empty() => {
                edit(end_of(at), format!(" {} ", quote(alias)))
            }
            [Token::LParen, ..] if self.has_a_clause_twice(at) => edit(from, " SELECT * FROM ".to_owned()),
            // A scenario is stored unchecked, so a wrong schema in it may be today's mistake.
            [Token::Word(_), Token::Period, Token::Word(_)] if !self.columns.is_empty() && self.is_wrong_schema(at) => {
                edit(end_of(at + 1), String::new())
            }
            _ => None,
        }
    }

    /// The places from this one on, until a parenthesis closes that was open there. Those that open later are skipped.
    fn onward(&self, from: usize) -> impl Iterator<Item = usize> {
        let mut depth = 0;
        let depths = (from..self.tokens.len()).map(move |at| {
            let before = depth;
            depth += i32::from(*self.token(at) == Token::LParen) - i32::from(*self.token(at) == Token::RParen);
            (at, before, depth)
        });
        depths.take_while(|(.., after)| *after >= 0).filter(|(_, before, after)| before + after == 0).map(|(at, ..)| at)
    }

    fn name(&self, at: usize) -> Option<&str> {
        if let Token::Word(word) = self.token(at) { Some(&word.value) } else { None }
    }

    fn is_period(&self, at: usize) -> bool {
        *self.token(at) == Token::Period
    }

    /// For each token, the place of the word that starts its clause.
    fn find_clauses(&self) -> Vec<Option<usize>> {
        let (mut clause, mut around) = (None, Vec::new());
        let clause_of = |at: usize| {
            match self.token(at) {
                Token::LParen => around.push(clause.take()),
                Token::RParen => clause = around.pop().flatten(),
                _ if self.is_among(at.wrapping_sub(1), "as") || self.is_period(at.wrapping_sub(1)) => {
                    clause = if self.is_among(at, "select") && clause.is_none() { Some(at) } else { clause };
                }
                _ if self.is_among(at, "from") && self.is_among(at.wrapping_sub(1), "distinct") => {}
                _ if self.is_among(at, "group") && self.is_among(at.wrapping_sub(1), "within") => {}
                _ if self.is_among(at, "select") || self.is_among(at, AFTER_TARGETS) => clause = Some(at),
                _ => {}
            }
            clause
        };
        (0..self.tokens.len()).map(clause_of).collect()
    }

    /// The whole name that a relation goes by, if one without an alias may end here.
    fn whole_name_at(&self, at: usize) -> Option<String> {
        let name = self.name(at).filter(|_| !self.is_period(at + 1))?;
        let has_alias = self.is_among(at + 1, "as")
            || matches!(self.token(at + 1), Token::Word(next)
                if next.quote_style.is_some() || !(is_reserved(&next.value) || self.is_among(at + 1, "allow set by")));
        let schema = if self.is_period(at.wrapping_sub(1)) { self.name(at.wrapping_sub(2))? } else { "public" };
        let before = at.wrapping_sub(1);
        let is_alias = self.is_among(before, "as")
            || *self.token(before) == Token::RParen
            || self.name(before).is_some_and(|word| !is_reserved(word) && word != "update");
        name_behind_alias(name)
            .map(str::to_owned)
            .or_else(|| (!has_alias && !is_alias).then(|| in_schema(schema, name)))
    }

    /// Whether PostgreSQL takes the word for the name of a column, and the stored columns do not show that 0.2 did not.
    fn is_alias(&self, at: usize) -> bool {
        let Token::Word(word) = self.token(at) else { return false };
        let ends_target = matches!(self.token(at + 1), Token::Comma | Token::RParen | Token::EOF)
            || self.is_among(at + 1, AFTER_TARGETS);
        let Some(select) = self.clauses[at].filter(|clause| ends_target && self.is_among(*clause, "select")) else {
            return false;
        };
        let names_the_result = !self.columns.is_empty() && self.first_select == Some(select);
        !names_the_result || self.columns.iter().any(|column| column.name == word.value)
    }

    /// Whether a whole query is in the parentheses that open here, and is followed by a clause that it has itself.
    fn has_a_clause_twice(&self, open: usize) -> bool {
        let before = open.wrapping_sub(1);
        let follows_with = *self.token(before) == Token::RParen && self.clauses[before].is_none();
        let starts_query =
            open == 0 || follows_with || *self.token(before) == Token::LParen || self.is_among(before, "as");
        if !starts_query
            || !(self.is_among(open + 1, "select with values table") || *self.token(open + 1) == Token::LParen)
        {
            return false;
        }
        let Some(after) = self.onward(open).next().filter(|at| self.is_among(*at, "order limit offset fetch")) else {
            return false;
        };
        let has = |from: usize, words: &str| {
            let is_clause = |at: &usize| *self.token(at - 1) != Token::Period && !self.is_among(at - 1, "as");
            self.onward(from).filter(is_clause).any(|at| self.is_among(at, words) && !self.is_among(at + 1, "all"))
        };
        *self.token(after - 1) == Token::RParen
            && ["order", "limit fetch", "offset"].iter().any(|words| has(open + 1, words) && has(after, words))
    }

    /// Whether `schema.relation.column` starts here, and nothing in a `FROM` goes by that schema and name.
    fn is_wrong_schema(&self, at: usize) -> bool {
        let (Some(schema), Some(relation)) = (self.name(at), self.name(at + 2)) else { return false };
        // A name of three parts that starts with the database's may be a relation's own.
        let has_three_parts = !self.is_period(at.wrapping_sub(1)) && self.is_period(at + 3) && !self.is_period(at + 5);
        has_three_parts && schema != "whatif" && !self.whole_names.contains(&in_schema(schema, relation))
    }
}
