//! Where a `character` meets other strings.
//!
//! `text` and `varchar` are one type here. PostgreSQL tells them apart in a comparison with a `character`, whose own trailing spaces never count:
//!
//! | `code = …` | PostgreSQL | Here |
//! |---|---|---|
//! | `'ab '`, or a `varchar` | ignores the space | it is trimmed |
//! | a `text`, such as `lower(name)` | counts it | it is left as it is |
//! | a column that is not known to be either, as in an old table | does one or the other | a row on which that matters is refused |

use exact::{Column, Error, Expr, Function, Result, Type};
use sqlparser::ast;

use super::call::argument_list;
use super::inline::has_definitions;
use super::naming::{query_position, unparenthesized};
use super::types::is_varchar;
use super::typing::Operand;
use super::{Argument, Binder};
use crate::{Name, TableColumn};

/// What can be told of PostgreSQL's type for something that is text here.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TextType {
    /// It takes the type of what it meets.
    Untyped,
    Varchar,
    Text,
    TextOrVarchar,
}

impl TextType {
    /// What it is where it meets nothing to take a type from: as a query's column, or as the subject of a `CASE`.
    pub fn settled(self) -> TextType {
        if self == TextType::Untyped { TextType::Text } else { self }
    }

    /// That of a relation's column, which is limited to so many characters.
    pub fn of(column: &TableColumn, max_chars: Option<u32>) -> TextType {
        TextType::declared(max_chars.map(|_| true).or(column.is_varchar))
    }

    /// That of something which is known to be a `varchar`, or not to be, or neither.
    pub fn declared(is_varchar: Option<bool>) -> TextType {
        match is_varchar {
            Some(true) => TextType::Varchar,
            Some(false) => TextType::Text,
            None => TextType::TextOrVarchar,
        }
    }

    /// That of a choice among values: that of the first which has a type, since each of them can be cast to each other.
    pub fn common(choices: &[TextType]) -> TextType {
        choices.iter().copied().find(|choice| *choice != TextType::Untyped).unwrap_or(TextType::Text)
    }
}

/// The functions whose result is one of their arguments' values.
const CHOICES: &str =
    "coalesce greatest least nullif min max mode percentile_disc lag lead first_value last_value nth_value";

/// The functions that give a `text[]`, whatever they are given.
const MAKE_TEXTS: &str = "string_to_array regexp_split_to_array regexp_match";

impl Binder<'_> {
    /// Whether a column of a query that has been bound is a `varchar` or a `text`, if that is known.
    pub(crate) fn is_varchar(&self, column: Column) -> Option<bool> {
        match self.declarations.text_type(&column.into()) {
            TextType::Varchar => Some(true),
            TextType::Text => Some(false),
            _ => None,
        }
    }

    /// The same for an argument that has just been bound, or for its members.
    pub(super) fn is_varchar_argument(&self, operand: &Operand, written: &ast::Expr) -> Option<bool> {
        let ty = match operand.ty()? {
            Type::Text => self.text_type(written),
            Type::Array(_) => self.text_type_of_members(written),
            _ => return None,
        };
        // A client's parameter that is a `varchar` says so.
        let is_known = ty != TextType::TextOrVarchar || matches!(unparenthesized(written), ast::Expr::Value(_));
        is_known.then_some(ty == TextType::Varchar)
    }

    /// That of an expression which has just been bound.
    pub(super) fn text_type(&self, expr: &ast::Expr) -> TextType {
        governor::checkpoint();
        let of_name = |path: &[ast::Ident]| match self.scopes.look_up(path) {
            _ if let Some(ty) = self.scopes.text_type_of_parameter(path) => ty,
            Ok(value) if path.len() == 1 => self.declarations.text_type_of_bare(value),
            Ok(value) => self.declarations.text_type(value),
            Err(_) => TextType::TextOrVarchar,
        };
        match unparenthesized(expr) {
            ast::Expr::Value(literal) => match &literal.value {
                ast::Value::Placeholder(name) => match self.typing.argument(name) {
                    Some(Argument::Varchar(_)) => TextType::Varchar,
                    _ => TextType::TextOrVarchar,
                },
                _ => TextType::Untyped,
            },
            ast::Expr::Identifier(name) => of_name(std::slice::from_ref(name)),
            ast::Expr::CompoundIdentifier(path) => of_name(path),
            ast::Expr::Collate { expr, .. } => self.text_type(expr),
            ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
                if is_varchar(data_type) {
                    TextType::Varchar
                } else {
                    TextType::Text
                }
            }
            ast::Expr::Subquery(query) => match query_position(query).and_then(|at| self.scalars.get(&at)) {
                Some(output) => self.declarations.text_type(&output.column.into()),
                None => TextType::TextOrVarchar,
            },
            ast::Expr::Function(call @ ast::Function { args: ast::FunctionArguments::List(list), .. })
                if has_definitions(&list.args) =>
            {
                self.declarations.result_type(call)
            }
            // These have no form for a `varchar`.
            ast::Expr::Function(call) if ["nullif", "min", "max"].iter().any(|name| is_called(call, name)) => {
                TextType::Text
            }
            ast::Expr::CompoundFieldAccess { root, .. } => self.text_type_of_members(root),
            ast::Expr::Function(call) if let Some(array) = first_argument(call, "unnest") => {
                self.text_type_of_members(array)
            }
            other => TextType::common(&Vec::from_iter(choices(other).into_iter().map(|it| self.text_type(it)))),
        }
    }

    /// That of a value which has just been bound, or of its members.
    pub(super) fn text_type_within(&self, ty: Type, written: &ast::Expr) -> TextType {
        match ty {
            Type::Text => self.text_type(written),
            _ if ty.member() == Some(Type::Text) => self.text_type_of_members(written),
            _ => TextType::TextOrVarchar,
        }
    }

    /// That of the members of an array which has just been bound.
    pub(super) fn text_type_of_members(&self, array: &ast::Expr) -> TextType {
        match unparenthesized(array) {
            ast::Expr::Array(array) => {
                TextType::common(&Vec::from_iter(array.elem.iter().map(|it| self.text_type(it))))
            }
            ast::Expr::Cast {
                data_type: ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(member, _)),
                ..
            } => {
                if is_varchar(member) {
                    TextType::Varchar
                } else {
                    TextType::Text
                }
            }
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) | ast::Expr::Subquery(_) => {
                self.text_type(array)
            }
            ast::Expr::CompoundFieldAccess { root, .. } => self.text_type_of_members(root),
            ast::Expr::Function(call) if let Some(member) = first_argument(call, "array_agg") => {
                self.text_type(member).settled()
            }
            ast::Expr::Function(call) if MAKE_TEXTS.split(' ').any(|name| is_called(call, name)) => TextType::Text,
            _ => TextType::TextOrVarchar,
        }
    }

    /// What [`Binder::row`] has made of a row, each member with its own.
    pub(super) fn with_text_types(&self, row: Vec<Operand>, written: &ast::Expr) -> Vec<(Operand, TextType)> {
        let members = if let ast::Expr::Tuple(members) = unparenthesized(written) {
            members
        } else {
            std::slice::from_ref(written)
        };
        row.into_iter().zip(members).map(|(member, written)| self.with_text_type(member, written)).collect()
    }

    /// The same for one value.
    pub(super) fn with_text_type(&self, operand: Operand, written: &ast::Expr) -> (Operand, TextType) {
        let ty = if operand.ty() == Some(Type::Text) { self.text_type(written) } else { TextType::Untyped };
        (operand, ty)
    }

    /// A `varchar` as a `character`, where it is both compared with one and shown.
    pub(super) fn as_character(&self, operand: Operand, written: &ast::Expr) -> Result<Operand> {
        match self.with_text_type(operand, written) {
            (Operand::Typed(value), TextType::Varchar) => value.cast(Type::BPCHAR).map(Operand::Typed),
            (_, TextType::TextOrVarchar) => {
                Err(Error::unsupported("nullif of a character and what may be a text or a varchar")
                    .with_hint("Cast it to one of those."))
            }
            (operand, _) => Ok(operand),
        }
    }

    /// An operand whose trailing spaces count even if it is a `character`, as those of a text that is matched to a pattern do.
    pub(super) fn padded(&mut self, written: &ast::Expr) -> Result<Operand> {
        match self.operand(written)? {
            Operand::Typed(value) if value.ty().is_character() => Ok(Expr::call(Function::Padded, vec![value])?.into()),
            other => Ok(other),
        }
    }
}

