//! The bytes of a `jsonb` or an array. They are UTF-8, and no item begins with another.
//!
//! | Item, in ascending order | Bytes |
//! |---|---|
//! | `[]` as a whole `jsonb`, which PostgreSQL sorts first | `!` |
//! | JSON's null | `#` |
//! | a string | `$`, its text, `␁`. In the text, `␁` and `␂` are `␂␂` and `␂␃`. |
//! | a number, 0.m × 10^e | `-` and the complements of e and m, and `~`; or `0`; or `1`, e, m and `.`. The further zeros that it shows are hidden. |
//! | a boolean | `F` or `T` |
//! | a list | `[`, its length, its items |
//! | an object | `{`, its length, and each key before its value. Shorter keys come first. |
//! | SQL's NULL in an array | `~` |
//!
//! An array is just its items. Any member that is no text, boolean or `jsonb` is the number by which its type sorts.

use std::borrow::Cow;
use std::cmp::Ordering;

use memchr::memchr;

use super::{MAX_DEPTH, check_size, too_deep};
use crate::{Numeric, Result, SmallNumeric, Value};

const HIDES: u8 = 0;
const STRING_END: u8 = 1;

const EMPTY_DOCUMENT: &str = "!";
const EMPTY_LIST: &str = "[0";
pub const NULL: Item = Item("#");
pub const ABSENT: Item = Item("~");

/// The counts and exponents that take one byte. Any other takes six.
const NEAR: std::ops::RangeInclusive<i32> = -16..=63;
const FAR: [u8; 2] = [0x1f, 0x70];
const FAR_DIGITS: usize = 5;
const FAR_ZERO: i32 = 1 << 29;
/// Any number of so many digits fits 128 bits.
const SMALL_DIGITS: i32 = 38;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Null,
    String,
    Number,
    Bool,
    List,
    Object,
}

impl Kind {
    /// As `jsonb_typeof` has it.
    pub fn name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize]
    }

    pub fn is_scalar(self) -> bool {
        !matches!(self, Kind::List | Kind::Object)
    }
}

/// The order of two texts, of which either may be a code.
#[inline]
pub fn compare(a: &str, b: &str) -> Ordering {
    if hides(a) || hides(b) { visible(a).cmp(visible(b)) } else { a.cmp(b) }
}

#[inline]
pub fn hides(text: &str) -> bool {
    memchr(HIDES, text.as_bytes()).is_some()
}

fn visible(text: &str) -> impl Iterator<Item = u8> {
    runs(text).flat_map(str::bytes)
}

fn runs(text: &str) -> impl Iterator<Item = &str> {
    text.split(char::from(HIDES)).enumerate().map(|(place, run)| &run[place.min(1).min(run.len())..])
}

/// The text without what it hides.
pub fn canonical(text: &str) -> Cow<'_, str> {
    if hides(text) { runs(text).collect() } else { text.into() }
}

/// The value that has this code, unless that is too long or too deep. A number counts with all the zeros that it shows.
pub fn finish(code: &str) -> Result<Value> {
    governor::checkpoint();
    let (bytes, mut at, mut size) = (code.as_bytes(), 0, code.len());
    // How many items each open list or object still lacks.
    let mut open: Vec<usize> = Vec::new();
    check_size(size)?;
    while at < bytes.len() {
        let (end, items) = head(bytes, at);
        if let b'-' | b'0' | b'1' = bytes[at] {
            let number = Item(&code[at..end]).number();
            size += (number.exponent.abs() + number.zeros - NEAR.end()).max(0) as usize;
        }
        open.last_mut().into_iter().for_each(|lacking| *lacking -= 1);
        if let b'[' | b'{' = bytes[at] {
            open.push(items);
        }
        if open.len() > MAX_DEPTH {
            return Err(too_deep());
        }
        while open.pop_if(|lacking| *lacking == 0).is_some() {}
        at = end;
    }
    check_size(size).map(|()| Value::Text(code.into()))
}

/// Where the item that begins here ends, but for those inside it, and how many of those follow.
#[inline]
fn head(bytes: &[u8], at: usize) -> (usize, usize) {
    let end = match bytes[at] {
        b'$' => return (at + 1 + memchr(STRING_END, &bytes[at..]).expect("a string ends"), 0),
        tag @ (b'[' | b'{') => {
            let (length, end) = read_measure(bytes, at + 1);
            return (end, length as usize * if tag == b'{' { 2 } else { 1 });
        }
        b'-' | b'1' => {
            let digits = read_measure(bytes, at + 1).1;
            digits + bytes[digits..].iter().take_while(|byte| byte.is_ascii_digit()).count() + 1
        }
        b'0' => at + 1,
        _ => return (at + 1, 0),
    };
    (end + 2 * bytes[end..].iter().step_by(2).take_while(|byte| **byte == HIDES).count(), 0)
}

