//! The type that `INFER` gives to a column of a text, and why one of numbers or dates has become text.

use std::collections::BTreeSet;

use exact::{Type, Value};
use lake::Shape;

use crate::delimited::{is_figure, stands_for_null, way_to_read};

/// Once a column is text, so many more values tell whether it was meant to be.
const JUDGED_VALUES_MAX: usize = 10_000;
const WORDS_MAX: usize = 100;

/// What a column's values have been so far.
pub(super) struct Typing {
    has_decimal_comma: bool,
    shape: Shape,
    /// The value that made it text.
    culprit: Option<String>,
    judged_since: usize,
    /// How many look like numbers or dates.
    figures: usize,
    /// The others, unless they stand for NULL.
    words: BTreeSet<String>,
}

impl Typing {
    pub fn new(has_decimal_comma: bool) -> Typing {
        let (shape, words) = (Shape::Unseen, BTreeSet::new());
        Typing { has_decimal_comma, shape, culprit: None, judged_since: 0, figures: 0, words }
    }

    pub fn see(&mut self, value: impl FnOnce() -> Value) {
        if self.judged_since == JUDGED_VALUES_MAX || self.words.len() == WORDS_MAX {
            return;
        }
        let Value::Text(text) = value() else { return };
        if self.culprit.is_none() {
            self.shape = self.shape.with(|| self.as_read(&text));
            if self.ty() != Type::Text {
                self.figures += usize::from(self.ty() != Type::Bool);
                return;
            }
            self.culprit = Some(text.to_string());
        }
        if stands_for_null(&text) {
            return;
        }
        self.judged_since += 1;
        if is_figure(&text) {
            self.figures += 1;
        } else if !self.words.contains(&*text) {
            self.words.insert(text.to_string());
        }
    }

    /// Spaces around a value are no part of it. Under a decimal comma, what has a point is no number.
    fn as_read(&self, text: &str) -> Value {
        Value::Text(match text.trim_ascii() {
            text if self.has_decimal_comma && !text.contains(':') => {
                text.replace('.', "_").replace(',', ".").as_str().into()
            }
            text => text.into(),
        })
    }

    pub fn ty(&self) -> Type {
        self.shape.ty()
    }

    /// Present if it is text, though mostly of numbers or dates. They would sort by their letters.
    pub fn notice(&self, column: &str) -> Option<String> {
        let culprit = self.culprit.as_ref().filter(|_| self.figures >= self.words.len().max(1))?;
        let way = way_to_read(culprit).map(|way| format!(". {way}")).unwrap_or_default();
        Some(format!(
            "column \"{column}\" is text because of the value \"{culprit}\", and so sorts by its letters{way}"
        ))
    }
}
