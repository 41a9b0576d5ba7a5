//! The few places where the trailing spaces of a [`character`](super::character) parameter count.
//!
//! PostgreSQL cuts them when it casts the value to `text`, as nearly every function has it do. `concat`, the left side of
//! `LIKE` and `~`, the client and a new table take it as it is. A parameter that stands right there keeps its spaces.
//! One that may have got there through a choice or a subquery has lost them on the way, and is refused.

use exact::{Error, Expr, Function, Result, Type};
use sqlparser::ast::{self, SelectItem};

use super::naming::unparenthesized;
use super::query::BoundQuery;
use super::typing::Operand;
use super::{Argument, Binder};
use crate::Recipient;

impl Binder<'_> {
    /// The arguments of a call.
    pub(super) fn operands<'e>(
        &mut self,
        function: &Function,
        args: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Vec<Operand>> {
        let operand = |(place, arg)| match (function, place) {
            (Function::Concat, _) | (Function::ConcatWith, 1..) | (Function::Like | Function::ILike, 0) => {
                self.padded(arg)
            }
            _ => self.operand(arg),
        };
        args.into_iter().enumerate().map(operand).collect()
    }

    /// An operand whose trailing spaces count.
    pub(super) fn padded(&mut self, expr: &ast::Expr) -> Result<Operand> {
        let operand = self.operand(expr)?;
        if self.has_padding() && self.text_type(expr).may_be_character() {
            return self.with_its_spaces(Some(expr)).map(Operand::Typed);
        }
        Ok(operand)
    }

    /// The `rows` of a whole query, as its recipient gets them.
    pub(super) fn with_padded_outputs(&mut self, query: &ast::Query, mut rows: BoundQuery) -> Result<BoundQuery> {
        let is_shown = self.recipient == Recipient::Client;
        if !self.has_padding() || !(is_shown || self.folded_cases.is_some()) {
            return Ok(rows);
        }
        let items = query.body.as_select().filter(|_| is_shown).into_iter().flat_map(|select| &select.projection);
        let mut written = items
            .map_while(|item| match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
                _ => None,
            })
            .fuse();
        for output in &mut rows.outputs {
            let written = written.next();
            if self.declarations.text_type(&output.column.into()).may_be_character() {
                let value = self.with_its_spaces(written)?;
                output.column = self.builder.compute(&mut rows.plan, value);
            }
        }
        rows.plan = rows.plan.keep(rows.outputs.iter().map(|output| output.column).collect());
        Ok(rows)
    }

    fn has_padding(&self) -> bool {
        self.typing.has_characters
            && self.typing.arguments.iter().any(|it| matches!(it, Argument::Character(text) if text.ends_with(' ')))
    }

    fn with_its_spaces(&mut self, character: Option<&ast::Expr>) -> Result<Expr> {
        self.typing.shows_padding = true;
        if let Some(ast::Expr::Value(literal)) = character.map(unparenthesized) {
            match &literal.value {
                ast::Value::NationalStringLiteral(text) => return Expr::quoted(text, Type::Text),
                ast::Value::Placeholder(name) if let Some(Argument::Character(text)) = self.typing.argument(name) => {
                    return Expr::quoted(text, Type::Text);
                }
                _ => {}
            }
        }
        Err(Error::unsupported("this use of a character parameter with trailing spaces")
            .with_hint("Bind it as text, or cast it to text."))
    }
}
