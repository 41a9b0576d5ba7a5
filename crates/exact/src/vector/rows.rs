//! Picking, merging and joining vectors' rows.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer};

use crate::kernel::text::{self, Texts};
use crate::kernel::{Digits, Number, compress, lanes};
use crate::{Data, Scaled, Type, Value, Vector};

/// Each part of a vector of texts names all its buffers, so to cut it up and join the parts multiplies them. Beyond so many, the texts are copied.
const TEXT_BUFFERS_MAX: usize = 1 << 12;

impl Scaled {
    fn map(&self, f: impl Fn(&Vector) -> Vector) -> Data {
        Data::Scaled(Arc::new(Scaled { fixed: f(&self.fixed), places: f(&self.places) }))
    }
}

impl Vector {
    pub fn slice(&self, start: usize, len: usize) -> Vector {
        assert!(start + len <= self.len);
        let data = match &self.data {
            Data::Constant(_) => self.data.clone(),
            Data::Bool(bits) => Data::Bool(bits.slice(start, len)),
            Data::Narrow { values, min, max } => {
                Data::Narrow { values: values.slice(start, len), min: *min, max: *max }
            }
            Data::Wide(values) => Data::Wide(values.slice(start, len)),
            Data::Scaled(scaled) => scaled.map(|part| part.slice(start, len)),
            Data::Text(texts) => Data::Text(texts.slice(start, len)),
            Data::Values(values) => Data::Values(values[start..start + len].into()),
        };
        Vector { ty: self.ty, len, data, nulls: self.nulls.as_ref().map(|nulls| nulls.slice(start, len)) }
    }

    pub fn take(&self, rows: &[u32]) -> Vector {
        if let (&Data::Narrow { ref values, min, max }, None) = (&self.data, &self.nulls)
            && let Some(values) = lanes::take_all(values, rows)
        {
            return Vector { ty: self.ty, len: rows.len(), data: Data::Narrow { values, min, max }, nulls: None };
        }
        assert!(rows.is_empty() || (lanes::extremes(rows).1 as usize) < self.len, "a row is past the end");
        self.take_or_any(rows)
    }

    /// A row past the end gives an arbitrary value, so the caller must know that there is none.
    fn take_or_any(&self, rows: &[u32]) -> Vector {
        let data = match &self.data {
            Data::Constant(_) => self.data.clone(),
            Data::Bool(bits) => Data::Bool(lanes::take_bits(bits, rows)),
            Data::Narrow { values, min, max } => {
                let absent = values.first().copied().unwrap_or(*min);
                Data::Narrow { values: lanes::take(values, rows, absent), min: *min, max: *max }
            }
            Data::Wide(values) => Data::Wide(lanes::take(values, rows, values.first().copied().unwrap_or(0))),
            Data::Scaled(scaled) => scaled.map(|part| part.take_or_any(rows)),
            Data::Text(texts) => Data::Text(text::take(texts, rows)),
            Data::Values(values) => {
                Data::Values(rows.iter().map(|row| values.get(*row as usize).cloned().unwrap_or(Value::Null)).collect())
            }
        };
        let nulls = self.nulls.as_ref().map(|nulls| NullBuffer::new(lanes::take_bits(nulls.inner(), rows)));
        Vector { ty: self.ty, len: rows.len(), data, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }
    }

    pub fn filter(&self, keep: &BooleanBuffer) -> Vector {
        assert_eq!(keep.len(), self.len);
        if keep.count_set_bits() == self.len {
            return self.clone();
        }
        self.compressed(keep).unwrap_or_else(|| self.take_or_any(&lanes::set_places(keep)))
    }

    /// As [`Vector::filter`], if that can be done without listing the rows.
    pub fn compressed(&self, keep: &BooleanBuffer) -> Option<Vector> {
        let (&Data::Narrow { ref values, min, max }, None) = (&self.data, &self.nulls) else { return None };
        let values = compress::filter(values, keep)?;
        Some(Vector {
            ty: self.ty,
            len: values.len(),
            data: Data::Narrow { values: values.into(), min, max },
            nulls: None,
        })
    }

    /// The same, but NULL also where `nulls` says.
    pub fn masked(self, nulls: Option<&NullBuffer>) -> Vector {
        match nulls.filter(|nulls| nulls.null_count() > 0 && !self.is_all_null()) {
            None => self,
            Some(nulls) => {
                let spread = self.as_constant().map(|value| Vector::from_values(std::slice::from_ref(value), self.ty));
                let vector = spread.map_or(self, |one| one.take_or_any(&vec![0; nulls.len()]));
                Vector { nulls: NullBuffer::union(vector.nulls.as_ref(), Some(nulls)), ..vector }
            }
        }
    }

