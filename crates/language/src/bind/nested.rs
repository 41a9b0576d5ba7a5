//! The syntax of JSON and arrays: operators, `ARRAY`, subscripts, and rows that are taken whole.

use exact::{Code, Coercion, Error, Expr, Function, Result, Type, Value};
use sqlparser::ast::{self, AccessExpr, BinaryOperator, FunctionArg, FunctionArgExpr, FunctionArguments, Subscript};

use super::Binder;
use super::aggregate::no_such_function;
use super::call::plain_arguments;
use super::naming::unparenthesized;
use super::scope::CHECK;
use super::typing::Operand;
use crate::build::expr::{is_null, not};
use crate::syntax::start;

pub(super) fn operator(op: &BinaryOperator) -> Option<Function> {
    Some(match op {
        BinaryOperator::Arrow => Function::Field,
        BinaryOperator::LongArrow => Function::FieldText,
        BinaryOperator::HashArrow => Function::Path,
        BinaryOperator::HashLongArrow => Function::PathText,
        BinaryOperator::HashMinus => Function::JsonbDeletePath,
        BinaryOperator::Question => Function::HasKey,
        BinaryOperator::QuestionPipe => Function::HasAnyKey,
        BinaryOperator::QuestionAnd => Function::HasAllKeys,
        BinaryOperator::AtArrow => Function::Contains,
        BinaryOperator::ArrowAt => Function::ContainedBy,
        BinaryOperator::PGOverlap => Function::Overlaps,
        BinaryOperator::PGBitwiseShiftLeft => Function::Before,
        BinaryOperator::PGBitwiseShiftRight => Function::After,
        BinaryOperator::Custom(symbol) => [Function::EndsNoLater, Function::StartsNoSooner, Function::Adjacent]
            .into_iter()
            .find(|it| it.name() == symbol)?,
        _ => return None,
    })
}

/// The type that a function's name says it is for, and the rest of that name.
pub(super) fn json_family(name: &str) -> Option<(Type, &str)> {
    let of = |prefix, ty| name.strip_prefix(prefix).map(|rest| (ty, rest));
    of("jsonb_", Type::Jsonb).or_else(|| of("json_", Type::Json))
}

/// The same, if it is one of those functions of JSON that need more than their row in the table.
pub(super) fn json_rule(name: &str) -> Option<(Type, &str)> {
    match name {
        "to_json" | "row_to_json" | "array_to_json" => Some((Type::Json, "to")),
        "to_jsonb" => Some((Type::Jsonb, "to")),
        _ => json_family(name).filter(|(ty, rest)| match *rest {
            "build_array" | "build_object" | "extract_path" | "extract_path_text" => true,
            "contains" | "contained" | "delete" | "delete_path" | "set" | "insert" => *ty == Type::Jsonb,
            _ => false,
        }),
    }
}

pub(super) fn text(text: &str) -> Expr {
    Expr::Literal(Value::Text(text.into()), Type::Text)
}

/// The type of arrays of a value's type.
pub(super) fn array_of(member: Type) -> Result<Type> {
    let refusal = || match member {
        Type::Range(_) => Error::unsupported("an array of ranges").with_hint("Cast them to text."),
        _ => exact::several_dimensions(),
    };
    member.array().ok_or_else(refusal)
}

/// Fails for a type whose values SQL cannot group or sort.
pub(super) fn check_comparable(ty: Type) -> Result<()> {
    if ty.is_comparable() {
        return Ok(());
    }
    Err(Error::new(
        Code::UNKNOWN_FUNCTION,
        format!("could not identify an equality or ordering operator for type {ty}"),
    )
    .with_hint("Cast it to jsonb or to text."))
}

