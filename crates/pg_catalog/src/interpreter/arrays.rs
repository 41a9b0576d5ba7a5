//! Functions on arrays, and those that return sets.

use std::rc::Rc;

use exact::{Code, Error, Function, Result, Type, Value};

use super::{Compiler, Frame, OfRow, Scalar, evaluate_all};
use crate::limits;
use crate::types::{PgType, array_of};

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
        Ok(Some(match (name, inputs.len()) {
            (
                "cardinality" | "array_length" | "array_upper" | "array_lower" | "array_position" | "array_to_string",
                1..,
            ) => {
                // A vector counts as an array here.
                inputs[0] = self.coerce(inputs[0].clone(), member.array())?;
                if let ("array_position", [_, wanted]) = (name, &mut inputs[..]) {
                    *wanted = self.coerce(wanted.clone(), member)?;
                }
                self.exact(Function::named(name)?, inputs)?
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

pub(super) fn member_type(array: PgType) -> Result<PgType> {
    let member = array.member().or(array.is_unknown().then_some(array));
    member.ok_or_else(|| Error::unsupported(format_args!("using a value of type {} as an array", array.name())))
}
