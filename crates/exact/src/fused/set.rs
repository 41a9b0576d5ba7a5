//! The members of an `IN` list, for a program to test whole numbers against.

use crate::kernel::whole;
use crate::numeric::TENS;
use crate::{Members, Type, Value};

/// With this many bits for each member, few other values find their bit set.
const BITS_A_MEMBER: usize = 256;
const COMPARED_MAX: usize = 8;
const BITS: std::ops::RangeInclusive<usize> = 1 << 12..=1 << 22;

pub(super) struct Set {
    /// By a value's low bits, whether it may be a member.
    bits: Vec<u64>,
    /// In order.
    members: Vec<i64>,
}

impl Set {
    /// Of their digits at this scale. None if there are none, or if one is of another kind or has more places.
    pub fn of(members: &Members, ty: Type, scale: u16) -> Option<Set> {
        let digits = |member: &Value| {
            let places = match member {
                Value::Numeric(number) if ty.is_number() => number.scale,
                Value::Int(_) if ty.is_number() => 0,
                Value::Date(_) if ty == Type::Date => 0,
                _ => return None,
            };
            member.digits()?.checked_mul(*TENS.get(usize::from(scale.checked_sub(places)?))?)?.try_into().ok()
        };
        let mut members: Vec<i64> = members.iter().filter(|own| !own.is_null()).map(digits).collect::<Option<_>>()?;
        members.sort_unstable();
        let size = (members.len() * BITS_A_MEMBER).next_power_of_two().clamp(*BITS.start(), *BITS.end());
        let mut bits = vec![0; size / 64];
        members.iter().for_each(|member| bits[*member as usize % size / 64] |= 1 << (member & 63));
        (!members.is_empty()).then_some(Set { bits, members })
    }

    /// The members, if it is quicker to compare a value with each.
    pub fn few(&self) -> Option<&[i64]> {
        Some(&self.members[..])
            .filter(|all| all.len() <= COMPARED_MAX && all.iter().all(|own| i32::try_from(*own).is_ok()))
    }

    /// Writes each value's truth, which is NULL if the value is.
    pub fn test(&self, out: &mut [f64], values: &[f64]) {
        let (least, last_word) = (self.members[0], self.bits.len() - 1);
        let span = self.members[self.members.len() - 1].abs_diff(least);
        let bits_tell_all = span / 64 <= last_word as u64;
        for (out, &float) in out.iter_mut().zip(values) {
            let value = whole(float);
            let mut found = (self.bits[(value >> 6) as usize & last_word] >> (value & 63) & 1 == 1)
                & (value.wrapping_sub(least) as u64 <= span);
            if !bits_tell_all && found {
                found = self.members.binary_search(&value).is_ok();
            }
            *out = f64::from(u8::from(found)) + float * 0.0;
        }
    }
}