impl Binder<'_> {
    /// `ARRAY[…]`. A cast around it gives its members their type.
    pub(super) fn array_constructor(
        &mut self,
        members: &[ast::Expr],
        cast: Option<(Type, Option<u32>)>,
    ) -> Result<Expr> {
        let mut operands = members.iter().map(|member| self.operand(member)).collect::<Result<Vec<_>>>()?;
        operands.iter().filter_map(Operand::ty).try_for_each(|ty| array_of(ty).map(drop))?;
        let members = match cast {
            Some((ty, _)) if operands.is_empty() => return Expr::quoted("{}", ty),
            None if operands.is_empty() => {
                return Err(Error::new(Code::new(b"42P18"), "cannot determine type of empty array")
                    .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[]."));
            }
            Some((ty, max_chars)) => {
                let cast = operands.drain(..).map(|member| self.typing.cast(member, (ty.innermost(), max_chars)));
                cast.collect::<Result<_>>()?
            }
            None => self.typing.unify(operands, "ARRAY")?,
        };
        let array = Expr::call(Function::MakeArray, members)?;
        cast.into_iter().try_fold(array, |array, (ty, _)| array.cast(ty))
    }

    /// `value[…]`, of an array or a `jsonb`.
    pub(super) fn subscripted(&mut self, root: &ast::Expr, chain: &[AccessExpr]) -> Result<Expr> {
        let subscripts = chain.iter().map(|access| match access {
            AccessExpr::Subscript(subscript) => Ok(subscript),
            AccessExpr::Dot(_) => Err(Error::unsupported("a field of a row value")),
        });
        let (subscripts, value) = (subscripts.collect::<Result<Vec<_>>>()?, self.expr(root)?);
        let mismatch = |message: String| Err(Error::new(Code::TYPE_MISMATCH, message));
        let mut place = |written: Option<&ast::Expr>, otherwise: i32| {
            let Some(written) = written else { return Ok(Expr::integer(otherwise.into())) };
            let operand = self.operand(written)?;
            match self.typing.typed(operand, if value.ty() == Type::Jsonb { Type::Text } else { Type::Int4 })? {
                step if value.ty() == Type::Jsonb && matches!(step.ty(), Type::Int2 | Type::Int4 | Type::Text) => {
                    step.cast(Type::Text)
                }
                step if value.ty() == Type::Jsonb => mismatch(format!("subscript type {} is not supported", step.ty())),
                place if place.ty().coercion(Type::Int4).is_some_and(|it| it <= Coercion::Assignment) => {
                    place.cast(Type::Int4)
                }
                _ => mismatch("array subscript must have type integer".into()),
            }
        };
        let (function, places) = match (value.ty(), &subscripts[..]) {
            (Type::Jsonb, _) => {
                let steps = subscripts.iter().map(|subscript| match subscript {
                    Subscript::Index { index } => place(Some(index), 0),
                    Subscript::Slice { .. } => mismatch("jsonb subscript does not support slices".into()),
                });
                (Function::Path, vec![Expr::call(Function::MakeArray, steps.collect::<Result<_>>()?)?])
            }
            (Type::Array(_), [Subscript::Index { index }]) => (Function::Element, vec![place(Some(index), 0)?]),
            (Type::Array(_), [Subscript::Slice { lower_bound, upper_bound, stride: None }]) => {
                (Function::Slice, vec![place(lower_bound.as_ref(), 1)?, place(upper_bound.as_ref(), i32::MAX)?])
            }
            (Type::Array(_), _) => return Err(exact::several_dimensions()),
            (ty, _) => return mismatch(format!("cannot subscript type {ty} because it does not support subscripting")),
        };
        Expr::call(function, std::iter::once(value).chain(places).collect())
    }

    /// A call of one of those functions of JSON that need more than their row in the table. None, for any other.
    pub(super) fn json_function(&mut self, name: &str, call: &ast::Function) -> Result<Option<Expr>> {
        let Some((ty, rest)) = json_rule(name) else { return Ok(None) };
        Ok(Some(match rest {
            "to" | "build_array" | "build_object" => {
                let function = if ty == Type::Json && rest == "to" { Function::ToJson } else { Function::named(name)? };
                let values = match if name == "row_to_json" { self.row_of_one_column(call)? } else { None } {
                    Some(row) => vec![row],
                    None => self.json_arguments(name, call, ty)?,
                };
                let is_array = |value: &Expr| value.ty().member().is_some();
                match &values[..] {
                    [] if rest != "to" => Expr::quoted(if rest == "build_array" { "[]" } else { "{}" }, ty)?,
                    [_, _] if name.ends_with("_to_json") => {
                        return Err(Error::unsupported(format_args!("{name} with line feeds")));
                    }
                    [one]
                        if (name == "row_to_json" && one.ty() != ty) || (name == "array_to_json" && !is_array(one)) =>
                    {
                        return Err(no_such_function(name, one.ty().name()));
                    }
                    _ => self.typing.dates.call(function, values)?,
                }
            }
            "extract_path" | "extract_path_text" => {
                let written = plain_arguments(name, call)?;
                let types = std::iter::once(ty).chain(std::iter::repeat(Type::Text));
                let typed = written.iter().zip(types).map(|(written, ty)| self.argument_of_type(name, written, ty));
                let mut path = typed.collect::<Result<Vec<_>>>()?;
                if path.len() < 2 {
                    return Err(no_such_function(name, "…").with_hint("It takes a value, and then each step."));
                }
                let (value, function) =
                    (path.remove(0), if rest == "extract_path" { Function::Path } else { Function::PathText });
                Expr::call(function, vec![value, Expr::call(Function::MakeArray, path)?])?
            }
            "contains" => self.call(Function::Contains, plain_arguments(name, call)?)?,
            "contained" => self.call(Function::ContainedBy, plain_arguments(name, call)?)?,
            "delete" => self.call(Function::JsonbDelete, plain_arguments(name, call)?)?,
            "delete_path" => self.call(Function::JsonbDeletePath, plain_arguments(name, call)?)?,
            "set" | "insert" => {
                let last = if rest == "set" { "create_if_missing" } else { "insert_after" };
                self.call(Function::named(name)?, with_last_named(name, call, last)?)?
            }
            _ => return Ok(None),
        }))
    }

    pub(super) fn argument_of_type(&mut self, function: &str, written: &ast::Expr, ty: Type) -> Result<Expr> {
        let operand = self.operand(written)?;
        match self.typing.typed(operand, ty)? {
            value if value.ty().coercion(ty) == Some(Coercion::Implicit) => value.cast(ty),
            other => Err(no_such_function(function, other.ty().name()).with_hint(format!("It takes {ty}."))),
        }
    }

    /// The arguments of a call that makes JSON of this type from them. One that is a row is that already.
    pub(super) fn json_arguments(&mut self, name: &str, call: &ast::Function, ty: Type) -> Result<Vec<Expr>> {
        let FunctionArguments::List(list) = &call.args else { return Err(no_such_function(name, "…")) };
        let mut values = Vec::new();
        for argument in &list.args {
            values.push(match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(written)) => self.json_argument(written, ty, false)?,
                FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => {
                    self.whole_row(&Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident().cloned())), ty)?
                }
                _ => return Err(Error::unsupported(format_args!("this way of calling {name}"))),
            });
        }
        Ok(values)
    }

    /// It `is_member` inside a `ROW`.
    fn json_argument(&mut self, written: &ast::Expr, ty: Type, is_member: bool) -> Result<Expr> {
        if let ast::Expr::Identifier(name) = unparenthesized(written) {
            self.reporter.note_possible_row(name, &self.scopes);
        }
        let members = match unparenthesized(written) {
            ast::Expr::Identifier(name) if self.scopes.means_a_row(name) => {
                self.switches.note_whole_row(name, is_member.then_some(ty), &self.scopes);
                return self.whole_row(std::slice::from_ref(name), ty);
            }
            ast::Expr::Tuple(members) => members.iter().collect(),
            ast::Expr::Function(call) if call.name.to_string() == "row" => plain_arguments("row", call)?,
            _ => {
                let operand = self.operand(written)?;
                return self.typing.typed(operand, Type::Text);
            }
        };
        let field = |(member, number)| Ok((format!("f{number}"), self.json_argument(member, ty, true)?));
        let fields = members.into_iter().zip(1..).map(field).collect::<Result<_>>()?;
        self.json_of_fields(fields, ty)
    }

    /// The row of the relation that has this name. It is NULL where an outer join has found none. That of a function of one column is its value.
    fn whole_row(&mut self, path: &[ast::Ident], ty: Type) -> Result<Expr> {
        self.switches.note_relation(path, &self.scopes);
        self.reporter.note_whole(&self.scopes.relation(path)?.stored);
        if self.scopes.current().clause == CHECK {
            return Err(Error::unsupported("a whole row in a CHECK")
                .with_hint("It would miss the columns that are added later. Name the columns."));
        }
        let (relation, fields) = (self.scopes.relation(path)?, self.scopes.qualified(path)?.clone());
        match &relation.row {
            Some(row) => self.switches.note_row_of_today(start(path[0].span), relation, row.position, ty),
            None => self.switches.note_fields(relation, &fields),
        }
        if self.scopes.relation(path)?.is_scalar {
            self.scopes.mention(&fields[0].1, start(path[0].span));
            return Ok(fields[0].1.clone());
        }
        self.object_of_row(path, ty)
    }

    /// An object of the columns of the relation that has this name.
    pub(super) fn object_of_row(&mut self, path: &[ast::Ident], ty: Type) -> Result<Expr> {
        let relation = self.scopes.relation(path)?;
        let fields = relation.row.as_ref().map_or(&relation.columns, |row| &row.fields).clone();
        let witness = self.scopes.relation(path)?.presence.map(Expr::from);
        let at = start(path[0].span);
        fields.iter().map(|(_, value)| value).chain(&witness).for_each(|value| self.scopes.mention(value, at));
        let row = self.json_of_fields(fields, ty)?;
        let Some(witness) = witness else { return Ok(row) };
        Expr::call(Function::Case, vec![not(is_null(witness)), row, Expr::null(ty)])
    }

    fn json_of_fields(&self, fields: Vec<(String, Expr)>, ty: Type) -> Result<Expr> {
        let args = Vec::from_iter(fields.into_iter().flat_map(|(name, value)| [text(&name), value]));
        let function = if ty == Type::Json { Function::RowToJson } else { Function::JsonbBuildObject };
        if args.is_empty() { Expr::quoted("{}", ty) } else { self.typing.dates.call(function, args) }
    }
}

/// The arguments of a call whose last may be given by this name.
fn with_last_named<'c>(function: &str, call: &'c ast::Function, last: &str) -> Result<Vec<&'c ast::Expr>> {
    if let FunctionArguments::List(list) = &call.args
        && let [
            others @ ..,
            FunctionArg::Named { name, arg: FunctionArgExpr::Expr(value), .. }
            | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg: FunctionArgExpr::Expr(value), .. },
        ] = &list.args[..]
        && name.value == last
        && others.len() == 3
    {
        return Ok([super::call::positional(function, others)?, vec![value]].concat());
    }
    plain_arguments(function, call)
}
