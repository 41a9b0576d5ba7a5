//! `to_date` and `to_timestamp`. They are as lax about separators as PostgreSQL is, and refuse the patterns that we lack.

use crate::calendar::{self, Civil, HOUR, MINUTE, MONTH_NAMES, SECOND};
use crate::{Code, Error, Result};

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Year,
    Month,
    Day,
    Hour,
    Minute,
    Second,
}

#[derive(Clone, Copy)]
enum Item {
    /// With its count of digits, which matters only where another number follows at once.
    Number(Field, usize),
    MonthName {
        is_short: bool,
    },
    /// A space or a mark.
    Separator,
    /// A quoted character, which passes over any one.
    Quoted,
}

/// Keywords come before those that they start with.
const KEYWORDS: [(&str, Item); 9] = [
    ("YYYY", Item::Number(Field::Year, 4)),
    ("YY", Item::Number(Field::Year, 2)),
    ("MONTH", Item::MonthName { is_short: false }),
    ("MON", Item::MonthName { is_short: true }),
    ("MM", Item::Number(Field::Month, 2)),
    ("DD", Item::Number(Field::Day, 2)),
    ("HH24", Item::Number(Field::Hour, 2)),
    ("MI", Item::Number(Field::Minute, 2)),
    ("SS", Item::Number(Field::Second, 2)),
];

pub(crate) struct Template(Vec<Item>);

impl Template {
    pub fn new(pattern: &str) -> Result<Template> {
        let refusal = || {
            Error::unsupported(format_args!("reading a date by the pattern \"{pattern}\""))
                .with_hint("Use YYYY, YY, MM, Month, Mon, DD, HH24, MI and SS, each once, and \"quote\" other letters.")
        };
        let (mut items, mut rest) = (Vec::<Item>::new(), pattern);
        while let Some(next) = rest.chars().next() {
            let (item, length) = match KEYWORDS.iter().find(|(keyword, _)| is_spelled(rest, keyword)) {
                Some((_, item)) if items.iter().any(|known| known.field() == item.field()) => return Err(refusal()),
                Some((keyword, item)) => (*item, keyword.len()),
                None if matches!(rest.as_bytes(), [b'"', quoted, b'"', ..] if quoted.is_ascii_alphabetic()) => {
                    (Item::Quoted, 3)
                }
                None if is_separator(next) && !"\"\\".contains(next) => (Item::Separator, 1),
                None => return Err(refusal()),
            };
            items.push(item);
            rest = &rest[length..];
        }
        Ok(Template(items))
    }

    /// The day, and the microseconds into it. What follows the last item is ignored.
    pub fn read(&self, whole: &str) -> Result<(i64, i64)> {
        let (mut text, mut fields) = (whole, [None; 6]);
        // The spaces passed over since the last field, less the separators that have found none.
        let mut surplus = 0;
        for (place, item) in self.0.iter().enumerate() {
            if text.is_empty() {
                break;
            } else if place == 0 || item.field().is_some() {
                surplus += skip_spaces(&mut text);
            }
            let value = match *item {
                Item::Separator => {
                    surplus -= i64::from(text.strip_prefix(is_separator).map(|rest| text = rest).is_none());
                    continue;
                }
                Item::Quoted if surplus > 0 => {
                    surplus -= 1;
                    continue;
                }
                Item::Quoted => {
                    text = text.strip_prefix(|_| true).unwrap_or(text);
                    continue;
                }
                Item::MonthName { is_short } => month(&mut text, is_short),
                Item::Number(field, digits) => {
                    let is_packed = matches!(self.0.get(place + 1), Some(Item::Number(..)));
                    let before = text.len();
                    let number = number(&mut text, is_packed.then_some(digits));
                    let lacks_century = field == Field::Year && digits == 2 && before - text.len() < 4;
                    number.map(|number| if lacks_century { near_2020(number) } else { number })
                }
            };
            let invalid = || Error::new(Code::BAD_DATETIME, format!("invalid value for its pattern: \"{whole}\""));
            fields[item.field().expect("it has a value") as usize] = Some(value.ok_or_else(invalid)?);
            surplus = skip_spaces(&mut text);
        }
        let beyond = || Error::new(Code::DATETIME_OVERFLOW, format!("date/time field value out of range: \"{whole}\""));
        let (date, time) = assembled(fields).ok_or_else(beyond)?;
        Ok((calendar::date(date.days())?.into(), time))
    }
}

impl Item {
    fn field(self) -> Option<Field> {
        match self {
            Item::Number(field, _) => Some(field),
            Item::MonthName { .. } => Some(Field::Month),
            Item::Separator | Item::Quoted => None,
        }
    }
}

/// A keyword is all in one case, or a name's has a capital.
fn is_spelled(pattern: &str, keyword: &str) -> bool {
    let lower = keyword.to_ascii_lowercase();
    let is_titled =
        keyword.starts_with("MON") && pattern.strip_prefix('M').is_some_and(|rest| rest.starts_with(&lower[1..]));
    pattern.starts_with(keyword) || pattern.starts_with(&lower) || is_titled
}

fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || c.is_ascii_whitespace()
}

fn skip_spaces(text: &mut &str) -> i64 {
    let before = std::mem::replace(text, text.trim_ascii_start());
    (before.len() - text.len()) as i64
}

fn month(text: &mut &str, is_short: bool) -> Option<i64> {
    MONTH_NAMES.iter().zip(1..).find_map(|(name, number)| {
        let name = if is_short { &name[..3] } else { name };
        let (_, rest) = text.split_at_checked(name.len()).filter(|(head, _)| head.eq_ignore_ascii_case(name))?;
        *text = rest;
        Some(number)
    })
}

/// A number of exactly so many characters, or of all that there are.
fn number(text: &mut &str, width: Option<usize>) -> Option<i64> {
    let after = text.strip_prefix(['+', '-']).unwrap_or(text).trim_start_matches(|c: char| c.is_ascii_digit());
    let available = text.len() - after.len();
    let (digits, rest) = text.split_at(Some(width.unwrap_or(available)).filter(|width| *width <= available)?);
    *text = rest;
    // One that is too long is out of range, as this is.
    let beyond = digits.ends_with(|c: char| c.is_ascii_digit()).then_some(i32::MAX.into());
    digits.parse::<i32>().ok().map(i64::from).or(beyond)
}

fn near_2020(year: i64) -> i64 {
    year + match year {
        ..70 | 100..520 => 2000,
        70..100 => 1900,
        520..1000 => 1000,
        _ => 0,
    }
}

/// A part of the date that is 0 counts as missing, and only a date that has all three is checked against its month.
fn assembled(fields: [Option<i64>; 6]) -> Option<(Civil, i64)> {
    let [year, month, day, hour, minute, second] = fields.map(|field| field.unwrap_or(0));
    let date = Civil::new(year + i64::from(year < 0), month.max(1), day.max(1));
    let are_in_range = [(month, 12), (day, 31), (hour, 23), (minute, 59), (second, 59)]
        .iter()
        .all(|(value, most)| (0..=*most).contains(value));
    (are_in_range && ([year, month, day].contains(&0) || date.exists()))
        .then(|| (date, hour * HOUR + minute * MINUTE + second * SECOND))
}