#[inline]
fn read_measure(bytes: &[u8], at: usize) -> (i32, usize) {
    if !FAR.contains(&bytes[at]) {
        return (i32::from(bytes[at]) - i32::from(b'0'), at + 1);
    }
    let digits = bytes[at + 1..][..FAR_DIGITS].iter();
    (digits.fold(0, |sum, digit| sum << 6 | i32::from(digit - b'0')) - FAR_ZERO, at + 1 + FAR_DIGITS)
}

fn push_measure(measure: i32, out: &mut String) {
    let digit = |digit: i32| char::from((digit + i32::from(b'0')) as u8);
    if NEAR.contains(&measure) {
        return out.push(digit(measure));
    }
    out.push(FAR[usize::from(measure > 0)].into());
    out.extend((0..FAR_DIGITS).rev().map(|place| digit((measure + FAR_ZERO) >> (6 * place) & 63)));
}

/// The bytes of just one item.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Item<'a>(pub &'a str);

/// Items, one after the other.
#[derive(Clone, Copy)]
pub struct Items<'a>(pub &'a str);

impl<'a> Iterator for Items<'a> {
    type Item = Item<'a>;

    #[inline]
    fn next(&mut self) -> Option<Item<'a>> {
        let (mut end, mut lacking) = (0, usize::from(!self.0.is_empty()));
        while lacking > 0 {
            let (next, inside) = head(self.0.as_bytes(), end);
            (end, lacking) = (next, lacking + inside - 1);
        }
        (end > 0).then(|| self.split(end))
    }
}

impl<'a> Items<'a> {
    /// The next item without those inside it, which then come next.
    pub fn enter(&mut self) -> Item<'a> {
        self.split(head(self.0.as_bytes(), 0).0)
    }

    #[inline]
    fn split(&mut self, end: usize) -> Item<'a> {
        let item;
        (item, self.0) = self.0.split_at(end);
        Item(item)
    }
}

impl<'a> Item<'a> {
    /// What lies under a NULL may have no bytes, and is taken for JSON's null.
    #[inline]
    pub fn kind(self) -> Kind {
        match self.0.as_bytes().first() {
            Some(b'$') => Kind::String,
            Some(b'-' | b'0' | b'1') => Kind::Number,
            Some(b'F' | b'T') => Kind::Bool,
            Some(b'[' | b'!') => Kind::List,
            Some(b'{') => Kind::Object,
            _ => Kind::Null,
        }
    }

    pub fn equals(self, other: Item) -> bool {
        compare(self.0, other.0).is_eq()
    }

    pub fn is_true(self) -> bool {
        self.0 == "T"
    }

    /// As a whole `jsonb` has it.
    pub fn outermost(self) -> &'a str {
        if self.0 == EMPTY_LIST { EMPTY_DOCUMENT } else { self.0 }
    }

    /// As a list or an object has it.
    pub fn inner(self) -> &'a str {
        if self.0 == EMPTY_DOCUMENT { EMPTY_LIST } else { self.0 }
    }

    /// The elements of a list, or the pairs of an object.
    pub fn length(self) -> usize {
        read_measure(self.inner().as_bytes(), 1).0 as usize
    }

    /// Those of a list, or the keys and values of an object by turns.
    #[inline]
    pub fn items(self) -> Items<'a> {
        Items(&self.inner()[read_measure(self.inner().as_bytes(), 1).1..])
    }

    /// Those of an object.
    pub fn pairs(self) -> impl Iterator<Item = (Item<'a>, Item<'a>)> {
        let mut items = self.items();
        std::iter::from_fn(move || items.next().zip(items.next()))
    }

    /// An object's value for a key.
    #[inline]
    pub fn get(self, key: Item) -> Option<Item<'a>> {
        let mut items = self.items();
        while items.next()? != key {
            items.next();
        }
        items.next()
    }

    /// The text of a string.
    #[inline]
    pub fn string(self) -> Cow<'a, str> {
        let escaped = &self.0[1..self.0.len() - 1];
        if !escaped.as_bytes().contains(&2) {
            return escaped.into();
        }
        let mut chars = escaped.chars();
        let unescaped = || match chars.next()? {
            '\x02' => chars.next().map(|next| char::from(next as u8 - 1)),
            plain => Some(plain),
        };
        std::iter::from_fn(unescaped).collect()
    }

    #[inline]
    pub fn number(self) -> Number<'a> {
        let bytes = self.0.as_bytes();
        let (is_negative, (exponent, first)) =
            (bytes[0] == b'-', if bytes[0] == b'0' { (0, 1) } else { read_measure(bytes, 1) });
        let digits = &bytes[first..][..bytes[first..].iter().take_while(|byte| byte.is_ascii_digit()).count()];
        let zeros = self.hidden().map_while(|digit| char::from(digit).to_digit(10));
        let zeros = zeros.fold(0, |sum, digit| sum * 10 + digit as i32);
        Number { is_negative, exponent: if is_negative { -exponent } else { exponent }, digits, zeros }
    }

    /// What a number hides.
    #[inline]
    pub fn hidden(self) -> impl Iterator<Item = u8> {
        self.0.bytes().skip_while(|byte| *byte != HIDES).skip(1).step_by(2)
    }
}

