//! The functions of arrays. Members' codes compare as their values do, so most functions need not read them.

use std::borrow::Cow;

use itertools::Itertools;

use super::array::{self, single};
use super::check_size;
use super::code::{self, ABSENT, Item, Items};
use crate::{Code, Dates, Error, Function, Result, Type, Value, scalar};

/// In an array with more bytes, members are looked for by their hashes.
const SEARCHED_BYTES_MAX: usize = 256;

pub(super) fn apply(
    function: &Function,
    args: &[Value],
    types: &[Type],
    ty: Type,
    dates: Dates,
) -> Result<Option<Value>> {
    use Function::*;
    use Value::{Int, Null, Text};
    let Some(member) = types.iter().chain([&ty]).find_map(|ty| ty.member()) else { return Ok(None) };
    let of_items = |items: &mut dyn Iterator<Item = Item>| code::finish(&String::from_iter(items.map(|item| item.0)));
    let own = |array: &Value| if let Text(code) = array { code.clone() } else { "".into() };
    let places = |array: &str, wanted: &Value| {
        let wanted = single(wanted, member);
        Items(array).positions(|item| item.equals(Item(&wanted))).map(|place| place as i64 + 1).collect_vec()
    };
    Ok(Some(match (function, args) {
        (MakeArray, _) => Value::array(args.iter().cloned(), member)?,
        (Element, [Text(array), Int(place)]) => {
            let found = usize::try_from(place - 1).ok().and_then(|place| Items(array).nth(place));
            found.map_or(Null, |item| array::member(item, member))
        }
        (Slice, [Text(array), Int(first), Int(last)]) => {
            of_items(&mut Items(array).take(*last.max(&0) as usize).skip(*first.max(&1) as usize - 1))?
        }
        (Cardinality, [Text(array)]) => Int(Items(array).count() as i64),
        // An empty array has no dimension.
        (ArrayLength | ArrayUpper | ArrayLower | ArrayDimensions | ArrayBounds, [Text(array), dimension @ ..]) => {
            match function {
                _ if array.is_empty() || dimension.iter().any(|dimension| *dimension != Int(1)) => Null,
                ArrayLower | ArrayDimensions => Int(1),
                ArrayBounds => Text(format!("[1:{}]", Items(array).count()).into()),
                _ => Int(Items(array).count() as i64),
            }
        }
        (ArrayCat, [Null, Null]) | (ArrayRemove | ArrayReplace | ArrayPosition | ArrayPositions, [Null, ..]) => Null,
        (ArrayCat, [first, second]) => code::finish(&[own(first), own(second)].concat())?,
        (ArrayAppend, [array, last]) => code::finish(&[&*own(array), &single(last, member)].concat())?,
        (ArrayPrepend, [first, array]) => code::finish(&(single(first, member) + &own(array)))?,
        (ArrayRemove | ArrayReplace, [Text(array), old, new @ ..]) => {
            let (old, new) = (single(old, member), new.first().map_or_else(String::new, |new| single(new, member)));
            let mut code = String::new();
            for item in Items(array) {
                code.push_str(if item.equals(Item(&old)) { &new } else { item.0 });
                check_size(code.len())?;
            }
            code::finish(&code)?
        }
        (ArrayPosition, [Text(array), wanted, from @ ..]) => match from {
            [Null] if !array.is_empty() && (!wanted.is_null() || Items(array).contains(&ABSENT)) => {
                return Err(Error::new(Code::new(b"22004"), "initial position must not be null"));
            }
            [Int(from)] => places(array, wanted).into_iter().find(|place| place >= from).map_or(Null, Int),
            _ => places(array, wanted).first().copied().map_or(Null, Int),
        },
        (ArrayPositions, [Text(array), wanted]) => {
            Value::array(places(array, wanted).into_iter().map(Int), Type::Int4)?
        }
        (TrimArray, [Text(array), Int(count)]) => {
            let length = Items(array).count() as i64;
            if !(0..=length).contains(count) {
                let message = format!("number of elements to trim must be between 0 and {length}");
                return Err(Error::new(Code::new(b"2202E"), message));
            }
            of_items(&mut Items(array).take((length - count) as usize))?
        }
        (ArrayFill, [value, lengths]) => fill(value, types[0], lengths)?,
        (Contains, [Text(whole), Text(part)]) | (ContainedBy, [Text(part), Text(whole)]) if types[0] != Type::Jsonb => {
            Value::Bool(Items(part).all(finder(whole)))
        }
        (Overlaps, [Text(one), Text(other)]) => Value::Bool(Items(one).any(finder(other))),
        (Quantified { .. }, [_, Null]) => Null,
        (Quantified { test, is_for_all }, [value, Text(array)]) => quantified(test, *is_for_all, value, array, member)?,
        (ArrayBucket, [value, Text(bounds)]) => {
            let (value, bounds) = (single(value, member), Items(bounds).collect_vec());
            if bounds.contains(&ABSENT) {
                return Err(Error::new(Code::new(b"22004"), "thresholds array must not contain NULLs"));
            }
            // As in PostgreSQL, which does not ask whether they are sorted.
            let (mut low, mut high) = (0, bounds.len());
            while low < high {
                let middle = low.midpoint(high);
                (low, high) =
                    if code::compare(&value, bounds[middle].0).is_lt() { (low, middle) } else { (middle + 1, high) };
            }
            Int(low as i64)
        }
        (ArrayToString, [Text(array), Text(separator), for_null @ ..]) => {
            let (for_null, mut text) = (for_null.first().and_then(|text| text.to_text(Type::Text)), None::<String>);
            for value in array::members(array, member) {
                let Some(shown) = dates.text_of(&value, member)?.or_else(|| for_null.clone()) else { continue };
                text.iter_mut().for_each(|text| text.push_str(separator));
                text.get_or_insert_default().push_str(&shown);
                check_size(text.as_ref().map_or(0, String::len))?;
            }
            Text(text.unwrap_or_default().into())
        }
        (StringToArray, [Text(text), separator, for_null @ ..]) => {
            let value = |part: &str| Some(Text(part.into())).filter(|part| !for_null.contains(part)).unwrap_or(Null);
            match separator {
                _ if text.is_empty() => Value::array([], member)?,
                Text(separator) if separator.is_empty() => Value::array([value(text)], member)?,
                Text(separator) => Value::array(text.split(&**separator).map(value), member)?,
                _ => Value::array(text.split_inclusive(|_| true).map(value), member)?,
            }
        }
        (ArrayToString | StringToArray, _) => Null,
        (Varchar { .. }, [Text(array)]) => {
            let limited = |text| scalar::apply(function, &[text], &[member], member);
            array::members(array, member).map(limited).process_results(|texts| Value::array(texts, member))??
        }
        _ => return Ok(None),
    }))
}

