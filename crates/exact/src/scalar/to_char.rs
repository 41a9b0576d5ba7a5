//! `to_char` for timestamps. A pattern of PostgreSQL's that we lack is refused, never copied out as text.

use crate::calendar::{DAY, MONTH_NAMES, SECOND, Unit};
use crate::{Error, Result};

const DAY_NAMES: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The width to which names are padded.
const NAME_WIDTH: usize = 9;

/// How PostgreSQL's other patterns and its modifiers start, in upper case.
const LACKING: &[&str] = &[
    "A.D.", "A.M.", "AD", "B.C.", "BC", "CC", "FF", "FX", "IDDD", "IYY", "IY", "I", "J", "OF", "P.M.", "RM", "SP",
    "TH", "TM", "TZ", "Y,YYY",
];

enum Field {
    /// With the width that it is padded to.
    Number(i64, usize),
    Name(&'static str, usize),
}

/// The field that a pattern starts with, and its keyword. Keywords come before those that they start with.
fn field(upper: &str, micros: i64) -> Option<(&'static str, Field)> {
    use Field::{Name, Number};
    let of = |unit: Unit| unit.of_timestamp(micros);
    const KEYWORDS: &[&str] = &[
        "YYYY", "YYY", "YY", "Y", "IYYY", "IW", "ID", "Q", "MONTH", "MON", "MM", "MI", "MS", "US", "DAY", "DY", "DDD",
        "DD", "D", "WW", "W", "HH24", "HH12", "HH", "SSSSS", "SSSS", "SS", "AM", "PM",
    ];
    let keyword = *KEYWORDS.iter().find(|keyword| upper.starts_with(**keyword))?;
    let field = match keyword {
        _ if upper.starts_with("IDDD") || upper.starts_with("Y,YYY") => return None,
        "YYYY" => Number(of(Unit::Year).abs(), 4),
        "YYY" | "YY" | "Y" => Number(of(Unit::Year).abs() % 10_i64.pow(keyword.len() as u32), keyword.len()),
        "IYYY" => Number(of(Unit::IsoYear).abs(), 4),
        "IW" => Number(of(Unit::Week), 2),
        "ID" => Number(of(Unit::IsoDayOfWeek), 1),
        "Q" => Number(of(Unit::Quarter), 1),
        "MONTH" => Name(MONTH_NAMES[of(Unit::Month) as usize - 1], NAME_WIDTH),
        "MON" => Name(&MONTH_NAMES[of(Unit::Month) as usize - 1][..3], 0),
        "MM" => Number(of(Unit::Month), 2),
        "MI" => Number(of(Unit::Minute), 2),
        "MS" => Number(of(Unit::Microsecond) % SECOND / 1000, 3),
        "US" => Number(of(Unit::Microsecond) % SECOND, 6),
        "DAY" => Name(DAY_NAMES[of(Unit::DayOfWeek) as usize], NAME_WIDTH),
        "DY" => Name(&DAY_NAMES[of(Unit::DayOfWeek) as usize][..3], 0),
        "DDD" => Number(of(Unit::DayOfYear), 3),
        "DD" => Number(of(Unit::Day), 2),
        "D" => Number(of(Unit::DayOfWeek) + 1, 1),
        "WW" => Number((of(Unit::DayOfYear) + 6) / 7, 2),
        "W" => Number((of(Unit::Day) + 6) / 7, 1),
        "HH24" => Number(of(Unit::Hour), 2),
        "HH12" | "HH" => Number((of(Unit::Hour) + 11) % 12 + 1, 2),
        "SSSSS" | "SSSS" => Number(micros.rem_euclid(DAY) / SECOND, 1),
        "SS" => Number(of(Unit::Microsecond) / SECOND, 2),
        _ => Name(if of(Unit::Hour) < 12 { "AM" } else { "PM" }, 0),
    };
    Some((keyword, field))
}

pub(crate) fn format(micros: i64, pattern: &str) -> Result<String> {
    let refusal = || {
        Error::unsupported(format_args!("the to_char pattern \"{pattern}\"")).with_hint(
            "Use YYYY, Q, MM, Month, Mon, DD, Day, Dy, IYYY, IW, HH24, MI, SS and FM, and \"quote\" other letters.",
        )
    };
    let upper = pattern.to_ascii_uppercase();
    let (mut out, mut at) = (String::new(), 0);
    while let Some(next) = pattern[at..].chars().next() {
        let trimmed = pattern[at..].starts_with("FM") || pattern[at..].starts_with("fm");
        at += if trimmed { 2 } else { 0 };
        if let Some((keyword, field)) = field(&upper[at..], micros) {
            let written = &pattern[at..at + keyword.len()];
            let lower = written == keyword.to_ascii_lowercase();
            let title = keyword.len() > 2 || keyword == "DY";
            let title = title && written[..1] == keyword[..1] && written[1..] == keyword[1..].to_ascii_lowercase();
            let (text, width, fill) = match field {
                Field::Number(number, width) if written == keyword || lower => (number.to_string(), width, '0'),
                Field::Name(name, width) if written == keyword => (name.to_ascii_uppercase(), width, ' '),
                Field::Name(name, width) if lower => (name.to_ascii_lowercase(), width, ' '),
                Field::Name(name, width) if title => (name.to_string(), width, ' '),
                _ => return Err(refusal()),
            };
            let width = if trimmed && !matches!(keyword, "MS" | "US") { 0 } else { width };
            out += &if fill == '0' { format!("{text:0>width$}") } else { format!("{text:<width$}") };
            at += keyword.len();
        } else if trimmed || next == '\\' || LACKING.iter().any(|lacking| upper[at..].starts_with(lacking)) {
            return Err(refusal());
        } else if next == '"' {
            let (quoted, _) =
                pattern[at + 1..].split_once('"').filter(|(quoted, _)| !quoted.contains('\\')).ok_or_else(refusal)?;
            out += quoted;
            at += quoted.len() + 2;
        } else {
            out.push(next);
            at += next.len_utf8();
        }
    }
    Ok(out)
}
