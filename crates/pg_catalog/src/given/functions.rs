//! The rows about users' functions.

use exact::{Result, Type, Value};
use language::{Returns, Signature, function_name, quote_with_schema};

use super::Given;
use super::listing::schema_and_name;
use crate::interpreter::Row;
use crate::types::{PgType, array_of, text};

/// That of `record`.
const RECORD_ID: i64 = 2249;

/// `given.functions`
pub fn functions(given: &Given) -> Result<Vec<Row>> {
    let listing = given.listing();
    let id_of = |ty: Type, is_varchar: Option<bool>| {
        let varchar = || PgType::named(if ty == Type::Text { "varchar" } else { "_varchar" });
        Value::Int(if is_varchar == Some(true) { varchar() } else { PgType::of(ty) }.oid().into())
    };
    let mut rows = vec![];
    for function in &listing.functions {
        let entry = function.entry().expect("it is stored");
        let (whole, signature) = (function_name(&entry.table.name), entry.signature().expect("it is a function"));
        let ((schema, name), parameters) = (schema_and_name(whole), &signature.parameters);
        let names = Vec::from_iter(parameters.iter().map(|it| text(it.name.as_deref().unwrap_or_default())));
        rows.push(vec![
            Value::Int(function.id),
            Value::Int(listing.schemas[schema].id),
            text(schema),
            text(name),
            Value::Int(function.owner),
            Value::Bool(listing.path.iter().any(|it| it == schema)),
            Value::Bool(signature.is_strict),
            text(signature.volatility[..1].to_lowercase()),
            Value::Bool(!matches!(signature.returns, Returns::Value(_))),
            match signature.returns {
                Returns::Value(ty) | Returns::SetOf(ty) => id_of(ty, signature.result_is_varchar(0)),
                Returns::Table(_) => Value::Int(RECORD_ID),
            },
            Value::Int(parameters.len() as i64),
            Value::Int(signature.defaults() as i64),
            if parameters.iter().any(|it| it.name.is_some()) { array_of(&names, Type::Text)? } else { Value::Null },
            text(signature.listed(true)),
            text(signature.listed(false)),
            text(signature.result()),
            Value::Bool(signature.is_quoted),
            text(&signature.body),
            text(definition(whole, signature)),
            entry.annotations.comment.as_deref().map_or(Value::Null, text),
            given.acl(Some(entry))?,
        ]);
    }
    Ok(rows)
}

/// A statement that would make it again.
fn definition(name: &str, signature: &Signature) -> String {
    let (Signature { volatility, body, .. }, returns) = (signature, signature.result());
    let (name, strict) = (quote_with_schema(name), if signature.is_strict { " STRICT" } else { "" });
    let mut tag = "$function".to_owned();
    while body.contains(&tag) {
        tag.push('x');
    }
    let body = if signature.is_quoted { format!("AS {tag}${body}{tag}$") } else { body.clone() };
    let parameters = signature.listed(true);
    format!(
        "CREATE OR REPLACE FUNCTION {name}({parameters})\n RETURNS {returns}\n LANGUAGE sql\n {volatility}{strict}\n{body}\n"
    )
}
