//! Checking the schema in a Parquet file's footer.
//!
//! It is stored as a flat list, in which each group counts its children. The library recurses on that, and gives each leaf a copy
//! of all the names above it, in steps that nothing can stop.

use exact::{Code, Error, Result};

use super::malformed;
use super::thrift::{self, Held};

/// In groups. A list or a map takes two.
const MAX_DEPTH: usize = 256;
/// For the names of all leaves, each with those above it.
const MAX_PATHS_BYTES: usize = 128 << 20;

// The footer's fields.
const VERSION: i16 = 1;
const SCHEMA: i16 = 2;
const ROWS: i16 = 3;
const ROW_GROUPS: i16 = 4;

/// Fails unless the library can safely decode this footer.
pub(super) fn check(mut footer: &[u8]) -> Result<()> {
    let (bytes, mut field) = (&mut footer, 0);
    let damaged = || malformed("its footer is damaged");
    let mut length_of = |bytes: &mut &[u8], [number, list]: [i16; 2]| {
        thrift::next_field(bytes, &mut field).filter(|_| field == number)?;
        thrift::signed(bytes)?;
        thrift::next_field(bytes, &mut field).filter(|_| field == list)?;
        thrift::list_length(bytes)
    };
    let elements = length_of(bytes, [VERSION, SCHEMA]).ok_or_else(damaged)?;
    // For each group that is open, how many children it still lacks and what its path takes.
    let (mut open, mut paths_bytes) = (Vec::<(usize, usize)>::new(), 0usize);
    for _ in 0..elements {
        let (name_bytes, children) = element(bytes).filter(|it| it.1 < elements).ok_or_else(damaged)?;
        let path_bytes = open.last().map_or(0, |group| group.1) + size_of::<String>() + name_bytes;
        open.last_mut().into_iter().for_each(|group| group.0 -= 1);
        open.push((children, path_bytes));
        paths_bytes += path_bytes;
        if open.len() > MAX_DEPTH + 2 {
            return Err(Error::new(Code::new(b"54001"), format!("a column is nested more than {MAX_DEPTH} deep")));
        } else if paths_bytes > MAX_PATHS_BYTES {
            let message = format!("the names of its columns take more than {} MiB", MAX_PATHS_BYTES >> 20);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message));
        }
        while open.pop_if(|group| group.0 == 0).is_some() {}
    }
    // Room for as many row groups as the list claims is allocated too.
    length_of(bytes, [ROWS, ROW_GROUPS]).map(drop).ok_or_else(damaged)
}

/// The length of its name, and how many children it has.
fn element(bytes: &mut &[u8]) -> Option<(usize, usize)> {
    let (mut name_bytes, mut children) = (0, 0);
    thrift::walk(bytes, &mut |path, held| {
        match (path, held) {
            ([4], Held::Bytes(bytes)) => name_bytes = bytes,
            ([5], Held::Integer(count)) => children = count.try_into().ok()?,
            _ => {}
        }
        is_as_specified(path, held).then_some(())
    })?;
    Some((name_bytes, children))
}

/// The library reads the fields that it knows by their numbers, whatever kinds they claim. A false kind would show it another schema than us.
fn is_as_specified(path: &[i16], held: Held) -> bool {
    // Field 10 is the logical type: 5 for a decimal, 7 and 8 for times, 10 for an integer, 16 for a variant, and then the shapes.
    match path {
        [4] | [10, 17 | 18, 1] => matches!(held, Held::Bytes(_)),
        [1..=9] | [10, 5, 1 | 2] | [10, 18, 2] => matches!(held, Held::Integer(_)),
        [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => held == Held::Struct,
        [10, 7 | 8, 1] | [10, 10, 2] => held == Held::Bool,
        [10, 10 | 16, 1] => held == Held::Byte,
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAF: &[u8] = b"\x15\x02\x25\x02\x18\x01v\0";

    fn varint(number: usize) -> Vec<u8> {
        if number < 128 { vec![number as u8] } else { [vec![number as u8 | 128], varint(number >> 7)].concat() }
    }

    fn group(name_bytes: usize, children: usize) -> Vec<u8> {
        [b"\x35\x02\x18", &varint(name_bytes)[..], &vec![b'v'; name_bytes], b"\x15", &varint(2 * children), b"\0"]
            .concat()
    }

    /// The code of the error for a root with one child, which these elements make.
    fn refusal(elements: &[(&[u8], usize)]) -> Option<String> {
        let count = 1 + elements.iter().map(|it| it.1).sum::<usize>();
        let all = Vec::from_iter(elements.iter().flat_map(|(element, times)| element.repeat(*times)));
        let footer = [b"\x15\x02\x19\xfc", &varint(count)[..], &group(1, 1), &all, b"\x16\0\x19\x0c\0"].concat();
        check(&footer).err().map(|error| error.code.as_str().to_owned())
    }

    #[test]
    fn a_schema_may_be_neither_deep_nor_dear() {
        assert_eq!(refusal(&[(&group(1, 1), MAX_DEPTH), (LEAF, 1)]), None);
        assert_eq!(refusal(&[(&group(1, 1), MAX_DEPTH + 1), (LEAF, 1)]).unwrap(), "54001");
        assert_eq!(refusal(&[(&group(1, 10_000), 1), (LEAF, 10_000)]), None);
        assert_eq!(refusal(&[(&group(100_000, 10_000), 1), (LEAF, 10_000)]).unwrap(), "53400");
        assert_eq!(refusal(&[(&group(1, 1 << 30), 1), (LEAF, 1)]).unwrap(), "22P04");
    }

    #[test]
    fn a_count_of_children_cannot_pass_for_a_text() {
        assert_eq!(refusal(&[(b"\x35\x02\x18\x01v\x18\x02\0\0\0", 1), (LEAF, 1)]).unwrap(), "22P04");
    }
}
