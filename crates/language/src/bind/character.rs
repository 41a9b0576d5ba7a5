//! Values of type `character`, which we lack, and which yet come as `N'…'` and as a client's parameters.
//!
//! They are text here, and end in no space, [with few exceptions](super::padding).
//! What is left to do is to ignore the trailing spaces of the other side of
//! a comparison, as PostgreSQL does unless that side is a `text`:
//!
//! | `N'ab' = …` | PostgreSQL | Here |
//! |---|---|---|
//! | `'ab '`, or a `varchar` | ignores the space | it is trimmed |
//! | a `text`, such as `lower(code)` | counts it | it is left as it is |
//! | a column that is not known to be either, as in an old table | does one or the other | a row on which that matters is refused |
//!
//! A `character` that a choice or a set operator hands on is not followed exactly, so trailing spaces that meet
//! it are refused too, unless the value is only shown to the client. A statement that has no `character` is bound as if
//! this module were not there.

use algebra::Plan;
use exact::{Column, Expr, Function, Result, Type};
use sqlparser::ast;

use super::call::argument_list;
use super::naming::{query_position, unparenthesized};
use super::order::Consumer;
use super::types::is_varchar;
use super::typing::Operand;
use super::{Argument, Binder};
use crate::{Name, Recipient, TableColumn};

/// What can be told of PostgreSQL's type for something that is text here.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TextType {
    Character,
    /// A `character` that a choice or a set operator has made of several values.
    ChosenCharacter,
    /// A `character`, unless what it has met has made a `text` of it.
    MaybeCharacter,
    /// It takes the type of what it meets.
    Untyped,
    Varchar,
    Text,
    TextOrVarchar,
}

impl TextType {
    pub fn may_be_character(self) -> bool {
        matches!(self, TextType::Character | TextType::ChosenCharacter | TextType::MaybeCharacter)
    }

    /// What it is where it meets nothing to take a type from: as a query's column, or as the subject of a `CASE`.
    pub fn settled(self) -> TextType {
        if self == TextType::Untyped { TextType::Text } else { self }
    }

    /// That of a relation's column, which is limited to so many characters.
    pub fn of(column: &TableColumn, max_chars: Option<u32>) -> TextType {
        match max_chars.map(|_| true).or(column.is_varchar) {
            Some(true) => TextType::Varchar,
            Some(false) => TextType::Text,
            None => TextType::TextOrVarchar,
        }
    }

    /// That of a choice among values: that of the first which has a type, since each of them can be cast to each other.
    pub fn common(choices: &[TextType]) -> TextType {
        match choices.iter().find(|choice| **choice != TextType::Untyped) {
            Some(TextType::Character) => TextType::ChosenCharacter,
            Some(first) => *first,
            None => TextType::Text,
        }
    }
}

/// The functions whose result is one of their arguments' values.
const CHOICES: &str =
    "coalesce greatest least nullif min max mode percentile_disc lag lead first_value last_value nth_value";