/// The two sides of a comparison, such that to compare them as text gives PostgreSQL's answer or none.
pub(super) fn comparable([left, right]: [(Operand, TextType); 2]) -> Result<Vec<Operand>> {
    match left.0.ty().is_some_and(Type::is_character) {
        true => beside(right, &left.0).map(|right| vec![left.0, right]),
        false => beside(left, &right.0).map(|left| vec![left, right.0]),
    }
}

/// A value as it is compared with the `other`.
pub(super) fn beside((operand, ty): (Operand, TextType), other: &Operand) -> Result<Operand> {
    let (value, character) = match (operand, other) {
        (Operand::Typed(value), Operand::Typed(other))
            if value.ty() == Type::Text && ty != TextType::Text && other.ty().is_character() =>
        {
            (value, other.clone().cast(Type::Text)?)
        }
        (operand, _) => return Ok(operand),
    };
    let trimmed = Expr::call(Function::TrimRight, vec![value.clone()])?;
    if ty != TextType::TextOrVarchar {
        return Ok(trimmed.into());
    }
    let refusal = Expr::call(Function::Unpadded, vec![value.clone()])?;
    // With the other side's columns in it, it could be no join's key.
    if !character.columns().is_empty() {
        return Ok(refusal.into());
    }
    // The spaces matter only if the constant sorts between the value without them and the value with them.
    let matters = Expr::all([
        Expr::call(Function::LessOrEqual, vec![trimmed, character.clone()])?,
        Expr::call(Function::Less, vec![character, value.clone()])?,
    ]);
    Expr::call(Function::Case, vec![matters, refusal, value]).map(Operand::Typed)
}

/// What an expression chooses among, in the order in which PostgreSQL looks at their types.
fn choices(expr: &ast::Expr) -> Vec<&ast::Expr> {
    match expr {
        ast::Expr::Case { conditions, else_result, .. } => {
            else_result.as_deref().into_iter().chain(conditions.iter().map(|branch| &branch.result)).collect()
        }
        ast::Expr::Function(call) if let Some(name) = CHOICES.split(' ').find(|name| is_called(call, name)) => {
            let arguments = argument_list(name, call).map(|(arguments, _)| arguments).unwrap_or_default();
            match name {
                "mode" | "percentile_disc" => call.within_group.iter().map(|key| &key.expr).collect(),
                // The second is a number of rows.
                "lag" | "lead" | "nth_value" => arguments.into_iter().step_by(2).collect(),
                _ => arguments,
            }
        }
        _ => Vec::new(),
    }
}

fn first_argument<'a>(call: &'a ast::Function, name: &str) -> Option<&'a ast::Expr> {
    is_called(call, name).then(|| argument_list(name, call).ok()?.0.first().copied()).flatten()
}

fn is_called(call: &ast::Function, name: &str) -> bool {
    Name::of_relation(&call.name).text.trim_start_matches("pg_catalog.") == name
}
