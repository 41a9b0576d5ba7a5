//! Functions on arrays, and those that return sets.

use std::rc::Rc;

use exact::{Code, Error, Result, Type, Value};

use super::{Compiler, Frame, OfRow, Scalar, evaluate_all};
use crate::limits;
use crate::types::{PgType, array_of, as_str, joined, text};

/// A call of a function that returns a set.
pub(super) struct Set {
    pub ty: PgType,
    pub values: OfRow<Vec<Value>>,
}

impl From<Scalar> for Set {
    fn from(scalar: Scalar) -> Set {
        Set { ty: scalar.ty, values: Rc::new(move |frame| Ok(vec![scalar.value(frame)?])) }
    }
}

impl Compiler {
    /// Absent if the function is none of these.
    pub(super) fn on_arrays(&self, name: &str, inputs: &[Scalar]) -> Result<Option<Scalar>> {
        let mut inputs = inputs.to_vec();
        let ty = inputs.iter().map(|input| input.ty).find(|ty| ty.member().is_some()).unwrap_or(PgType::named("_text"));
        let member = member_type(ty)?;
        let integer = |compute: fn(&[Value], &[Value]) -> Option<usize>, inputs| {
            Scalar::computed(PgType::named("int4"), inputs, move |values| {
                let number = compute(&ty.members_of(&values[0])?, values).filter(|_| !values[0].is_null());
                Ok(number.map_or(Value::Null, |number| Value::Int(number as i64)))
            })
        };
        Ok(Some(match (name, inputs.len()) {
            ("cardinality", 1) => integer(|members, _| Some(members.len()), inputs),
            ("array_length" | "array_upper", 2) => integer(length_in_dimension, inputs),
            ("array_lower", 2) => integer(|members, values| length_in_dimension(members, values).map(|_| 1), inputs),
            ("array_position", 2) => {
                inputs[1] = self.coerce(inputs[1].clone(), member)?;
                integer(
                    |members, values| Some(members.iter().position(|it| it.compare(&values[1]).is_eq())? + 1),
                    inputs,
                )
            }
            ("array_cat", 2) => {
                let as_array = |input: Scalar| match input.ty {
                    ty if ty.member().is_some() || ty.is_unknown() => input,
                    ty => Scalar::computed(ty.array(), vec![input], move |one| array_of(one, ty.held_as())),
                };
                let sides = self.unify(inputs.into_iter().map(as_array).collect())?;
                let (ty, held) = (sides[0].ty, member_type(sides[0].ty)?.held_as());
                Scalar::computed(ty, sides, move |values| match values {
                    [Value::Null, Value::Null] => Ok(Value::Null),
                    _ => array_of(&[ty.members_of(&values[0])?, ty.members_of(&values[1])?].concat(), held),
                })
            }
            ("array_to_string", 2 | 3) => {
                inputs[0] = self.shown(inputs[0].clone())?;
                Scalar::computed(PgType::named("text"), inputs, |values| {
                    let members = PgType::named("_text").members_of(&values[0])?;
                    let shown =
                        members.iter().filter_map(|it| [it].into_iter().chain(values.get(2)).find(|it| !it.is_null()));
                    if values[..2].contains(&Value::Null) {
                        Ok(Value::Null)
                    } else {
                        joined(shown.map(as_str), as_str(&values[1]))
                    }
                })
            }
            ("string_to_array", 2) => Scalar::computed(PgType::named("_text"), inputs, |values| {
                let parts: Vec<_> = match (as_str(&values[0]), as_str(&values[1])) {
                    _ if values[0].is_null() => return Ok(Value::Null),
                    ("", _) => vec![],
                    (whole, _) if values[1].is_null() => whole.chars().map(|one| text(one.to_string())).collect(),
                    (whole, "") => vec![text(whole)],
                    (whole, separator) => whole.split(separator).map(text).collect(),
                };
                array_of(&parts, Type::Text)
            }),
            _ => return Ok(None),
        }))
    }

    /// Absent if the function returns no set.
    pub(super) fn set(&self, name: &str, inputs: &[Scalar]) -> Result<Option<Set>> {
        let one = || Scalar::constant(PgType::named("int4"), Value::Int(1));
        Ok(Some(match (name, inputs) {
            ("unnest", [array]) => {
                let array = array.clone();
                Set {
                    ty: member_type(array.ty)?,
                    values: Rc::new(move |frame| array.ty.members_of(&array.value(frame)?)),
                }
            }
            // Its records are held as arrays of a member and its number.
            ("_pg_expandarray", [array]) if array.ty.is_vector() => {
                let array = array.clone();
                let values = move |frame: &Frame| {
                    let members = array.ty.members_of(&array.value(frame)?)?.into_iter().zip(1..);
                    members.map(|(member, number)| array_of(&[member, Value::Int(number)], Type::Int4)).collect()
                };
                Set { ty: PgType::named("_int4"), values: Rc::new(values) }
            }
            // No table is a partition.
            ("pg_partition_ancestors", [_]) => Set { ty: PgType::named("regclass"), values: Rc::new(|_| Ok(vec![])) },
            ("generate_subscripts", [array, _]) if array.ty.is_vector() => {
                let last = self.operator(self.call_named("array_length", inputs.to_vec())?, "-", one())?;
                return self.set("generate_series", &[Scalar::constant(last.ty, Value::Int(0)), last]);
            }
            ("generate_subscripts", [_, _]) => {
                return self.set("generate_series", &[one(), self.call_named("array_upper", inputs.to_vec())?]);
            }
            ("generate_series", [_, _] | [_, _, _]) => {
                let inputs = self.unify(inputs.iter().cloned().chain([one()]).collect())?;
                let ty = inputs[0].ty;
                let values = move |frame: &Frame| match evaluate_all(&inputs, frame)?[..3] {
                    [_, _, Value::Int(0)] => Err(Error::new(Code::BAD_ARGUMENT, "step size cannot equal zero")),
                    [Value::Int(first), Value::Int(last), Value::Int(step)] => {
                        let numbers = std::iter::successors(Some(first), |number| number.checked_add(step));
                        let numbers = numbers.take_while(|number| number.cmp(&last) != step.cmp(&0));
                        numbers.map(|number| limits::check_memory().map(|()| Value::Int(number))).collect()
                    }
                    ref others if others.contains(&Value::Null) => Ok(vec![]),
                    _ => Err(Error::unsupported("a series of anything but integers on pg_catalog")),
                };
                Set { ty, values: Rc::new(values) }
            }
            _ => return Ok(None),
        }))
    }
}

/// The dimension is the second of the values. An array has only one, and an empty one has none.
fn length_in_dimension(members: &[Value], values: &[Value]) -> Option<usize> {
    Some(members.len()).filter(|length| *length > 0 && values[1] == Value::Int(1))
}

pub(super) fn member_type(array: PgType) -> Result<PgType> {
    let member = array.member().or(array.is_unknown().then_some(array));
    member.ok_or_else(|| Error::unsupported(format_args!("using a value of type {} as an array", array.name())))
}