impl Binder<'_> {
    /// Whether a column of a query that has been bound is a `varchar` or a `text`, if that is known.
    pub(crate) fn is_varchar(&self, column: Column) -> Option<bool> {
        match self.declarations.text_type(&column.into()) {
            TextType::Varchar => Some(true),
            TextType::Text => Some(false),
            _ => None,
        }
    }

    /// That of a side of a comparison, once both are bound. It is not worked out unless there is a `character`.
    pub(super) fn text_type(&self, expr: &ast::Expr) -> TextType {
        if self.typing.has_characters { self.text_type_as_written(expr) } else { TextType::TextOrVarchar }
    }

    /// That of an expression which has just been bound.
    pub(super) fn text_type_as_written(&self, expr: &ast::Expr) -> TextType {
        governor::checkpoint();
        let of_name = |path: &[ast::Ident]| match self.scopes.look_up(path) {
            Ok(value) if path.len() == 1 => self.declarations.text_type_of_bare(value),
            Ok(value) => self.declarations.text_type(value),
            Err(_) => TextType::TextOrVarchar,
        };
        match unparenthesized(expr) {
            ast::Expr::Value(literal) => match &literal.value {
                ast::Value::NationalStringLiteral(_) => TextType::Character,
                ast::Value::Placeholder(name) => match self.typing.argument(name) {
                    Some(Argument::Character(_)) => TextType::Character,
                    _ => TextType::TextOrVarchar,
                },
                _ => TextType::Untyped,
            },
            ast::Expr::Identifier(name) => of_name(std::slice::from_ref(name)),
            ast::Expr::CompoundIdentifier(path) => of_name(path),
            ast::Expr::Collate { expr, .. } => self.text_type_as_written(expr),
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
            other => {
                let types: Vec<_> =
                    choices(other).into_iter().map(|choice| self.text_type_as_written(choice)).collect();
                // These have no form for a `varchar`.
                match matches!(other, ast::Expr::Function(call) if ["nullif", "min", "max"].iter().any(|name| is_called(call, name)))
                {
                    true if types.iter().any(|ty| ty.may_be_character()) && !types.contains(&TextType::Text) => {
                        TextType::MaybeCharacter
                    }
                    true => TextType::Text,
                    false => TextType::common(&types),
                }
            }
        }
    }

    /// What [`Binder::row`] has made of a row, each member with its own.
    pub(super) fn with_text_types(&self, row: Vec<Operand>, written: &ast::Expr) -> Vec<(Operand, TextType)> {
        let members = if let ast::Expr::Tuple(members) = unparenthesized(written) {
            members
        } else {
            std::slice::from_ref(written)
        };
        row.into_iter().zip(members.iter().map(|member| self.text_type(member))).collect()
    }

    /// The value of an expression. If it is a `character` that is chosen among other values, those may end in no space.
    pub(super) fn unpadded_if_character(&self, expr: &ast::Expr, value: Expr) -> Result<Expr> {
        let may_be_padded = |choice: &&ast::Expr| match unparenthesized(choice) {
            ast::Expr::Value(ast::ValueWithSpan { value, .. }) if !matches!(value, ast::Value::Placeholder(_)) => {
                value.clone().into_string().is_some_and(|text| text.ends_with(' '))
            }
            other => !self.text_type(other).may_be_character(),
        };
        if !self.text_type(expr).may_be_character() || !choices(expr).iter().any(may_be_padded) {
            return Ok(value);
        }
        match value {
            // The second is compared, and never given.
            Expr::Call { function: Function::NullIf, args, .. } => {
                Expr::call(Function::NullIf, args.into_iter().map(unpadded).collect::<Result<_>>()?)
            }
            value => unpadded(value),
        }
    }

    /// The two sides of a comparison, such that to compare them as text gives PostgreSQL's answer or none.
    pub(super) fn comparable(&mut self, sides: [(Operand, TextType); 2]) -> Result<Vec<Operand>> {
        let [(left, of_left), (right, of_right)] = sides;
        Ok(match (of_left.may_be_character(), of_right.may_be_character()) {
            (true, false) => {
                let right = self.beside_character((right, of_right), (&left, of_left))?;
                vec![left, right]
            }
            (false, true) => vec![self.beside_character((left, of_left), (&right, of_right))?, right],
            _ => vec![left, right],
        })
    }

    fn beside_character(&mut self, side: (Operand, TextType), character: (&Operand, TextType)) -> Result<Operand> {
        let ((operand, ty), (character, of_character)) = (side, character);
        let is_text = |operand: &Operand| operand.ty().is_none_or(|ty| ty == Type::Text);
        if ty == TextType::Text || !is_text(&operand) || !is_text(character) {
            return Ok(operand);
        }
        let value = self.typing.typed(operand, Type::Text)?;
        if of_character != TextType::Character {
            return unpadded(value).map(Operand::Typed);
        }
        let trimmed = Expr::call(Function::TrimRight, vec![self.builder.copy_expr(&value)?])?;
        if ty != TextType::TextOrVarchar {
            return Ok(trimmed.into());
        }
        // The spaces matter only if the constant sorts between the value without them and the value with them.
        let constant = self.typing.typed(character.clone(), Type::Text)?;
        let matters = Expr::all([
            Expr::call(Function::LessOrEqual, vec![trimmed, constant.clone()])?,
            Expr::call(Function::Less, vec![constant, self.builder.copy_expr(&value)?])?,
        ]);
        let refusal = unpadded(self.builder.copy_expr(&value)?)?;
        Expr::call(Function::Case, vec![matters, refusal, value]).map(Operand::Typed)
    }

    /// Lifts the refusal of trailing spaces from those of the whole query's columns that it is not sorted by, and that are
    /// still `character`s. A cast to another type would have cut the spaces.
    pub(super) fn show_padded(
        &self,
        plan: &mut Plan,
        columns: &[Column],
        types: &[TextType],
        sorted_by: &[usize],
        consumer: Consumer,
    ) {
        if self.typing.has_characters && consumer == Consumer::Client && self.recipient == Recipient::Client {
            let is_shown = |place: &usize| types[*place] == TextType::ChosenCharacter && !sorted_by.contains(place);
            allow_padding(plan, (0..types.len()).filter(is_shown).map(|place| columns[place]).collect());
        }
    }

    /// A side of a set operation whose result is of the `common` type.
    pub(super) fn side_among(&mut self, operand: Operand, ty: TextType, common: TextType) -> Result<Operand> {
        let may_be_cut =
            matches!(ty, TextType::ChosenCharacter | TextType::MaybeCharacter) && common != TextType::ChosenCharacter;
        if may_be_cut && self.recipient == Recipient::Client {
            // It is then read, so [`allow_padding`] leaves it its refusal.
            unpadded(self.typing.typed(operand, Type::Text)?).map(Operand::Typed)
        } else if common.may_be_character() {
            self.among_characters(operand, ty)
        } else {
            Ok(operand)
        }
    }

    /// One of several values that may be compared as `character`s. If it ends in a space, that is refused.
    pub(super) fn among_characters(&mut self, operand: Operand, ty: TextType) -> Result<Operand> {
        match operand {
            _ if ty.may_be_character() => Ok(operand),
            Operand::Untyped(ref literal) if !literal.text.as_ref().is_some_and(|text| text.ends_with(' ')) => {
                Ok(operand)
            }
            _ => unpadded(self.typing.typed(operand, Type::Text)?).map(Operand::Typed),
        }
    }
}