/// A test of whether an array has a member that equals an item. NULL equals nothing.
fn finder(array: &str) -> impl Fn(Item) -> bool {
    let hashed = || foldhash::HashSet::<Cow<str>>::from_iter(Items(array).map(|item| code::canonical(item.0)));
    let hashed = (array.len() > SEARCHED_BYTES_MAX).then(hashed);
    move |item| match &hashed {
        _ if item == ABSENT => false,
        Some(hashed) => hashed.contains(&*code::canonical(item.0)),
        None => Items(array).any(|own| own.equals(item)),
    }
}

fn quantified(test: &Function, is_for_all: bool, value: &Value, array: &str, ty: Type) -> Result<Value> {
    let (coded, mut outcome) = (single(value, ty), Value::Bool(is_for_all));
    for item in Items(array) {
        let holds = match item {
            _ if item == ABSENT || value.is_null() => Value::Null,
            _ if test.is_comparison() => Value::Bool(test.holds(code::compare(&coded, item.0))),
            _ => scalar::apply(test, &[value.clone(), array::member(item, ty)], &[ty, ty], Type::Bool)?,
        };
        match holds {
            Value::Bool(holds) if holds != is_for_all => return Ok(Value::Bool(holds)),
            Value::Null => outcome = Value::Null,
            _ => {}
        }
    }
    Ok(outcome)
}

fn fill(value: &Value, ty: Type, lengths: &Value) -> Result<Value> {
    let null = |what| Err(Error::new(Code::new(b"22004"), format!("{what} cannot be null")));
    let count = match lengths.members(Type::Int4)[..] {
        _ if lengths.is_null() => return null("dimension array or low bound array"),
        ref lengths if lengths.contains(&Value::Null) => return null("dimension values"),
        [] => 0,
        [Value::Int(count)] => usize::try_from(count).unwrap_or(usize::MAX),
        _ => return Err(array::several_dimensions()),
    };
    let code = single(value, ty);
    check_size(code.len().saturating_mul(count))?;
    code::finish(&code.repeat(count))
}
