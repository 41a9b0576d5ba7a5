//! The functions that make one JSON value from another.

use std::borrow::Cow;

use itertools::Itertools;

use super::build::push_json_string;
use super::code::{self, Item, Items, Kind};
use super::document::index_in_path;
use super::written::{self, Tokens};
use super::{array, bad_argument, jsonb};
use crate::{Code, Error, Function, Result, Type, Value};

/// What is done at the end of a path.
#[derive(Clone, Copy, PartialEq)]
enum Edit<'a> {
    Delete,
    Set { to: Item<'a>, creates: bool },
    Insert { new: Item<'a>, after: bool },
}

pub(super) fn apply(function: &Function, args: &[Value], types: &[Type]) -> Result<Option<Value>> {
    use Function::*;
    let [Value::Text(code), rest @ ..] = args else { return Ok(None) };
    let (item, mut out) = (Item(code), String::new());
    match (function, rest) {
        (JsonbConcat, [Value::Text(other)]) => return concatenated(&[item, Item(other)]).map(Some),
        (JsonStripNulls, []) => {
            written::check_strings(code)?;
            write_without_nulls(&mut Tokens(code), &mut out)?;
            return written::value(&out).map(Some);
        }
        (JsonbStripNulls, []) => push_without_nulls(item, &mut out),
        (JsonbDelete, [_]) if item.kind().is_scalar() => return Err(bad_argument("cannot delete from scalar")),
        (JsonbDelete, [Value::Int(_)]) if item.kind() == Kind::Object => {
            return Err(bad_argument("cannot delete from object using integer index"));
        }
        (JsonbDelete, [Value::Int(index)]) => {
            push_edited(item, &[Some(index.to_string().into())], 0, Edit::Delete, &mut out)?
        }
        (JsonbDelete, [Value::Text(keys)]) => {
            let keys = if types[1] == Type::Text { Cow::Owned(code::string(keys)) } else { Cow::Borrowed(&**keys) };
            let keys = foldhash::HashSet::from_iter(Items(&keys).map(|key| key.0));
            match item.kind() {
                Kind::List => {
                    code::push_list(&item.items().filter(|own| !keys.contains(own.0)).collect_vec(), &mut out)
                }
                _ => code::push_object(item.pairs().filter(|(key, _)| !keys.contains(key.0)).collect(), &mut out),
            }
        }
        (JsonbDeletePath | JsonbSet | JsonbInsert, [Value::Text(path), rest @ ..]) => {
            let flag = rest.get(1).map(|flag| *flag == Value::Bool(true));
            let edit = match (function, rest.first()) {
                (JsonbSet, Some(Value::Text(new))) => Edit::Set { to: Item(new), creates: flag.unwrap_or(true) },
                (_, Some(Value::Text(new))) => Edit::Insert { new: Item(new), after: flag.unwrap_or(false) },
                _ => Edit::Delete,
            };
            if item.kind().is_scalar() {
                let verb = if edit == Edit::Delete { "delete" } else { "set" };
                return Err(bad_argument(format!("cannot {verb} path in scalar")));
            } else if path.is_empty() || (item.length() == 0 && edit.created().is_none()) {
                return Ok(Some(args[0].clone()));
            }
            push_edited(item, &array::texts(path).collect_vec(), 0, edit, &mut out)?;
        }
        _ => return Ok(None),
    }
    jsonb::document(&out).map(Some)
}

/// `||`. Objects are merged, and beside anything else each counts as a list of itself.
pub(super) fn concatenated(parts: &[Item]) -> Result<Value> {
    let mut out = String::new();
    if parts.iter().all(|part| part.kind() == Kind::Object) {
        code::push_object(parts.iter().flat_map(|part| part.pairs()).collect(), &mut out);
    } else {
        let items = parts.iter().flat_map(|part| if part.kind() == Kind::List { part.items() } else { Items(part.0) });
        code::push_list(&items.collect_vec(), &mut out);
    }
    jsonb::document(&out)
}

impl<'a> Edit<'a> {
    /// What it adds where the path's last step finds nothing.
    fn created(self) -> Option<Item<'a>> {
        match self {
            Edit::Set { to: new, creates: true } | Edit::Insert { new, .. } => Some(new),
            _ => None,
        }
    }
}