/// 0.`digits` × 10^`exponent`, shown with so many further `zeros` after the point.
pub struct Number<'a> {
    is_negative: bool,
    exponent: i32,
    /// Of a negative number, their complements.
    digits: &'a [u8],
    zeros: i32,
}

impl Number<'_> {
    fn digits(&self) -> impl Iterator<Item = u8> {
        self.digits.iter().map(|digit| if self.is_negative { b'9' - digit } else { digit - b'0' })
    }

    fn scale(&self) -> i32 {
        (self.digits.len() as i32 - self.exponent).max(0) + self.zeros
    }

    #[inline]
    pub fn small(&self) -> Option<SmallNumeric> {
        let count = Some(self.exponent + self.scale()).filter(|count| *count <= SMALL_DIGITS)?;
        let digits = self.digits().chain(std::iter::repeat(0)).take(count as usize);
        let magnitude = digits.fold(0, |sum, digit| sum * 10 + i128::from(digit));
        Some(SmallNumeric { digits: if self.is_negative { -magnitude } else { magnitude }, scale: self.scale() as u16 })
    }

    pub fn value(&self) -> Value {
        self.small().map(Value::from).unwrap_or_else(|| {
            let mut text = String::new();
            self.write(&mut text);
            Value::Numeric(Numeric::parse(&text).expect("it was a numeric"))
        })
    }

    #[inline]
    pub fn write(&self, out: &mut String) {
        let leading = std::iter::repeat_n(0, (1 - self.exponent).max(0) as usize);
        let mut digits = leading.chain(self.digits()).chain(std::iter::repeat(0)).map(|digit| char::from(b'0' + digit));
        out.extend(self.is_negative.then_some('-'));
        out.extend(digits.by_ref().take(self.exponent.max(1) as usize));
        out.extend((self.scale() > 0).then_some('.'));
        out.extend(digits.take(self.scale() as usize));
    }
}

/// Appends a number that is written without an exponent, such as `-12.50`.
pub fn push_number(text: &str, out: &mut String) {
    let unsigned = text.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let all = || whole.bytes().chain(fraction.bytes());
    let leading = all().take_while(|digit| *digit == b'0').count();
    let trailing = all().rev().take_while(|digit| *digit == b'0').count();
    match (whole.len() + fraction.len()).checked_sub(leading + trailing) {
        None => out.push('0'),
        Some(count) => {
            let (digits, exponent) = (all().skip(leading).take(count), whole.len() as i32 - leading as i32);
            let is_negative = unsigned.len() < text.len();
            out.push(if is_negative { '-' } else { '1' });
            push_measure(if is_negative { -exponent } else { exponent }, out);
            out.extend(digits.map(|digit| char::from(if is_negative { b'0' + b'9' - digit } else { digit })));
            out.push(if is_negative { '~' } else { '.' });
        }
    }
    if let zeros @ 1.. = trailing.min(fraction.len()) {
        push_hidden(itoa::Buffer::new().format(zeros), out);
    }
}

/// After a number. It is the count of that number's further zeros, unless it begins with something else than a digit.
pub fn push_hidden(ascii: &str, out: &mut String) {
    out.extend(ascii.chars().flat_map(|byte| [HIDES.into(), byte]));
}

pub fn push_string(text: &str, out: &mut String) {
    out.push('$');
    match memchr::memchr2(1, 2, text.as_bytes()) {
        None => out.push_str(text),
        Some(_) => out.push_str(&text.replace('\x02', "\x02\x03").replace('\x01', "\x02\x02")),
    }
    out.push(STRING_END.into());
}

pub fn string(text: &str) -> String {
    let mut code = String::with_capacity(text.len() + 2);
    push_string(text, &mut code);
    code
}

pub fn push_bool(truth: bool, out: &mut String) {
    out.push(if truth { 'T' } else { 'F' });
}

pub fn push_list(items: &[Item], out: &mut String) {
    out.push('[');
    push_measure(items.len() as i32, out);
    out.extend(items.iter().map(|item| item.inner()));
}

/// Of the pairs that have one key, the last counts.
pub fn push_object(mut pairs: Vec<(Item, Item)>, out: &mut String) {
    pairs.reverse();
    pairs.sort_by(|(a, _), (b, _)| a.string().len().cmp(&b.string().len()).then_with(|| a.0.cmp(b.0)));
    pairs.dedup_by_key(|(key, _)| *key);
    out.push('{');
    push_measure(pairs.len() as i32, out);
    out.extend(pairs.iter().flat_map(|(key, value)| [key.0, value.inner()]));
}
