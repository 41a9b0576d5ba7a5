//! Reading Thrift's compact encoding, in which a Parquet file has its footer and the headers of its pages.
//!
//! The library shows neither before it acts on them, so what could harm it is looked for here first.

/// No struct that is read here lies deeper in others.
const MAX_DEPTH: usize = 6;

/// What a field holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Held {
    Bool,
    Byte,
    Integer(i64),
    /// So many.
    Bytes(usize),
    /// Its fields come next.
    Struct,
}

/// Reads a struct that has no lists, and shows each field with the numbers of the fields that lead to it. Gives nothing if the
/// struct is not understood, or once `visit` does.
pub(super) fn walk(bytes: &mut &[u8], visit: &mut impl FnMut(&[i16], Held) -> Option<()>) -> Option<()> {
    let mut path = vec![0];
    while let Some(field) = path.last_mut() {
        let kind = next_field(bytes, field)?;
        let held = match kind {
            0 => {
                path.pop();
                continue;
            }
            1 | 2 => Held::Bool,
            3 => bytes.split_off_first().map(|_| Held::Byte)?,
            4..=6 => Held::Integer(signed(bytes)?),
            8 => {
                let length = usize::try_from(unsigned(bytes)?).ok()?;
                Held::Bytes(bytes.split_off(..length)?.len())
            }
            12 if path.len() < MAX_DEPTH => Held::Struct,
            _ => return None,
        };
        visit(&path, held)?;
        path.extend((held == Held::Struct).then_some(0));
    }
    Some(())
}

/// Moves `field` on to the next one's number, and gives its kind. That is 0 at the struct's end.
pub(super) fn next_field(bytes: &mut &[u8], field: &mut i16) -> Option<u8> {
    let (step, kind) = bytes.split_off_first().map(|byte| (i16::from(byte >> 4), byte & 0xf))?;
    if kind != 0 {
        *field = if step == 0 { signed(bytes)?.try_into().ok()? } else { field.checked_add(step)? };
    }
    Some(kind)
}

/// That of the list which begins here. Each member takes a byte at least.
pub(super) fn list_length(bytes: &mut &[u8]) -> Option<usize> {
    let length = match bytes.split_off_first()? >> 4 {
        15 => unsigned(bytes)?.try_into().ok()?,
        short => short.into(),
    };
    (length <= bytes.len()).then_some(length)
}

pub(super) fn unsigned(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(number);
        }
    }
    None
}

/// Avro has its numbers in the same form.
pub(crate) fn signed(bytes: &mut &[u8]) -> Option<i64> {
    unsigned(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