    /// `yes` where the mask is set, and `no` elsewhere.
    pub fn select(mask: &BooleanBuffer, yes: &Vector, no: &Vector) -> Vector {
        let (ty, len) = (yes.ty, mask.len());
        assert!(yes.len == len && no.len == len);
        let either = |yes: &BooleanBuffer, no: &BooleanBuffer| &(yes & mask) | &(no & &!mask);
        match mask.count_set_bits() {
            0 => return no.clone(),
            count if count == len => return yes.clone(),
            _ if yes.is_all_null() => return no.clone().masked(Some(&NullBuffer::new(!mask))),
            _ if no.is_all_null() => return yes.clone().masked(Some(&NullBuffer::new(mask.clone()))),
            _ => {}
        }
        let nulls = yes.validity().or(no.validity()).map(|_| NullBuffer::new(either(&yes.present(), &no.present())));
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        if let Some(number) = Number::of(yes).zip(Number::of(no)).and_then(|(yes, no)| Number::select(mask, &yes, &no))
        {
            number.into_vector(ty, len, nulls)
        } else if let Some((yes, no)) = yes.bits().zip(no.bits()) {
            Vector::booleans(either(&yes, &no), nulls)
        } else if let Some((yes, no)) = Texts::of(yes).zip(Texts::of(no)) {
            Vector { ty, len, data: Data::Text(Texts::select(mask, &yes, &no)), nulls }
        } else {
            let values: Vec<Value> = (0..len).map(|row| if mask.value(row) { yes } else { no }.value(row)).collect();
            Vector::from_values(&values, ty)
        }
    }

    pub fn concat(parts: &[Vector], ty: Type) -> Vector {
        let len = parts.iter().map(|part| part.len).sum();
        let join = |bits: fn(&Vector) -> BooleanBuffer| {
            let mut joined = BooleanBufferBuilder::new(len);
            parts.iter().for_each(|part| joined.append_buffer(&bits(part)));
            joined.finish()
        };
        let nulls =
            || parts.iter().any(|part| part.validity().is_some()).then(|| NullBuffer::new(join(Vector::present)));
        match (parts, ty) {
            ([], _) => Vector::from_values(&[], ty),
            ([only], _) => Vector { ty, ..only.clone() },
            (_, Type::Bool) => Vector::booleans(join(Vector::truths), nulls()),
            _ if ty.is_held_as_text() => {
                let arrays: Vec<_> = parts.iter().map(Vector::to_arrow).collect();
                let joined =
                    arrow::compute::concat(&arrays.iter().map(|array| array as &dyn Array).collect::<Vec<_>>());
                let texts = joined.expect("the parts have one type").as_string_view().clone();
                let texts = if texts.data_buffers().len() > TEXT_BUFFERS_MAX { texts.gc() } else { texts };
                Vector { ty, len, data: Data::Text(texts), nulls: nulls() }
            }
            _ if let Some(number) = concat_numbers(parts, ty) => number.into_vector(ty, len, nulls()),
            _ => Vector::from_values(&parts.iter().flat_map(Vector::values).collect::<Vec<_>>(), ty),
        }
    }
}

fn concat_numbers(parts: &[Vector], ty: Type) -> Option<Number> {
    let filler = ty.is_held_as_digits().then(|| Number::fixed(Digits::Constant(0), ty.scale()))?;
    let numbers = parts.iter().map(|part| if part.is_all_null() { Some(filler.clone()) } else { Number::of(part) });
    let numbers: Vec<Number> = numbers.collect::<Option<_>>()?;
    let scale = numbers.iter().map(|number| number.scale).max()?;
    let digits: Vec<Digits> = numbers.iter().map(|number| number.digits_at(scale)).collect::<Option<_>>()?;
    let joined = Number::fixed(concat_digits(&digits, parts), scale);
    if ty != Type::Numeric {
        return Some(joined);
    }
    let places: Vec<Digits> = numbers.into_iter().map(|number| number.places).collect();
    Some(Number { places: concat_digits(&places, parts), ..joined })
}

fn concat_digits(digits: &[Digits], parts: &[Vector]) -> Digits {
    let mut joined = Vec::with_capacity(parts.iter().map(|part| part.len).sum());
    for (part_digits, part) in digits.iter().zip(parts) {
        match part_digits.narrow() {
            Some(lanes::Lane::Each(values)) => joined.extend_from_slice(values),
            Some(lanes::Lane::Constant(value)) => joined.resize(joined.len() + part.len, value),
            None => {
                let mut wide = Vec::with_capacity(joined.capacity());
                digits
                    .iter()
                    .zip(parts)
                    .for_each(|(digits, part)| wide.extend((0..part.len).map(|row| digits.at(row))));
                return Digits::Wide(wide.into());
            }
        }
    }
    Digits::from_narrow(joined.into())
}
