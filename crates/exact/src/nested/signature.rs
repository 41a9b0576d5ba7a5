//! The types of the calls that take or give JSON and arrays.

use crate::function::{Role, Takes};
use crate::types::{INTEGERS, TEXTS};
use crate::{Coercion, Function, Type};

impl Function {
    /// The function that an operator or a name stands for with arguments of these types. A quoted literal has none.
    pub fn overload(self, types: &[Option<Type>]) -> Function {
        use Function::*;
        let is_range = |ty: &Option<Type>| matches!(ty, Some(Type::Range(_)));
        let (left, right) = match (&self, types) {
            (Lower, [one]) if is_range(one) => return RangeLower,
            (Upper, [one]) if is_range(one) => return RangeUpper,
            (DateTrunc, [_, _, _]) => return DateTruncInZone,
            (_, &[left, right]) => (left, right),
            _ => return self,
        };
        let is_array = |ty: Option<Type>| ty.is_some_and(|ty| ty.member().is_some());
        let is_jsonb = |ty: Option<Type>| ty.is_none_or(|ty| ty == Type::Jsonb);
        match self {
            Append if is_array(left) && (is_array(right) || right.is_none()) => ArrayCat,
            Append if is_array(right) && left.is_none() => ArrayCat,
            Append if is_array(left) => ArrayAppend,
            Append if is_array(right) => ArrayPrepend,
            Append if is_jsonb(left) && is_jsonb(right) && left.or(right).is_some() => JsonbConcat,
            Subtract if left == Some(Type::Jsonb) => JsonbDelete,
            WidthBucket => ArrayBucket,
            Add if types.iter().any(is_range) => RangeUnion,
            Multiply if types.iter().any(is_range) => RangeIntersection,
            Subtract if types.iter().any(is_range) => RangeDifference,
            other => other,
        }
    }

    /// Whether it writes its arguments out, as the session would show them.
    pub(crate) fn shows_values(&self) -> bool {
        use Function::*;
        matches!(self, ToJson | ToJsonb | RowToJson | ArrayToString)
            || matches!(self, JsonBuildArray | JsonBuildObject | JsonbBuildArray | JsonbBuildObject)
    }
}

/// The type of the members that the arguments in these roles have in common.
fn common_member(roles: impl Iterator<Item = Role>, types: impl Iterator<Item = Option<Type>>) -> Option<Type> {
    let members = roles.zip(types).filter_map(|(role, ty)| match role {
        Role::Array => Some(ty?.member()),
        Role::Member => Some(Some(ty?)),
        Role::Fixed(_) => None,
    });
    members.reduce(|a, b| a?.common(b?)).unwrap_or(Some(Type::Text))?.array()?.member()
}

impl Role {
    fn with(self, member: Type) -> Type {
        match self {
            Role::Array => member.array().expect("a member is no array"),
            Role::Member => member,
            Role::Fixed(ty) => ty,
        }
    }
}

/// As [`Function::untyped_argument`]. None, where the usual rules hold.
pub(crate) fn untyped_argument(function: &Function, index: usize, types: &[Option<Type>]) -> Option<Type> {
    use Function::*;
    Some(match (function, index) {
        _ if let Takes::Arrays(roles, ..) = function.row().takes => {
            roles.get(index)?.with(common_member(roles.iter().copied(), types.iter().copied()).unwrap_or(Type::Text))
        }
        (Field | FieldText | Path | PathText, 0) => Type::Jsonb,
        (Field | FieldText | JsonbDelete, _) => Type::Text,
        (Path | PathText, _) => TEXTS,
        (Contains | ContainedBy, _) if types.iter().all(Option::is_none) => Type::Jsonb,
        (ArrayFill, 1) => INTEGERS,
        _ if function.shows_values() => Type::Text,
        _ => return None,
    })
}

/// The types to cast the arguments to, and the result's. None, if it is no such call.
pub(crate) fn resolve(function: &Function, types: &[Type]) -> Option<(Vec<Type>, Type)> {
    use Function::*;
    use Type::{Bool, Int2, Int4, Json, Jsonb, Text};
    let unchanged = |ty: Type| (types.to_vec(), ty);
    let all = || types.iter().copied().map(Some);
    // PostgreSQL compares no arrays of different types, and no `json`.
    let alike =
        |a: Type, b: Type| Some(a.member()?.array()?).filter(|ty| Some(*ty) == b.member().and_then(Type::array));
    let has_order = |ty: &Type| ty.is_comparable();
    Some(match (function, types) {
        _ if let Takes::Arrays(roles, required, result) = function.row().takes => {
            let member = common_member(roles.iter().copied(), all())?;
            let wanted = Vec::from_iter(roles.iter().map(|role| role.with(member)));
            let fits = |(given, wanted): (&Type, &Type)| given.coercion(*wanted) == Some(Coercion::Implicit);
            let compares =
                matches!(function, ArrayRemove | ArrayReplace | ArrayPosition | ArrayPositions | ArrayBucket);
            let is_whole = (required..=roles.len()).contains(&types.len()) && (!compares || has_order(&member));
            (is_whole && types.iter().zip(&wanted).all(fits)).then(|| (wanted, result.with(member)))?
        }
        (MakeArray, [_, ..]) => {
            let member = common_member(std::iter::repeat(Role::Member), all())?;
            (vec![member; types.len()], member.array()?)
        }
        (ArrayFill, &[member, INTEGERS]) => (vec![member.array()?.member()?, INTEGERS], member.array()?),
        (Quantified { test, .. }, &[value, array]) => {
            let member = common_member([Role::Member, Role::Array].into_iter(), all()).filter(has_order)?;
            // A `character` is compared with a text as one.
            let member = if [value, array.innermost()].contains(&Text) && member.is_string() { Text } else { member };
            let is_fit = test.is_comparison() || (value, array) == (Text, TEXTS);
            is_fit.then(|| (vec![member, Role::Array.with(member)], Bool))?
        }
        (Contains | ContainedBy, [Jsonb, Jsonb]) => unchanged(Bool),
        (Contains | ContainedBy | Overlaps, &[a, b]) => (vec![alike(a, b).filter(has_order)?; 2], Bool),
        (_, &[a, b]) if (function.is_comparison() || *function == Same) && a != b => (vec![alike(a, b)?; 2], Bool),
        (Field | FieldText, &[ty @ (Json | Jsonb), key @ (Text | Int2 | Int4)]) => {
            (vec![ty, key.max(Int4)], if *function == Field { ty } else { Text })
        }
        (Path | PathText, &[ty @ (Json | Jsonb), TEXTS]) => unchanged(if *function == Path { ty } else { Text }),
        (JsonbDelete, &[Jsonb, key @ (Text | Int2 | Int4 | TEXTS)]) => (vec![Jsonb, key.max(Int4)], Jsonb),
        (ToJson, [_]) | (JsonBuildArray | JsonBuildObject | RowToJson, [_, ..]) => unchanged(Json),
        (ToJsonb, [_]) | (JsonbBuildArray | JsonbBuildObject, [_, ..]) => unchanged(Jsonb),
        (JsonElements | JsonPairs, [Json | Jsonb]) => unchanged(Int4),
        (JsonKeyAt, [Json | Jsonb, Int4]) => unchanged(Text),
        (JsonValueAt, &[ty @ (Json | Jsonb), Int4]) => unchanged(ty),
        (FromJson(ty), [Json | Jsonb]) => unchanged(*ty),
        (Varchar { .. }, [TEXTS]) => unchanged(TEXTS),
        _ => return None,
    })
}
