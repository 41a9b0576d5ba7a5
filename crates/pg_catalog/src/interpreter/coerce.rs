//! Casts. Any that PostgreSQL has is also made without being asked for, since a client's query is known to run there.

use exact::{Code, Error, Function, Result, Type, Value};
use sqlparser::ast::DataType;

use super::{Compiler, Frame, Scalar};
use crate::types::{PgType, array_of, as_str, joined, text};

impl Compiler {
    /// A cast that the query writes out, with its length or its precision.
    pub(super) fn cast(&self, value: Scalar, written: &DataType) -> Result<Scalar> {
        let to = PgType::declared(written)?;
        if written.to_string().contains('(') {
            let (ty, max_chars) = language::declared_type(written)?;
            if ty.is_character() {
                return Err(Error::unsupported("character(n) in a query of the catalog"));
            }
            let value = vec![self.coerce(value, PgType::of(ty))?];
            return Ok(match max_chars {
                Some(chars) => Scalar { ty: to, ..self.exact(Function::Varchar { chars, cut: true }, value)? },
                None => Scalar::strict(value[0].ty, value, move |values| values[0].cast(PgType::of(ty).held_as(), ty)),
            });
        }
        if value.ty == to || to.can_be_sent() || to.member().is_some() || to.name().starts_with("reg") {
            return self.coerce(value, to);
        }
        Ok(Scalar::strict(to, vec![value], move |_| Err(Error::unsupported(format_args!("type {}", to.name())))))
    }

    pub(super) fn coerce(&self, value: Scalar, to: PgType) -> Result<Scalar> {
        let from = value.ty;
        if let Some(argument) = value.argument.filter(|_| !to.is_unknown()) {
            self.inferred.borrow_mut()[argument].get_or_insert(to);
        }
        let is_from_text = from.is_string() || from.is_unknown();
        let [held, wanted] = [from, to].map(PgType::held_as);
        let respelt = |value, respell: fn(&str) -> &str| {
            let value = vec![self.coerce_to(value, "text")?];
            Result::<_>::Ok(Scalar::strict(to, value, move |values| Ok(text(respell(as_str(&values[0]))))))
        };
        Ok(match to.name() {
            _ if from == to => value,
            _ if is_from_text && to.is_named_id() => self.look_up(value, to)?,
            _ if from.is_named_id() && to.is_string() => {
                Scalar { ty: to, ..self.call_named(&format!("name_of_{}", from.name()), vec![value])? }
            }
            // A function is known here by its name alone.
            "regproc" => respelt(value, |name| if name == "0" { "-" } else { name.trim_start_matches("pg_catalog.") })?,
            "oid" if from.name() == "regproc" => Scalar::strict(to, vec![value], |values| match as_str(&values[0]) {
                "-" => Ok(Value::Int(0)),
                _ => Err(Error::unsupported("the object id of a function")),
            }),
            "name" => respelt(value, language::truncated)?,
            "char" => respelt(value, |whole| &whole[..whole.ceil_char_boundary(1)])?,
            _ if to.is_vector() && from.member().is_some() => Scalar::strict(to, vec![value], move |values| {
                joined(from.members_of(&values[0])?.iter().filter_map(|member| member.to_text(Type::Int8)), " ")
            }),
            _ if let Some(member) = to.member().filter(|_| !to.is_vector()) => {
                let each = self.coerce(Scalar::column(from.member().unwrap_or(PgType::named("text")), 0), member)?;
                Scalar::strict(to, vec![value], move |values| {
                    let members = from.members_of(&values[0])?;
                    let members = members.chunks(1).map(|row| each.value(&Frame { row, outer: None }));
                    array_of(&members.collect::<Result<Vec<_>>>()?, member.held_as())
                })
            }
            _ if held == wanted => Scalar { ty: to, argument: None, ..value },
            _ if held.coercion(wanted).is_none() => {
                let message = format!("cannot cast type {} to {}", held.name(), wanted.name());
                return Err(Error::new(Code::new(b"42846"), message));
            }
            _ => {
                let dates = self.given.dates();
                Scalar::strict(to, vec![value], move |values| dates.convert(&values[0], held, wanted))
            }
        })
    }

    /// The id of the object with this name.
    fn look_up(&self, name: Scalar, to: PgType) -> Result<Scalar> {
        let number = |name: &str| name.parse::<i32>().map(|id| Value::Int(id.into()));
        if to.name() == "regclass" {
            let given = self.given.clone();
            return Ok(Scalar::strict(to, vec![name], move |values| {
                let name = as_str(&values[0]);
                number(name).or_else(|_| Ok(given.listing().id_of(name)?.map_or(Value::Null, Value::Int)))
            }));
        }
        let found = self.call_named(&format!("to_{}", to.name()), vec![name.clone()])?;
        let (code, noun) = match to.name() {
            "regnamespace" => (Code::new(b"3F000"), "schema"),
            other => (Code::UNKNOWN_OBJECT, other.trim_start_matches("reg")),
        };
        Ok(Scalar::computed(to, vec![name, found], move |values| match values {
            [Value::Text(name), Value::Null] => {
                let meant = language::split_names(name, '.').map_or(name.to_string(), |parts| parts.join("."));
                number(name).map_err(|_| Error::new(code, format!("{noun} \"{meant}\" does not exist")))
            }
            _ => Ok(values[1].clone()),
        }))
    }

    pub(super) fn coerce_to(&self, value: Scalar, type_name: &str) -> Result<Scalar> {
        self.coerce(value, PgType::named(type_name))
    }

    /// The values, as of one type.
    pub(super) fn unify(&self, values: Vec<Scalar>) -> Result<Vec<Scalar>> {
        let ty = common_type(values.iter().map(|value| value.ty));
        values.into_iter().map(|value| self.coerce(value, ty)).collect()
    }

    /// The value as a client is to get it, or as it is put into a string.
    pub(super) fn shown(&self, value: Scalar) -> Result<Scalar> {
        match value.ty {
            ty if ty.can_be_sent() => Ok(value),
            ty => self.coerce_to(value, if ty.member().is_some() && !ty.is_vector() { "_text" } else { "text" }),
        }
    }
}

/// Unknown if all are.
pub(super) fn common_type(types: impl Iterator<Item = PgType>) -> PgType {
    let rank = |ty: PgType| match ty.name() {
        "unknown" => 0,
        "char" => 1,
        "name" => 2,
        _ if ty.is_string() => 3,
        "int2" | "date" => 4,
        "int4" | "timestamp" => 5,
        "oid" => 6,
        _ if ty.is_named_id() => 7,
        "int8" => 8,
        "numeric" => 9,
        "float4" => 10,
        _ => 11,
    };
    let rank = |ty: PgType| (ty.member().is_some(), rank(ty.member().unwrap_or(ty)));
    types.reduce(|a, b| if rank(b) > rank(a) { b } else { a }).unwrap_or_else(|| PgType::named("unknown"))
}
