//! Any column on its way into a segment.
//!
//! Its rows are packed as they come, so a segment in the making is little larger than when made. They take the plainest
//! form that holds all so far. A row that needs another (more places, more bits, no number at all) has the earlier
//! ones packed again, which can happen only a few times.

use arrow::buffer::{NullBuffer, ScalarBuffer};
use exact::{Data, Type, Vector, lanes};

use super::column::StoredColumn;
use super::packed::{Packed, Packer};
use crate::integers::Integers;
use crate::numbering::Interner;

pub struct Staging {
    ty: Type,
    rows: usize,
    form: Form,
    /// One for each of the form's parts.
    parts: Vec<Packer>,
    /// From the first NULL on: what is stored under NULLs in each part, and which rows are valid.
    nulls: Option<(Vec<i64>, Packer)>,
}

enum Form {
    /// One part.
    Integers,
    /// The low bits of the digits at this scale, their high bits if they are wide, and for [`Type::Numeric`] the places.
    Numbers { scale: u16, is_wide: bool },
    /// One part, with the values' numbers. NULL has one too.
    Interned(Interner),
}

pub enum PendingColumn {
    Integers(StoredColumn),
    Coded { codes: Packed, values: Vector },
}

impl Staging {
    pub fn new(ty: Type) -> Staging {
        Staging::in_form(ty, Form::Integers)
    }

    fn in_form(ty: Type, form: Form) -> Staging {
        let parts = match form {
            Form::Integers => vec![Packer::default()],
            Form::Numbers { is_wide, .. } => {
                let count = 1 + usize::from(is_wide) + usize::from(ty == Type::Numeric);
                std::iter::repeat_with(Packer::default).take(count).collect()
            }
            Form::Interned(_) => vec![Packer::for_codes()],
        };
        Staging { ty, rows: 0, form, parts, nulls: None }
    }

    pub fn size_bytes(&self) -> usize {
        let interned = if let Form::Interned(interner) = &self.form { interner.size_bytes() } else { 0 };
        self.parts.iter().map(Packer::size_bytes).sum::<usize>() + interned
    }

    pub fn push(&mut self, vector: &Vector) {
        let parts = match &mut self.form {
            Form::Interned(interner) => {
                self.rows += vector.len;
                return self.parts[0].extend(&interner.ids(vector));
            }
            Form::Integers => Integers::of(vector).map(|integers| vec![integers.values]),
            &mut Form::Numbers { scale, is_wide } => number_parts(vector, scale, is_wide),
        };
        if let Some(parts) = parts {
            return self.push_parts(&parts, vector.validity());
        }
        let roomier = Staging::in_form(self.ty, self.next_form(vector));
        if let PendingColumn::Integers(earlier) = std::mem::replace(self, roomier).finish() {
            earlier.blocks().for_each(|block| self.push(&block));
        }
        self.push(vector);
    }

    /// The form to try for a vector that the present one cannot hold.
    fn next_form(&self, vector: &Vector) -> Form {
        match (&self.form, vector.digits_scale().filter(|_| self.ty.is_numeric())) {
            (Form::Integers, Some(scale)) => Form::Numbers { scale, is_wide: self.ty != Type::Numeric },
            (&Form::Numbers { scale, is_wide }, Some(needed)) if needed > scale => {
                Form::Numbers { scale: needed, is_wide }
            }
            (&Form::Numbers { scale, is_wide: false }, Some(_)) => Form::Numbers { scale, is_wide: true },
            _ => Form::Interned(Interner::default()),
        }
    }

    fn push_parts(&mut self, parts: &[ScalarBuffer<i64>], nulls: Option<NullBuffer>) {
        let rows = parts[0].len();
        if let Some(nulls) = nulls {
            let (fillers, valid) = self.nulls.get_or_insert_with(|| {
                let mut valid = Packer::for_codes();
                valid.extend(&vec![true; self.rows]);
                // A real value widens the blocks least.
                let row = nulls.valid_indices().next();
                (parts.iter().map(|part| row.map_or(0, |row| part[row])).collect(), valid)
            });
            let truths: Vec<i64> = nulls.iter().map(i64::from).collect();
            for ((packer, part), &mut filler) in self.parts.iter_mut().zip(parts).zip(fillers) {
                packer.extend(&lanes::map_pairs(
                    part,
                    &truths,
                    move |value, valid| if valid != 0 { value } else { filler },
                ));
            }
            valid.extend(&truths);
        } else {
            self.parts.iter_mut().zip(parts).for_each(|(packer, part)| packer.extend(part));
            self.nulls.iter_mut().for_each(|(_, valid)| valid.extend(&vec![true; rows]));
        }
        self.rows += rows;
    }

    pub fn finish(self) -> PendingColumn {
        let mut parts = self.parts.into_iter().map(Packer::finish);
        let values = parts.next().expect("every form has a part");
        let mut column = StoredColumn::new(self.ty, values);
        column.valid = self.nulls.map(|(_, valid)| valid.finish());
        match self.form {
            Form::Integers => {}
            Form::Numbers { scale, is_wide } => {
                column.high = is_wide.then(|| parts.next()).flatten();
                column.places = parts.next().map(|places| (scale, places));
            }
            Form::Interned(interner) => {
                return PendingColumn::Coded { codes: column.values, values: interner.into_vector(self.ty) };
            }
        }
        PendingColumn::Integers(column)
    }
}

/// The parts of [`Form::Numbers`], if they can hold the vector.
fn number_parts(vector: &Vector, scale: u16, is_wide: bool) -> Option<Vec<ScalarBuffer<i64>>> {
    let (digits, places) = vector.digits_and_places(scale)?;
    let mut parts = match (Integers::of(&digits), is_wide) {
        (Some(narrow), false) => vec![narrow.values],
        (Some(narrow), true) => vec![narrow.values, vec![0; vector.len].into()],
        (None, false) => return None,
        (None, true) => {
            let wide = match &digits.data {
                Data::Wide(digits) => digits.clone(),
                _ => vec![digits.value(0).digits()?; vector.len].into(),
            };
            let high = |digits: i128| (digits.wrapping_sub((digits as i64).into()) >> 64) as i64;
            vec![lanes::map(&wide, |digits| digits as i64), lanes::map(&wide, high)]
        }
    };
    if vector.ty == Type::Numeric {
        parts.push(Integers::of(&places)?.values);
    }
    Some(parts)
}