/// Appends the item, which is so many steps along the path, with the edit made.
fn push_edited(item: Item, path: &[Option<Cow<str>>], steps: usize, edit: Edit, out: &mut String) -> Result<()> {
    let faulty = |code, fault: &str| Error::new(code, format!("path element at position {} is {fault}", steps + 1));
    let step = path[steps].as_deref().ok_or_else(|| faulty(Code::new(b"22004"), "null"))?;
    let (is_last, mut inner) = (steps + 1 == path.len(), String::new());
    match item.kind() {
        Kind::Object => {
            let (key, mut pairs) = (code::string(step), item.pairs().collect_vec());
            match (pairs.iter().position(|(own, _)| own.0 == key), edit) {
                (None, _) => pairs.extend(edit.created().filter(|_| is_last).map(|new| (Item(&key), new))),
                (Some(at), _) if !is_last => {
                    push_edited(pairs[at].1, path, steps + 1, edit, &mut inner)?;
                    pairs[at].1 = Item(&inner);
                }
                (Some(at), Edit::Delete) => _ = pairs.remove(at),
                (Some(at), Edit::Set { to, .. }) => pairs[at].1 = to,
                (Some(_), Edit::Insert { .. }) => {
                    let hint = "Try using the function jsonb_set to replace key value.";
                    return Err(bad_argument("cannot replace existing key").with_hint(hint));
                }
            }
            code::push_object(pairs, out);
        }
        Kind::List => {
            let index = index_in_path(step);
            let index = index.ok_or_else(|| faulty(Code::BAD_TEXT, &format!("not an integer: \"{step}\"")))?;
            let mut items = item.items().collect_vec();
            let place = usize::try_from(if index < 0 { items.len() as i64 + index } else { index });
            match (place.ok().filter(|place| *place < items.len()), edit) {
                (None, _) => {
                    let end = if index < 0 { 0 } else { items.len() };
                    items.splice(end..end, edit.created().filter(|_| is_last));
                }
                (Some(at), _) if !is_last => {
                    push_edited(items[at], path, steps + 1, edit, &mut inner)?;
                    items[at] = Item(&inner);
                }
                (Some(at), Edit::Delete) => _ = items.remove(at),
                (Some(at), Edit::Set { to, .. }) => items[at] = to,
                (Some(at), Edit::Insert { new, after }) => items.insert(at + usize::from(after), new),
            }
            code::push_list(&items, out);
        }
        _ => out.push_str(item.0),
    }
    Ok(())
}

fn push_without_nulls(item: Item, out: &mut String) {
    governor::checkpoint();
    let mut inside = String::new();
    match item.kind() {
        Kind::List => {
            item.items().for_each(|item| push_without_nulls(item, &mut inside));
            code::push_list(&Items(&inside).collect_vec(), out);
        }
        Kind::Object => {
            for (key, value) in item.pairs().filter(|(_, value)| *value != code::NULL) {
                inside.push_str(key.0);
                push_without_nulls(value, &mut inside);
            }
            code::push_object(Items(&inside).tuples().collect(), out);
        }
        _ => out.push_str(item.0),
    }
}

/// The same for the next value of a `json`, which also loses its spaces.
fn write_without_nulls(tokens: &mut Tokens, out: &mut String) -> Result<()> {
    let token = tokens.next().expect("a value follows");
    match written::kind(token) {
        Kind::String => push_json_string(&written::string(token)?, out),
        kind if kind.is_scalar() => out.push_str(token),
        kind => {
            out.push_str(token);
            let first = out.len();
            while !tokens.closes() {
                let start = out.len();
                out.extend((start > first).then_some(','));
                write_without_nulls(tokens, out)?;
                if kind == Kind::Object {
                    out.push(':');
                    write_without_nulls(tokens, out)?;
                    if out.ends_with(":null") {
                        out.truncate(start);
                    }
                }
            }
            out.push(if kind == Kind::List { ']' } else { '}' });
        }
    }
    Ok(())
}
