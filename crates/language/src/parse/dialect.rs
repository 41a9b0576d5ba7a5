//! PostgreSQL's dialect, with a bound on the parser's work, short cuts for constants, and some corrections.

use std::any::TypeId;
use std::cell::Cell;

use sqlparser::ast::{self, Expr, UnaryOperator};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, Word};

use crate::limits::MAX_TRIES_PER_TOKEN;
use crate::syntax::is_reserved;

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

#[derive(Debug)]
pub struct Ours {
    tries_left: Cell<usize>,
}

impl Ours {
    pub fn for_tokens(count: usize) -> Ours {
        Ours { tries_left: Cell::new(count * MAX_TRIES_PER_TOKEN) }
    }
}

macro_rules! as_postgres {
    ($($name:ident($($argument:ident: $ty:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $ty),*) -> $result { POSTGRES.$name($($argument),*) })*
    };
}

impl Dialect for Ours {
    as_postgres! {
        dialect() -> TypeId;
        is_delimited_identifier_start(ch: char) -> bool;
        is_identifier_start(ch: char) -> bool;
        is_identifier_part(ch: char) -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        prec_value(precedence: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_empty_projections() -> bool;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_interval_options() -> bool;
        supports_nested_comments() -> bool;
        supports_notnull_operator() -> bool;
        supports_string_escape_constant() -> bool;
        supports_unicode_string_literal() -> bool;
    }

    /// `ON CONFLICT` may follow a select list.
    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        *keyword != Keyword::ON && POSTGRES.is_column_alias(keyword, parser)
    }

    /// The signs for matching patterns bind like `||`, and not like the word `LIKE`.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        use Token::*;
        match parser.peek_token_ref().token {
            Tilde
            | TildeAsterisk
            | ExclamationMarkTilde
            | ExclamationMarkTildeAsterisk
            | DoubleTilde
            | DoubleTildeAsterisk
            | ExclamationMarkDoubleTilde
            | ExclamationMarkDoubleTildeAsterisk => Some(Ok(POSTGRES.prec_value(Precedence::PgOther))),
            _ => POSTGRES.get_next_precedence(parser),
        }
    }

    /// The general parser first tries to read every operand as a type's name, and composes an error each time.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        governor::checkpoint();
        let Some(left) = self.tries_left.get().checked_sub(1) else {
            return Some(Err(ParserError::RecursionLimitExceeded));
        };
        self.tries_left.set(left);
        match parser.peek_tokens_ref().map(|next| &next.token) {
            [Token::Number(..) | Token::SingleQuotedString(_), _] => Some(parser.parse_value().map(Expr::Value)),
            [Token::Word(word), Token::LParen] if word.keyword == Keyword::VALUES => {
                Some(parser.parse_query().map(Expr::Subquery))
            }
            [Token::Word(word), Token::LParen] if word.keyword == Keyword::TRIM => Some(trim(parser)),
            [Token::Word(word), Token::Word(next)]
                if (word.keyword, next.keyword) == (Keyword::NOT, Keyword::EXISTS) =>
            {
                Some(prefixed(parser, UnaryOperator::Not, Precedence::UnaryNot).map(with_not_inside_exists))
            }
            [Token::Word(word), next] if word.keyword == Keyword::INTERVAL && !is_name(word, next) => interval(parser),
            // It knows a typed literal only if the type's name is a keyword.
            [Token::Word(word), next] if word.keyword == Keyword::NoKeyword && is_string(next) => {
                Some(typed_string(parser))
            }
            [Token::Word(_), Token::Period] if is_subscripted_path(parser) => Some(path(parser)),
            [Token::Word(word), next] if is_name(word, next) => Some(parser.parse_identifier().map(Expr::Identifier)),
            [Token::LParen, Token::LParen] if holds_a_query(parser, 0) => Some(subquery(parser)),
            // A sign binds tighter than any operator but a cast.
            [Token::Minus, _] => Some(prefixed(parser, UnaryOperator::Minus, Precedence::AtTz)),
            [Token::Plus, _] => Some(prefixed(parser, UnaryOperator::Plus, Precedence::AtTz)),
            [Token::AtSign, _] => Some(prefixed(parser, UnaryOperator::PGAbs, Precedence::PgOther)),
            _ => None,
        }
    }

    /// The general parser lets the right side of `IS DISTINCT FROM` swallow a following `AND` or `OR`.
    fn parse_infix(&self, parser: &mut Parser, left: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        use Keyword::{DISTINCT, FROM, IS, NOT};
        // It knows `COLLATE` only after a name or a literal, and not after a cast.
        if parser.peek_keyword(Keyword::COLLATE) && super::is_shallow(left) && parser.parse_keyword(Keyword::COLLATE) {
            let collated = |collation| Expr::Collate { expr: Box::new(left.clone()), collation };
            return Some(parser.parse_object_name(false).map(collated));
        }
        let make = if parser.parse_keywords(&[IS, DISTINCT, FROM]) {
            Expr::IsDistinctFrom
        } else if parser.parse_keywords(&[IS, NOT, DISTINCT, FROM]) {
            Expr::IsNotDistinctFrom
        } else {
            return quantified_over_set_operation(parser, left)
                .or_else(|| list_led_by_subquery(parser, left).transpose());
        };
        // The left side has to be copied, which takes stack in proportion to its depth.
        if !super::is_shallow(left) {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        Some(parser.parse_subexpr(precedence).map(|right| make(Box::new(left.clone()), Box::new(right))))
    }
}

