//! How a statement's texts become dates.

use std::ops::ControlFlow;

use exact::{Code, DateOrder, Error, Expr, Result, Type, Value};
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::Binder;
use super::call::type_of_cast_named;
use super::membership::array_members;
use super::types::declared;
use crate::{Name, Step};

const UNDER_DMY: &str = "under DateStyle DMY,";

/// A plan knows no session, so a cast in it always reads the month first, and so does all SQL that is stored.
/// All but the first of these are for a session that has the day first.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Dates {
    #[default]
    MonthFirst,
    /// So are literals and arguments read. A cast of any other text is refused.
    DayFirst,
    /// A literal or an argument whose order matters is refused too.
    Unambiguous,
    /// The month is first, since only stored SQL can have such a date. But a sweep's input is the session's, wherever it is cast.
    AsStored,
}

fn is_dated(ty: Type) -> bool {
    matches!(ty, Type::Date | Type::Timestamp | Type::Timestamptz)
}

/// Whether some run of numbers in the text, such as `01/04` or `1.4.2026`, begins with what can be a day and a month.
/// A band or a fraction, such as `18-25` or `1.05`, does not.
pub(super) fn may_have_a_day_first(text: &str) -> bool {
    const SIGNS: [char; 5] = ['/', '-', '.', ',', ' '];
    text.split(|it: char| !it.is_ascii_digit() && !SIGNS.contains(&it)).any(|run| {
        let mut numbers = run.split(SIGNS).filter(|it| !it.is_empty()).map(str::parse::<u32>);
        matches!((numbers.next(), numbers.next()), (Some(Ok(1..=31)), Some(Ok(1..=31))))
            && (run.contains('/') || numbers.next().is_some())
    })
}

fn refusal_of_cast() -> Error {
    Error::unsupported(format_args!("{UNDER_DMY} a cast that may read a date from text"))
        .with_hint("Use to_date(text, 'DD/MM/YYYY') or to_timestamp, or RESET DateStyle for this statement.")
}

impl Dates {
    /// As a subquery's alias, it says that the subquery is a view's. No name of a user's has a NUL.
    pub const STORED: &str = "\0stored SQL";

    /// Whether a statement has failed for what it would mean with the day first.
    pub fn is_refusal(error: &Error) -> bool {
        error.code == Code::UNSUPPORTED && error.message.contains(UNDER_DMY)
    }

    /// Fails if the text is another value of this type when the day comes first.
    pub fn check_unambiguous(text: &str, ty: Type) -> Result<()> {
        if !is_dated(ty) || DateOrder::DayFirst.read(text, ty).ok() == DateOrder::MonthFirst.read(text, ty).ok() {
            return Ok(());
        }
        let what = format!("{UNDER_DMY} \"{text}\" in a definition, or in a statement that reads more than tables,");
        Err(Error::unsupported(what).with_hint("Write a date as 2026-04-01, or RESET DateStyle for this statement."))
    }

    /// The same for a string of any type, which may be an array's.
    pub(crate) fn check_untyped(text: String) -> Result<()> {
        let mut parts = array_members(&text).into_iter().flatten().flatten().chain([text]);
        parts.try_for_each(|part| Dates::check_unambiguous(&part, Type::Timestamptz))
    }

    /// For a part of the statement that is known to be stored.
    pub fn in_stored_text(self) -> Dates {
        if self == Dates::MonthFirst { self } else { Dates::AsStored }
    }

    pub(super) fn quoted(self, text: &str, ty: Type) -> Result<Expr> {
        match self {
            _ if !is_dated(ty) => {}
            Dates::DayFirst => return Ok(Expr::Literal(DateOrder::DayFirst.read(text, ty)?, ty)),
            Dates::Unambiguous => Dates::check_unambiguous(text, ty)?,
            Dates::AsStored | Dates::MonthFirst => {}
        }
        Expr::quoted(text, ty)
    }

    /// `inputs` are those of a sweep that are texts. A computed text may have a part of any.
    pub(super) fn cast<'a>(self, value: Expr, ty: Type, mut inputs: impl Iterator<Item = &'a str>) -> Result<Expr> {
        let is_harmless = |input: &str| {
            !input.contains(|sign: char| sign.is_ascii_digit()) || DateOrder::Undeclared.read(input, ty).is_ok()
        };
        match &value {
            _ if self == Dates::MonthFirst || value.ty() != Type::Text || !is_dated(ty) => value.cast(ty),
            Expr::Literal(text, _) => {
                let Some(text) = text.to_text(Type::Text) else { return Ok(Expr::null(ty)) };
                if self == Dates::AsStored && inputs.any(|input| input == text) { Dates::Unambiguous } else { self }
                    .quoted(&text, ty)
            }
            _ if self == Dates::AsStored && inputs.all(is_harmless) => value.cast(ty),
            _ => Err(refusal_of_cast()),
        }
    }
}