/// The value, which is refused if it is a text that ends in a space.
pub(super) fn unpadded(value: Expr) -> Result<Expr> {
    if value.ty() == Type::Text { Expr::call(Function::Unpadded, vec![value]) } else { Ok(value) }
}

/// Lets these columns end in spaces. Nothing above the plan may read them, and PostgreSQL shows such spaces as they are.
fn allow_padding(plan: &mut Plan, mut shown: Vec<Column>) {
    match plan {
        Plan::Keep { .. } | Plan::Limit { .. } => {}
        Plan::Sort { keys, .. } => shown.retain(|column| keys.iter().all(|key| key.column != *column)),
        Plan::Extend { column, value, .. } => {
            // The other choices have compared their values, which takes the spaces into account.
            if shown.contains(column)
                && let Expr::Call { function: Function::Unpadded, args, .. } = value
                && let Expr::Column(_) | Expr::Call { function: Function::Case | Function::Coalesce, .. } = args[0]
            {
                *value = args.remove(0);
            }
            let read = value.columns();
            shown.retain(|column| !read.contains(column));
        }
        Plan::Union { inputs, columns } => {
            for input in inputs {
                let own = input.columns().into_iter().zip(&*columns).filter(|(_, column)| shown.contains(column));
                allow_padding(input, own.map(|(own, _)| own).collect());
            }
            return;
        }
        _ => return,
    }
    allow_padding(plan.inputs_mut().remove(0), shown);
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

fn is_called(call: &ast::Function, name: &str) -> bool {
    Name::of_relation(&call.name).text.trim_start_matches("pg_catalog.") == name
}
