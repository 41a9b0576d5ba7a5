//! JSON and arrays, without a value for each row.

use arrow::array::StringViewBuilder;
use arrow::buffer::{BooleanBuffer, NullBuffer};

use super::text::Texts;
use crate::nested::array;
use crate::nested::code::{self, Item, Items, Kind};
use crate::nested::document::{self, Document, Step};
use crate::{Data, Function, Type, Value, Vector};

/// A strict function whose first argument has one of these types.
pub(super) fn apply(function: &Function, args: &[Vector], ty: Type, nulls: Option<&NullBuffer>) -> Option<Vector> {
    use Function::*;
    let (texts, from, len) = (Texts::of(&args[0])?, args[0].ty, args[0].len);
    let rows = || (0..len).map(|row| nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| texts.at(row)));
    let test = |holds: &dyn Fn(Item) -> bool| {
        Vector::booleans(
            BooleanBuffer::from_iter(rows().map(|code| code.is_some_and(|it| holds(Item(it))))),
            nulls.cloned(),
        )
    };
    let of_texts = |mut texts: StringViewBuilder| {
        let texts = texts.finish();
        Vector::from_arrow(&texts, ty)
    };
    Some(match (function, args.get(1).map(Vector::as_constant)) {
        (Field | FieldText | Path | PathText, Some(Some(path))) => {
            let (path, is_for_text) = (Step::all(path, args[1].ty)?, matches!(function, FieldText | PathText));
            let (mut found, mut text) = (StringViewBuilder::with_capacity(len), String::new());
            for row in rows() {
                text.clear();
                match row.map(|row| Document::opened(row, from)).transpose().ok()?.and_then(|it| it.follow(&path)) {
                    Some(part) if !is_for_text => found.append_value(part.held()),
                    Some(part) if part.push_text(&mut text).ok()? => found.append_value(&text),
                    _ => found.append_null(),
                }
            }
            of_texts(found)
        }
        (HasKey, Some(Some(Value::Text(key)))) => {
            let key = code::string(key);
            test(&|item| document::has_key(item, Item(&key)))
        }
        (Contains, Some(Some(Value::Text(part)))) if from == Type::Jsonb => {
            test(&|item| document::contains(item, Item(part)))
        }
        (Element, Some(None)) => {
            let member = |item: Item| Some(array::member(item, ty));
            by_places(rows(), &args[1], ty, |code| Items(code).collect(), member)?
        }
        (JsonKeyAt | JsonValueAt, Some(None)) => {
            let listed = |text| Document::of(text, from).listed(function).collect();
            by_places(rows(), &args[1], ty, listed, |part: Document| part.as_listed(function).ok())?
        }
        (Canonical, _) if !rows().flatten().any(code::hides) => args[0].clone(),
        (Canonical, _) => {
            let mut canonical = StringViewBuilder::with_capacity(len);
            rows().for_each(|code| canonical.append_option(code.map(code::canonical)));
            of_texts(canonical)
        }
        (Cast, _) if from == Type::Jsonb && ty.is_number() => {
            let small = |item: Item| (item.kind() == Kind::Number).then(|| item.number().small())?;
            let numbers = rows().map(|code| code.map_or(Some(None), |code| small(Item(code)).map(Some)));
            Vector::from_small_numerics(&numbers.collect::<Option<Vec<_>>>()?).cast(ty).ok()?
        }
        // All exact numbers have their codes by one rule.
        (Cast, _) if from.member().is_some_and(Type::is_number) && ty.member() == Some(Type::Numeric) => {
            matches!(args[0].data, Data::Text(_)).then(|| Vector { ty, ..args[0].clone() })?
        }
        _ => return None,
    })
}

/// Each row's part at its place. Rows that follow one another with the same text, as those of `unnest` do, have it split once.
fn by_places<'a, Part: Copy>(
    rows: impl Iterator<Item = Option<&'a str>>,
    places: &Vector,
    ty: Type,
    split: impl Fn(&'a str) -> Vec<Part>,
    value: impl Fn(Part) -> Option<Value>,
) -> Option<Vector> {
    let Data::Narrow { values: places, .. } = &places.data else { return None };
    let (mut last, mut parts, mut values) = ("", Vec::new(), Vec::with_capacity(places.len()));
    let mut bytes = 0;
    for (text, place) in rows.zip(places) {
        if let Some(text) = text.filter(|text| !std::ptr::eq(*text, last) && *text != last) {
            (last, parts) = (text, split(text));
        }
        let part = text.and_then(|_| parts.get(usize::try_from(place - 1).ok()?));
        values.push(part.map_or(Some(Value::Null), |part| value(*part))?);
        bytes += values.last()?.size_bytes();
        crate::evaluate::check_size(bytes).ok()?;
    }
    Some(Vector::from_values(&values, ty))
}