/// The operator that is the next token, on all that binds tighter than it does.
fn prefixed(parser: &mut Parser, op: UnaryOperator, precedence: Precedence) -> Result<Expr, ParserError> {
    parser.advance_token();
    Ok(Expr::UnaryOp { op, expr: Box::new(parser.parse_subexpr(POSTGRES.prec_value(precedence))?) })
}

/// Whether the parenthesis so far `ahead` holds another and then what only a query goes on with, as in `((SELECT …) LIMIT 1)`.
fn holds_a_query(parser: &Parser, ahead: usize) -> bool {
    use Keyword::{EXCEPT, FETCH, INTERSECT, LIMIT, OFFSET, ORDER, UNION};
    let token = |place: usize| &parser.token_at(parser.index() + ahead + place).token;
    let mut depth = 0;
    let inner_end = (1..).find(|place| {
        depth += i32::from(*token(*place) == Token::LParen) - i32::from(*token(*place) == Token::RParen);
        depth == 0 || *token(*place) == Token::EOF
    });
    matches!(inner_end.map(|place| token(place + 1)), Some(Token::Word(word))
        if [UNION, INTERSECT, EXCEPT, ORDER, LIMIT, OFFSET, FETCH].contains(&word.keyword))
}

/// Whether a name with dots is next, and then a bracket. The general parser would take it apart.
fn is_subscripted_path(parser: &Parser) -> bool {
    let token = |ahead: usize| &parser.token_at(parser.index() + ahead).token;
    let end = (1..).step_by(2).find(|at| *token(*at) != Token::Period || !matches!(token(at + 1), Token::Word(_)));
    end.is_some_and(|end| *token(end) == Token::LBracket)
}

fn path(parser: &mut Parser) -> Result<Expr, ParserError> {
    let mut names = vec![parser.parse_identifier()?];
    while parser.consume_token(&Token::Period) {
        names.push(parser.parse_identifier()?);
    }
    Ok(Expr::CompoundIdentifier(names))
}

fn subquery(parser: &mut Parser) -> Result<Expr, ParserError> {
    parser.advance_token();
    let query = parser.parse_query()?;
    parser.expect_token(&Token::RParen).map(|_| Expr::Subquery(query))
}

/// `NOT EXISTS (…)` as one node, which is how it is printed and named.
fn with_not_inside_exists(denial: Expr) -> Expr {
    match denial {
        Expr::UnaryOp { expr, op } => match *expr {
            Expr::Exists { subquery, negated: false } => Expr::Exists { subquery, negated: true },
            other => Expr::UnaryOp { op, expr: Box::new(other) },
        },
        other => other,
    }
}

/// `trim([side] [[characters] FROM] text [, characters])`. The general parser forgets the side at a comma.
fn trim(parser: &mut Parser) -> Result<Expr, ParserError> {
    (0..2).for_each(|_| parser.advance_token());
    let has_side = [Keyword::BOTH, Keyword::LEADING, Keyword::TRAILING].iter().any(|side| parser.peek_keyword(*side));
    let trim_where = has_side.then(|| parser.parse_trim_where()).transpose()?;
    let began_with_from = parser.parse_keyword(Keyword::FROM);
    let (mut expr, mut trim_what) = (Box::new(parser.parse_expr()?), None);
    if !began_with_from && parser.parse_keyword(Keyword::FROM) {
        trim_what = Some(std::mem::replace(&mut expr, Box::new(parser.parse_expr()?)));
    }
    let has_list = parser.consume_token(&Token::Comma);
    let trim_characters = has_list.then(|| parser.parse_comma_separated(Parser::parse_expr)).transpose()?;
    parser.expect_token(&Token::RParen)?;
    Ok(Expr::Trim { expr, trim_where, trim_what, trim_characters })
}

