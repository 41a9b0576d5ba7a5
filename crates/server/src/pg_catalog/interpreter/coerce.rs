//! Casts. Any that PostgreSQL has is also made without being asked for, since a client's query is known to run there.

use exact::{Code, Error, Result, Type, Value};

use super::{Compiler, Scalar};
use crate::pg_catalog::types::{PgType, text};

impl Compiler {
    pub(super) fn coerce(&self, value: Scalar, to: PgType) -> Result<Scalar> {
        let from = value.ty;
        if let Some(argument) = value.argument.filter(|_| !to.is_unknown()) {
            self.inferred.borrow_mut()[argument].get_or_insert(to);
        }
        let is_from_text = from.is_string() || from.is_unknown();
        let [held, wanted] = [from, to].map(PgType::held_as);
        Ok(match () {
            _ if from == to => value,
            _ if is_from_text && to.is_named_id() => self.look_up(value, to)?,
            _ if from.is_named_id() && wanted == Type::Text => {
                Scalar { ty: to, ..self.call_named(&format!("name_of_{}", from.name()), vec![value])? }
            }
            // A function is known here by its name alone.
            _ if to.name() == "regproc" => Scalar::strict(to, vec![value], move |values| {
                let written = values[0].to_text(held).unwrap_or_default();
                Ok(text(if written == "0" { "-" } else { written.trim_start_matches("pg_catalog.") }))
            }),
            _ if held == wanted => Scalar { ty: to, argument: None, ..value },
            _ => Scalar::strict(to, vec![value], move |values| match &values[0] {
                Value::Text(written) => Value::parse(written, wanted),
                other => other.cast(held, wanted),
            }),
        })
    }

    /// The id of the object with this name.
    fn look_up(&self, name: Scalar, to: PgType) -> Result<Scalar> {
        let found = self.call_named(&format!("to_{}", to.name()), vec![name.clone()])?;
        let (code, noun) = match to.name() {
            "regclass" => (Code::UNKNOWN_RELATION, "relation"),
            "regnamespace" => (Code::new(b"3F000"), "schema"),
            other => (Code::UNKNOWN_OBJECT, other.trim_start_matches("reg")),
        };
        Ok(Scalar::computed(to, vec![name, found], move |values| match values {
            [Value::Text(name), Value::Null] => {
                let unknown = |_| Error::new(code, format!("{noun} \"{name}\" does not exist"));
                name.parse().map(Value::Int).map_err(unknown)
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
        let is_text = value.ty.is_named_id() || value.ty.is_unknown() || value.ty.name() == "regproc";
        if is_text { self.coerce_to(value, "text") } else { Ok(value) }
    }
}

/// Unknown if all are.
pub(super) fn common_type(types: impl Iterator<Item = PgType>) -> PgType {
    let rank = |ty: PgType| match ty.name() {
        "unknown" => 0,
        "char" | "name" => 1,
        _ if ty.is_string() => 2,
        "int2" => 3,
        "int4" => 4,
        "oid" => 5,
        "int8" => 6,
        "float4" | "float8" => 8,
        _ => 7,
    };
    types.reduce(|a, b| if rank(b) > rank(a) { b } else { a }).unwrap_or_else(|| PgType::named("unknown"))
}