impl Binder<'_> {
    /// The calls and questions in `FROM` that it has bound outside stored SQL, if dates have to be unambiguous.
    pub fn own_calls(&self) -> std::collections::BTreeSet<String> {
        self.own_calls.lock().expect("nothing panics with it").clone()
    }

    pub(super) fn note_call(&self, name: &str) {
        if self.typing.dates == Dates::Unambiguous {
            self.own_calls.lock().expect("nothing panics with it").insert(name.to_owned());
        }
    }

    /// Refuses a value for a capture's parameter as a cast of it would here, if the capture has such a cast.
    pub(super) fn check_date_of_parameter(&self, parameter: &str, value: &Value) -> Result<()> {
        let Value::Text(text) = value else { return Ok(()) };
        let is_the_sessions = match self.typing.dates {
            Dates::MonthFirst => false,
            Dates::AsStored => self.typing.text_inputs().any(|input| input == &**text),
            Dates::DayFirst | Dates::Unambiguous => true,
        };
        if is_the_sessions && self.relations.casts_to_date(parameter) {
            Dates::check_unambiguous(text, Type::Timestamptz)?;
        }
        Ok(())
    }

    /// Binds a part of the statement, which may be stored SQL.
    pub(super) fn with_dates_of<T>(&mut self, is_stored: bool, bind: impl FnOnce(&mut Self) -> T) -> T {
        let around = self.typing.dates;
        self.typing.dates = if is_stored { around.in_stored_text() } else { around };
        let bound = bind(self);
        self.typing.dates = around;
        bound
    }
}

impl Step {
    /// Fails if [`Dates::Unambiguous`] would refuse it over columns of any types. A named scenario's statement is bound anew for each
    /// capture, so it has none yet. Its questions and calls in `FROM` are left out.
    pub fn check_unambiguous(&self) -> Result<()> {
        // Parents come first, and note the strings that they take as texts.
        let mut texts: Vec<*const ast::Expr> = vec![];
        let string =
            |part: &ast::Expr| if let ast::Expr::Value(it) = part { it.value.clone().into_string() } else { None };
        let mut check = |part: &ast::Expr| {
            match part {
                ast::Expr::Value(_) if !texts.contains(&&raw const *part) => {
                    string(part).map_or(Ok(()), Dates::check_untyped)?
                }
                ast::Expr::TypedString(typed) => {
                    typed.value.value.clone().into_string().map_or(Ok(()), Dates::check_untyped)?
                }
                ast::Expr::BinaryOp { left, op: ast::BinaryOperator::StringConcat, right } => {
                    texts.extend([&raw const **left, &raw const **right]);
                }
                ast::Expr::Cast { expr, data_type, .. } => match type_or_members(data_type) {
                    Some(Type::Text) => texts.push(&raw const **expr),
                    ty => check_cast(expr, ty)?,
                },
                ast::Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
                    if let [FunctionArg::Unnamed(FunctionArgExpr::Expr(first)), rest @ ..] = &list.args[..] =>
                {
                    match (Name::of_relation(name).text.trim_start_matches("pg_catalog."), rest) {
                        ("to_date" | "to_timestamp", [_]) => texts.push(first),
                        (name, _) => check_cast(first, type_of_cast_named(name))?,
                    }
                }
                _ => {}
            }
            Ok(())
        };
        let visit = |part: &ast::Expr| check(part).map_or_else(ControlFlow::Break, ControlFlow::Continue);
        ast::visit_expressions(&self.verb, visit).break_value().map_or(Ok(()), Err)
    }
}

fn type_or_members(written: &ast::DataType) -> Option<Type> {
    use ast::ArrayElemTypeDef::SquareBracket;
    match written {
        ast::DataType::Array(SquareBracket(member, _)) => type_or_members(member),
        _ => declared(written).ok().map(|(ty, _)| ty),
    }
}

/// A literal is checked by itself.
fn check_cast(operand: &ast::Expr, to: Option<Type>) -> Result<()> {
    match operand {
        ast::Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)) => Ok(()),
        ast::Expr::TypedString(_) => Ok(()),
        ast::Expr::Array(array) => array.elem.iter().try_for_each(|member| check_cast(member, to)),
        _ if to.is_some_and(is_dated) => Err(refusal_of_cast()),
        _ => Ok(()),
    }
}
