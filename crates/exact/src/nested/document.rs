//! The functions that read JSON. Each is written once for `json` and `jsonb`.

use itertools::{Either, Itertools};

use super::code::{self, Item, Kind};
use super::{array, bad_argument, jsonb, written};
use crate::{Code, Dates, Error, Function, Result, Type, Value};

/// A value of either type, or a part of one.
#[derive(Clone, Copy)]
pub enum Document<'a> {
    Coded(Item<'a>),
    /// Without the space around it.
    Written(&'a str),
}

/// One step of a path: to an object's value, or to a list's element.
pub struct Step {
    /// As a text, and as a code.
    key: Option<(String, String)>,
    /// From 0, or back from the end.
    index: Option<i64>,
    /// Whether a scalar counts as a list of itself, as it does for `jsonb -> integer`.
    enters_scalars: bool,
}

impl Step {
    /// The steps that the right side of `->` or `#>` stands for. None, if one is NULL.
    pub fn all(path: &Value, ty: Type) -> Option<Vec<Step>> {
        let key = |text: &str| Some((text.to_owned(), code::string(text)));
        match path {
            Value::Int(index) => Some(vec![Step { key: None, index: Some(*index), enters_scalars: true }]),
            Value::Text(text) if ty == Type::Text => {
                Some(vec![Step { key: key(text), index: None, enters_scalars: false }])
            }
            Value::Text(path) => {
                let step = |text: &str| Step { key: key(text), index: index_in_path(text), enters_scalars: false };
                array::texts(path).map(|text| Some(step(&text?))).collect()
            }
            _ => None,
        }
    }
}

pub fn index_in_path(text: &str) -> Option<i64> {
    text.trim_ascii_start().parse::<i32>().ok().map(i64::from)
}

impl<'a> Document<'a> {
    pub fn of(text: &'a str, ty: Type) -> Document<'a> {
        if ty == Type::Jsonb { Document::Coded(Item(text)) } else { Document::Written(text.trim_ascii()) }
    }

    /// The same, for a function that reads its strings.
    #[inline]
    pub fn opened(text: &'a str, ty: Type) -> Result<Document<'a>> {
        if ty == Type::Json {
            written::check_strings(text)?;
        }
        Ok(Document::of(text, ty))
    }

    #[inline]
    pub fn kind(self) -> Kind {
        match self {
            Document::Coded(item) => item.kind(),
            Document::Written(text) => written::kind(text),
        }
    }

    /// The elements of a list, or the keys and values of an object by turns. A scalar has none.
    pub fn parts(self) -> impl Iterator<Item = Document<'a>> {
        let parts = (!self.kind().is_scalar()).then(|| match self {
            Document::Coded(item) => Either::Left(item.items().map(Document::Coded)),
            Document::Written(text) => Either::Right(written::parts(text).map(Document::Written)),
        });
        parts.into_iter().flatten()
    }

    /// The elements of a list, or the pairs of an object.
    fn length(self) -> usize {
        match self {
            Document::Coded(item) => item.length(),
            Document::Written(_) => self.parts().count() / if self.kind() == Kind::Object { 2 } else { 1 },
        }
    }

    /// As a value of its own type has it.
    pub fn held(self) -> &'a str {
        match self {
            Document::Coded(item) => item.outermost(),
            Document::Written(text) => text,
        }
    }

    /// Appends what `->>` gives. False, and nothing appended, for JSON's null.
    #[inline]
    pub fn push_text(self, out: &mut String) -> Result<bool> {
        match (self, self.kind()) {
            (_, Kind::Null) => return Ok(false),
            (Document::Coded(item), Kind::String) => out.push_str(&item.string()),
            (Document::Coded(item), Kind::Number) => item.number().write(out),
            (Document::Coded(item), _) => jsonb::push_text(item, out),
            (Document::Written(token), Kind::String) => out.push_str(&written::string(token)?),
            (Document::Written(text), _) => out.push_str(text),
        }
        Ok(true)
    }

    pub fn text(self) -> Result<Value> {
        let mut text = String::new();
        Ok(if self.push_text(&mut text)? { Value::Text(text.into()) } else { Value::Null })
    }

    #[inline]
    pub fn follow(self, path: &[Step]) -> Option<Document<'a>> {
        path.iter().try_fold(self, Document::step)
    }

    #[inline]
    fn step(self, step: &Step) -> Option<Document<'a>> {
        match (self, self.kind()) {
            (Document::Coded(object), Kind::Object) => object.get(Item(&step.key.as_ref()?.1)).map(Document::Coded),
            (Document::Written(object), Kind::Object) => {
                let wanted = &step.key.as_ref()?.0;
                let is_wanted = |key| written::string(key).is_ok_and(|key| key == *wanted);
                let values = written::parts(object).tuples().filter(|(key, _)| is_wanted(key));
                values.last().map(|(_, value)| Document::Written(value))
            }
            (_, Kind::List) => {
                let index = step.index?;
                self.parts().nth(usize::try_from(if index < 0 { self.length() as i64 + index } else { index }).ok()?)
            }
            (Document::Coded(_), _) if step.enters_scalars && matches!(step.index, Some(0 | -1)) => Some(self),
            _ => None,
        }
    }

    /// Those that [`Function::JsonKeyAt`] or [`Function::JsonValueAt`] counts.
    pub fn listed(self, function: &Function) -> impl Iterator<Item = Document<'a>> {
        let is_object = self.kind() == Kind::Object;
        let first = usize::from(is_object && *function == Function::JsonValueAt);
        self.parts().skip(first).step_by(1 + usize::from(is_object))
    }

    /// What one of those two gives for it.
    pub fn as_listed(self, function: &Function) -> Result<Value> {
        if *function == Function::JsonKeyAt { self.text() } else { Ok(Value::Text(self.held().into())) }
    }

    /// See [`Function::FromJson`].
    fn converted(self, to: Type, dates: Dates) -> Result<Value> {
        match (self, self.kind(), to.member()) {
            (_, Kind::Null, _) => Ok(Value::Null),
            (_, Kind::List, Some(member)) => {
                if !member.is_nested() && self.parts().any(|part| part.kind() == Kind::List) {
                    return Err(array::several_dimensions());
                }
                let members = self.parts().map(|part| part.converted(member, dates));
                members.process_results(|members| Value::array(members, member))?
            }
            (_, kind, Some(_)) if kind != Kind::String => Err(Error::new(Code::BAD_TEXT, "expected JSON array")),
            (Document::Written(text), _, None) if to.is_nested() => dates.read(text, to),
            (Document::Coded(item), _, None) if to.is_nested() => {
                Value::Text(item.outermost().into()).cast(Type::Jsonb, to)
            }
            _ => dates.convert(&self.text()?, Type::Text, to),
        }
    }
}

