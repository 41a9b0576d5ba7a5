//! The type that `INFER` gives to a column of texts.
//!
//! One `n/a` among amounts would make them all text, which sorts `9.90` after `1249.50`, and drivers show no notice. So such a
//! **stray** is an error. A column with a **code** in it, such as `01067`, `A12` or `1.2.3`, was meant to be text.

use std::collections::BTreeSet;

use exact::{Code, Error, Result, Type};
use itertools::Itertools;
use lake::Shape;

use crate::delimited::{is_date, is_figure, stands_for_null, way_to_read};

/// Once a column is sure to be text, so many more values tell whether that deserves a notice.
const JUDGED_VALUES_MAX: usize = 10_000;
const WORDS_MAX: usize = 100;

/// How numbers are written.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Notation {
    DecimalPoint,
    DecimalComma,
    /// With a point, and no option says otherwise.
    Json,
}

/// What a column's values have been so far.
pub(crate) struct Typing {
    notation: Notation,
    /// That of the values which are no texts by themselves.
    shape: Shape,
    /// The first value that is a text by itself, or of another type than those before it.
    culprit: Option<String>,
    /// How many look like numbers or dates.
    figures: usize,
    /// The others, unless they stand for NULL.
    words: BTreeSet<String>,
    has_amounts_or_dates: bool,
    has_codes: bool,
    judged: usize,
}

impl Typing {
    pub fn new(notation: Notation) -> Typing {
        Typing {
            notation,
            shape: Shape::Unseen,
            culprit: None,
            figures: 0,
            words: BTreeSet::new(),
            has_amounts_or_dates: false,
            has_codes: false,
            judged: 0,
        }
    }

    /// Whether further values would change nothing.
    pub fn is_settled(&self) -> bool {
        self.judged >= JUDGED_VALUES_MAX || self.words.len() >= WORDS_MAX
    }

    pub fn see(&mut self, text: &str) {
        if !self.is_settled() && !self.words.contains(text) {
            self.see_as(text, Shape::of(&self.as_read(text)).ty());
        }
    }

    /// For a value that has this type by itself.
    pub fn see_as(&mut self, text: &str, ty: Type) {
        self.judged += usize::from(self.is_meant_as_text());
        if ty == Type::Text {
            return self.see_text(text);
        }
        self.figures += usize::from(ty != Type::Bool);
        self.has_amounts_or_dates |= ty.is_moment() || text.contains(['.', ',']);
        match if self.shape == Shape::Unseen { Some(ty) } else { self.shape.ty().common(ty) } {
            Some(common) => self.shape = Shape::Of(common),
            None => {
                self.has_codes = true;
                self.culprit.get_or_insert_with(|| text.to_owned());
            }
        }
    }

    fn see_text(&mut self, text: &str) {
        self.culprit.get_or_insert_with(|| text.to_owned());
        if stands_for_null(text) {
            return;
        }
        if !is_figure(text) {
            self.has_codes |= text.contains(|sign: char| sign.is_ascii_digit()) && text.trim() != "#DIV/0!";
            self.words.insert(text.to_owned());
            return;
        }
        self.figures += 1;
        let with_comma = || Shape::of(&with_decimal_point(text.trim_ascii())).ty();
        if self.notation == Notation::DecimalPoint && with_comma() == Type::Numeric {
            self.has_amounts_or_dates = true;
        } else if !self.has_codes {
            self.has_codes = !is_amount(text) && (self.shape.ty().is_number() || !is_date(text));
        }
    }

    /// Spaces around a value are no part of it.
    fn as_read(&self, text: &str) -> String {
        match text.trim_ascii() {
            text if self.notation == Notation::DecimalComma && !text.contains(':') => with_decimal_point(text),
            text => text.to_owned(),
        }
    }

    /// Whether some are dates, or numbers with a fraction.
    pub fn has_amounts_or_dates(&self) -> bool {
        self.has_amounts_or_dates
    }

    /// No option reads a code, or two words.
    fn is_meant_as_text(&self) -> bool {
        self.has_codes || self.words.len() > 1
    }

    /// The column's type, with a notice if that is text though most values look like numbers or dates. Fails for a stray.
    pub fn settle(&self, column: &str) -> Result<(Type, Option<String>)> {
        let Some(culprit) = &self.culprit else { return Ok((self.shape.ty(), None)) };
        let way = match self.notation {
            // The other options are only for text.
            Notation::Json if culprit.is_empty() || !stands_for_null(culprit) => None,
            _ => way_to_read(culprit),
        };
        // A word among whole numbers may be one more size or grade, unless JSON has said that they are numbers.
        let has_counts = self.shape.ty().is_number() && (self.words.is_empty() || self.notation == Notation::Json);
        if !self.is_meant_as_text() && (self.has_amounts_or_dates || has_counts) {
            let way = way.unwrap_or_else(|| match is_figure(culprit) {
                true => "Write it as the others are written, such as -1249.50 or 2026-04-01.".into(),
                false => {
                    format!("If it stands for no value, load the file with NULL '{}'.", culprit.replace('\'', "''"))
                }
            });
            let kind = if self.shape.ty().is_moment() { "dates" } else { "numbers" };
            let message = format!("column \"{column}\" has the value \"{culprit}\" among its {kind}");
            return Err(Error::new(Code::BAD_TEXT, message)
                .with_hint(format!("{way} To load the column as text, create the table first.")));
        }
        let way = way.map(|way| format!(". {way}")).unwrap_or_default();
        let notice =
            format!("column \"{column}\" is text because of the value \"{culprit}\", and so sorts by its letters{way}");
        Ok((Type::Text, (self.figures >= self.words.len().max(1)).then_some(notice)))
    }
}

/// Under a decimal comma, what has a point is no number.
fn with_decimal_point(text: &str) -> String {
    text.replace('.', "_").replace(',', ".")
}

/// Whether a figure is one number with a unit, a sign or thousands separators, as `$9.90`, `(0.88)` and `1,249.50` are.
fn is_amount(figure: &str) -> bool {
    let number = figure.trim_matches(|sign: char| !sign.is_ascii_digit());
    let separators = number.chars().filter(|sign| !sign.is_ascii_digit()).collect_vec();
    let groups = number.split(|sign: char| !sign.is_ascii_digit()).collect_vec();
    let is_bare = number == figure.trim().trim_start_matches('+');
    let has_leading_zero = groups[0].len() > 1 && number.starts_with('0');
    // Addresses and telephone numbers are written so.
    let is_dotted = separators.len() != 1 && separators.iter().all_equal() && !separators.contains(&',');
    // India groups by twos, which only a decimal part tells from a list.
    let least = if separators.iter().all_equal() { 3 } else { 2 };
    let has_thousands =
        groups.len() < 3 || groups[1..groups.len() - 1].iter().all(|group| (least..=3).contains(&group.len()));
    separators.iter().all(|sign| ",.'’".contains(*sign) || sign.is_whitespace())
        && has_thousands
        && !has_leading_zero
        && !(is_bare && is_dotted)
}
