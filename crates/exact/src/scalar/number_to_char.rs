//! `to_char` for exact numbers: `9`, `0`, a point and commas, between texts. PostgreSQL's other patterns are refused.

use crate::numeric::Rounding;
use crate::{Error, Numeric, Result};

/// Beside the digits, these are copied. Any other text has to be quoted.
const COPIED: &str = " $%€£¥";

pub(crate) struct Pattern {
    /// `FM`.
    is_trimmed: bool,
    before: String,
    /// The digits and commas before the point.
    whole: String,
    /// The digits after it, if there is one.
    fraction: Option<String>,
    after: String,
}

impl Pattern {
    pub fn new(written: &str) -> Result<Pattern> {
        Pattern::read(written).ok_or_else(|| {
            Error::unsupported(format_args!("the to_char pattern \"{written}\""))
                .with_hint("For a number, use FM, 9, 0, commas and a point, and \"quote\" other text.")
        })
    }

    fn read(written: &str) -> Option<Pattern> {
        let (mut rest, mut is_trimmed) = (written, false);
        let mut text = |rest: &mut &str| {
            let mut text = String::new();
            loop {
                if let Some(later) = rest.strip_prefix("FM").or_else(|| rest.strip_prefix("fm")) {
                    (*rest, is_trimmed) = (later, true);
                } else if let Some((quoted, later)) = rest.strip_prefix('"').and_then(|open| open.split_once('"')) {
                    (text, *rest) = (text + quoted, later);
                } else if let Some(next) = rest.chars().next().filter(|next| COPIED.contains(*next)) {
                    text.push(next);
                    *rest = &rest[next.len_utf8()..];
                } else {
                    return text;
                }
            }
        };
        let before = text(&mut rest);
        let digits;
        (digits, rest) = rest.split_at(rest.find(|next| !"90,.GDgd".contains(next)).unwrap_or(rest.len()));
        let after = text(&mut rest);
        let digits = digits.replace(['G', 'g'], ",").replace(['D', 'd'], ".");
        let (whole, fraction) = digits.split_once('.').map_or((&*digits, None), |(whole, rest)| (whole, Some(rest)));
        let is_plain = whole.starts_with(['9', '0'])
            && whole.ends_with(['9', '0'])
            && fraction.is_none_or(|it| !it.is_empty() && !it.contains([',', '.']));
        (is_plain && rest.is_empty() && !written.contains('\\') && written.len() <= 1000).then(|| Pattern {
            is_trimmed,
            before,
            whole: whole.into(),
            fraction: fraction.map(str::to_owned),
            after,
        })
    }

    pub fn format(&self, number: &Numeric) -> String {
        let places = self.fraction.as_ref().map_or(0, String::len);
        self.laid_out(&number.round(places as i64, Rounding::Nearest).to_string())
    }

    /// For a number that has as many places as the pattern.
    fn laid_out(&self, number: &str) -> String {
        let unsigned = number.trim_start_matches('-');
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let room = self.whole.replace(',', "");
        let (whole, fraction) = match whole.len() > room.len() {
            true => ("#".repeat(room.len()), "#".repeat(fraction.len())),
            false => (format!("{whole:0>0$}", room.len()), fraction.to_owned()),
        };
        let needed = self.fraction.as_ref().and_then(|it| it.rfind('0')).map_or(0, |last| last + 1);
        let shown = if self.is_trimmed { needed.max(fraction.trim_end_matches('0').len()) } else { fraction.len() };
        // A zero by itself shows only if no digit follows the point.
        let first = [whole.find(|digit| digit != '0'), room.find('0'), (shown == 0).then(|| room.len() - 1)];
        let first = first.into_iter().flatten().min().unwrap_or(room.len());

        let (mut blanks, mut digits, mut place) = (String::new(), String::new(), 0);
        for mark in self.whole.chars() {
            match mark {
                _ if place < first + usize::from(mark == ',') => blanks.push(' '),
                ',' => digits.push(','),
                _ => digits += &whole[place..=place],
            }
            place += usize::from(mark != ',');
        }
        let (blanks, plus) = if self.is_trimmed { ("", "") } else { (&*blanks, " ") };
        let sign = if number.starts_with('-') { "-" } else { plus };
        let point = if self.fraction.is_some() { "." } else { "" };
        [&self.before, blanks, sign, &digits, point, &fraction[..shown], &self.after].concat()
    }
}
