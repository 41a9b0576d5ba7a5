//! Names, constants and ordinary calls, under arithmetic, comparisons, `IN`, `AND` and `OR`.

use sqlparser::ast::{self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Value};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::parse::dialect::is_name;

/// Operands inside one another. It is far below the limit at which the general parser refuses a statement.
const DEPTH_MAX: usize = 16;
/// Keywords that are called like any other function.
const CALLED: [Keyword; 6] =
    [Keyword::ABS, Keyword::COALESCE, Keyword::LEAST, Keyword::LOWER, Keyword::NULLIF, Keyword::UPPER];

/// Takes the next expression from the parser, if it is plain, and otherwise nothing.
pub fn expr(parser: &mut Parser) -> Option<Expr> {
    let mut reader = Reader { parser, at: parser.index() };
    let (expr, end) = (reader.above(0, 0)?, reader.at);
    // Any other token might go on with it.
    let has_ended = matches!(reader.peek(0), Token::Comma | Token::RParen | Token::SemiColon | Token::EOF)
        || reader.is_at(0, Keyword::WHERE);
    has_ended.then(|| (parser.index()..end).for_each(|_| parser.advance_token()))?;
    Some(expr)
}

struct Reader<'a> {
    parser: &'a Parser<'a>,
    at: usize,
}

impl<'a> Reader<'a> {
    /// An operand, and the operators after it that bind tighter than `floor`.
    fn above(&mut self, floor: u8, depth: usize) -> Option<Expr> {
        let mut left = (depth < DEPTH_MAX).then(|| self.operand(depth + 1))??;
        loop {
            let negated = self.is_at(0, Keyword::NOT);
            if self.is_at(negated.into(), Keyword::IN) && rank(Precedence::Between) > floor {
                self.at += 1 + usize::from(negated);
                left = Expr::InList { expr: left.into(), list: self.enclosed(depth + 1)?, negated };
            } else if let Some((op, own)) = operator(self.peek(0)).filter(|(_, own)| *own > floor) {
                self.at += 1;
                left = Expr::BinaryOp { left: left.into(), op, right: self.above(own, depth + 1)?.into() };
            } else {
                return Some(left);
            }
        }
    }

    fn operand(&mut self, depth: usize) -> Option<Expr> {
        if *self.peek(0) == Token::LParen {
            let [inside] = self.enclosed(depth)?.try_into().ok()?;
            return Some(Expr::Nested(inside.into()));
        }
        let TokenWithSpan { token, span } = self.take();
        let value = match token {
            Token::Number(digits, is_long) => Value::Number(digits.clone(), *is_long),
            Token::SingleQuotedString(text) => Value::SingleQuotedString(text.clone()),
            Token::Placeholder(name) => Value::Placeholder(name.clone()),
            Token::Minus => {
                let expr = self.above(rank(Precedence::AtTz), depth)?.into();
                return Some(Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr });
            }
            Token::Word(word) if is_name(word, self.peek(0)) => return Some(Expr::Identifier(word.to_ident(*span))),
            Token::Word(word) if word.keyword == Keyword::NoKeyword || CALLED.contains(&word.keyword) => {
                return Some(call(word.to_ident(*span), self.enclosed(depth)?));
            }
            _ => return None,
        };
        Some(Expr::Value(value.with_span(*span)))
    }

    /// `(expr, …)`
    fn enclosed(&mut self, depth: usize) -> Option<Vec<Expr>> {
        matches!(self.take().token, Token::LParen).then_some(())?;
        let mut items = vec![];
        loop {
            items.push(self.above(0, depth)?);
            match self.take().token {
                Token::Comma => {}
                Token::RParen => return Some(items),
                _ => return None,
            }
        }
    }

    fn take(&mut self) -> &'a TokenWithSpan {
        self.at += 1;
        self.parser.token_at(self.at - 1)
    }

    fn peek(&self, ahead: usize) -> &'a Token {
        &self.parser.token_at(self.at + ahead).token
    }

    fn is_at(&self, ahead: usize, keyword: Keyword) -> bool {
        matches!(self.peek(ahead), Token::Word(word) if word.keyword == keyword)
    }
}

fn rank(precedence: Precedence) -> u8 {
    PostgreSqlDialect {}.prec_value(precedence)
}

/// With its rank.
fn operator(token: &Token) -> Option<(BinaryOperator, u8)> {
    let (operator, precedence) = match token {
        Token::Mul => (BinaryOperator::Multiply, Precedence::MulDivModOp),
        Token::Div => (BinaryOperator::Divide, Precedence::MulDivModOp),
        Token::Mod => (BinaryOperator::Modulo, Precedence::MulDivModOp),
        Token::Plus => (BinaryOperator::Plus, Precedence::PlusMinus),
        Token::Minus => (BinaryOperator::Minus, Precedence::PlusMinus),
        Token::StringConcat => (BinaryOperator::StringConcat, Precedence::PgOther),
        Token::Eq => (BinaryOperator::Eq, Precedence::Eq),
        Token::Neq => (BinaryOperator::NotEq, Precedence::Eq),
        Token::Lt => (BinaryOperator::Lt, Precedence::Eq),
        Token::LtEq => (BinaryOperator::LtEq, Precedence::Eq),
        Token::Gt => (BinaryOperator::Gt, Precedence::Eq),
        Token::GtEq => (BinaryOperator::GtEq, Precedence::Eq),
        Token::Word(word) if word.keyword == Keyword::AND => (BinaryOperator::And, Precedence::And),
        Token::Word(word) if word.keyword == Keyword::OR => (BinaryOperator::Or, Precedence::Or),
        _ => return None,
    };
    Some((operator, rank(precedence)))
}

fn call(name: ast::Ident, args: Vec<Expr>) -> Expr {
    let args = args.into_iter().map(|arg| FunctionArg::Unnamed(FunctionArgExpr::Expr(arg))).collect();
    Expr::Function(ast::Function {
        name: name.into(),
        args: FunctionArguments::List(ast::FunctionArgumentList { args, duplicate_treatment: None, clauses: vec![] }),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: vec![],
    })
}
