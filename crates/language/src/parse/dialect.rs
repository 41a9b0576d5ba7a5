//! PostgreSQL's dialect, with a bound on the parser's work, short cuts for constants, and some corrections.

use std::any::TypeId;
use std::cell::Cell;

use sqlparser::ast::Expr;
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
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        prec_value(precedence: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_array_typedef_with_brackets() -> bool;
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
            [Token::Word(word), next] if is_name(word, next) => Some(parser.parse_identifier().map(Expr::Identifier)),
            // A sign binds tighter than any operator but a cast.
            [Token::Minus, _] => {
                parser.advance_token();
                let operand = parser.parse_subexpr(POSTGRES.prec_value(Precedence::AtTz));
                Some(operand.map(|expr| Expr::UnaryOp { op: sqlparser::ast::UnaryOperator::Minus, expr: expr.into() }))
            }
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
            return list_led_by_subquery(parser, left).transpose();
        };
        // The left side has to be copied, which takes stack in proportion to its depth.
        if !super::is_shallow(left) {
            return Some(Err(ParserError::RecursionLimitExceeded));
        }
        Some(parser.parse_subexpr(precedence).map(|right| make(Box::new(left.clone()), Box::new(right))))
    }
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