/// The literals of intervals that the general parser misreads. It drops what stands before the string, and takes any
/// unit's name after it for a field, where PostgreSQL has only six and takes `days` for an alias.
fn interval(parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
    use Keyword::{DAY, HOUR, MINUTE, MONTH, SECOND, YEAR};
    let is_field = |token: &Token| matches!(token, Token::Word(word) if [YEAR, MONTH, DAY, HOUR, MINUTE, SECOND].contains(&word.keyword));
    let [_, second, third] = parser.peek_tokens_ref().map(|next| &next.token);
    match second {
        _ if is_string(second) && !is_field(third) => {
            parser.advance_token();
            Some(parser.parse_value().map(|value| {
                Expr::Interval(ast::Interval {
                    value: Box::new(Expr::Value(value)),
                    leading_field: None,
                    leading_precision: None,
                    last_field: None,
                    fractional_seconds_precision: None,
                })
            }))
        }
        Token::LParen if matches!(third, Token::Number(..)) => Some(typed_string(parser)),
        _ => None,
    }
}

fn is_string(token: &Token) -> bool {
    use Token::{DollarQuotedString, EscapedStringLiteral, SingleQuotedString, UnicodeStringLiteral};
    matches!(token, SingleQuotedString(_) | EscapedStringLiteral(_) | UnicodeStringLiteral(_) | DollarQuotedString(_))
}

fn typed_string(parser: &mut Parser) -> Result<Expr, ParserError> {
    let data_type = parser.parse_data_type()?;
    Ok(Expr::TypedString(ast::TypedString { data_type, value: parser.parse_value()?, uses_odbc_syntax: false }))
}

/// `> ALL ((SELECT …) UNION …)` and its kin, where the general parser stops after the first query.
fn quantified_over_set_operation(parser: &mut Parser, left: &Expr) -> Option<Result<Expr, ParserError>> {
    use ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let [sign, Token::Word(word), Token::LParen, Token::LParen] = parser.peek_tokens_ref().map(|next| &next.token)
    else {
        return None;
    };
    let signs = [
        (Token::Eq, Eq),
        (Token::Neq, NotEq),
        (Token::Lt, Lt),
        (Token::LtEq, LtEq),
        (Token::Gt, Gt),
        (Token::GtEq, GtEq),
    ];
    let (_, compare_op) = signs.into_iter().find(|(known, _)| known == sign)?;
    let quantifier = word.keyword;
    if ![Keyword::ALL, Keyword::ANY, Keyword::SOME].contains(&quantifier)
        || !holds_a_query(parser, 2)
        || !super::is_shallow(left)
    {
        return None;
    }
    (0..2).for_each(|_| parser.advance_token());
    let left = Box::new(left.clone());
    Some(subquery(parser).map(Box::new).map(|right| match quantifier {
        Keyword::ALL => Expr::AllOp { left, compare_op, right },
        _ => Expr::AnyOp { left, compare_op, right, is_some: quantifier == Keyword::SOME },
    }))
}

/// `[NOT] IN ((SELECT …), …)`, which the general parser takes for a subquery and then stumbles over the comma.
fn list_led_by_subquery(parser: &mut Parser, left: &Expr) -> Result<Option<Expr>, ParserError> {
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    let ahead: [_; 5] = parser.peek_tokens_ref().map(|next| &next.token);
    let negated = is(ahead[0], Keyword::NOT);
    let [word, Token::LParen, Token::LParen, first, ..] = ahead[usize::from(negated)..] else { return Ok(None) };
    if !is(word, Keyword::IN) || !is(first, Keyword::SELECT) || !super::is_shallow(left) {
        return Ok(None);
    }
    parser.maybe_parse(|parser| {
        (0..2 + usize::from(negated)).for_each(|_| parser.advance_token());
        let mut list = vec![parser.parse_expr()?];
        parser.expect_token(&Token::Comma)?;
        list.extend(parser.parse_comma_separated(Parser::parse_expr)?);
        parser.expect_token(&Token::RParen)?;
        Ok(Expr::InList { expr: Box::new(left.clone()), list, negated })
    })
}

/// Whether a word that starts an operand names a column or a table, rather than a function, a type or a construct.
fn is_name(word: &Word, next: &Token) -> bool {
    let continues_type =
        |next: &Word| matches!(next.keyword, Keyword::WITH | Keyword::WITHOUT | Keyword::PRECISION | Keyword::VARYING);
    match next {
        Token::LParen | Token::SingleQuotedString(_) | Token::EscapedStringLiteral(_) => false,
        Token::DollarQuotedString(_) | Token::Placeholder(_) | Token::Number(..) => false,
        _ if word.keyword == Keyword::NoKeyword => true,
        Token::Word(next) if continues_type(next) => false,
        _ => !is_reserved(&word.value),
    }
}