impl Dates {
    /// What `json_to_record` makes of a field's value, which must be JSON, for a column of this type.
    pub fn read_json(self, json: &str, ty: Type) -> Result<Value> {
        Document::of(json, Type::Json).converted(ty, self)
    }
}

pub(super) fn apply(function: &Function, args: &[Value], types: &[Type], dates: Dates) -> Result<Option<Value>> {
    use Function::*;
    let ([Value::Text(text), rest @ ..], [ty @ (Type::Json | Type::Jsonb), ..]) = (args, types) else {
        return Ok(None);
    };
    let (document, opened) = (Document::of(text, *ty), || Document::opened(text, *ty));
    let kind = document.kind();
    Ok(Some(match (function, rest) {
        (Field | FieldText | Path | PathText, [path]) => {
            let found = Step::all(path, types[1]).map(|path| Ok(opened()?.follow(&path))).transpose()?.flatten();
            match found {
                None => Value::Null,
                Some(found) if matches!(function, Field | Path) => Value::Text(found.held().into()),
                Some(found) => found.text()?,
            }
        }
        (JsonTypeof | JsonbTypeof, []) => Value::Text(kind.name().into()),
        (JsonArrayLength | JsonbArrayLength | JsonElements, []) if kind != Kind::List => {
            return Err(bad_argument(match (function, kind) {
                (JsonElements, Kind::Object) => "cannot extract elements from an object",
                (JsonElements, _) => "cannot extract elements from a scalar",
                (_, Kind::Object) => "cannot get array length of a non-array",
                _ => "cannot get array length of a scalar",
            }));
        }
        (JsonPairs, []) if kind != Kind::Object => {
            let what = if kind == Kind::List { "an array" } else { "a scalar" };
            return Err(bad_argument(format!("cannot deconstruct {what} as an object")));
        }
        (JsonPairs, []) => Value::Int(opened()?.length() as i64),
        (JsonArrayLength | JsonbArrayLength | JsonElements, []) => Value::Int(document.length() as i64),
        (JsonKeyAt | JsonValueAt, [Value::Int(place)]) => {
            let found = usize::try_from(place - 1).ok().and_then(|place| document.listed(function).nth(place));
            found.map_or(Ok(Value::Null), |found| found.as_listed(function))?
        }
        (FromJson(to), []) => document.converted(*to, dates)?,
        (HasKey, [Value::Text(key)]) => Value::Bool(has_key(Item(text), Item(&code::string(key)))),
        (HasAnyKey | HasAllKeys, [Value::Text(keys)]) => {
            let mut found = code::Items(keys).filter(|key| *key != code::ABSENT).map(|key| has_key(Item(text), key));
            Value::Bool(if *function == HasAnyKey { found.any(|found| found) } else { found.all(|found| found) })
        }
        (Contains, [Value::Text(part)]) => Value::Bool(contains(Item(text), Item(part))),
        (ContainedBy, [Value::Text(whole)]) => Value::Bool(contains(Item(whole), Item(text))),
        (JsonbPretty, []) => Value::Text(jsonb::pretty(Item(text))?.into()),
        _ => return Ok(None),
    }))
}

/// `?`. A list's strings count as its keys, and so does a lone string.
pub fn has_key(item: Item, key: Item) -> bool {
    match item.kind() {
        Kind::Object => item.get(key).is_some(),
        Kind::List => item.items().contains(&key),
        _ => item == key,
    }
}

/// `@>`. Only at the top does a list contain a bare scalar.
pub fn contains(whole: Item, part: Item) -> bool {
    match whole.kind() {
        Kind::List if part.kind().is_scalar() => whole.items().any(|item| item.equals(part)),
        _ => has_part(whole, part),
    }
}

fn has_part(whole: Item, part: Item) -> bool {
    let found = |own: Option<Item>, part| own.is_some_and(|own| has_part(own, part));
    match (whole.kind(), part.kind()) {
        (Kind::Object, Kind::Object) => {
            part.pairs().inspect(|_| governor::checkpoint()).all(|(key, value)| found(whole.get(key), value))
        }
        (Kind::List, Kind::List) => {
            part.items().inspect(|_| governor::checkpoint()).all(|part| whole.items().any(|own| has_part(own, part)))
        }
        (own, other) => own == other && whole.equals(part),
    }
}
