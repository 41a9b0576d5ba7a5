//! A sheet's lines of totals, which would double every sum if they were loaded as rows.
//!
//! A **summary** is a line whose label is blank or has a word for "total". Under `INFER`, one that about equals the sum of other lines is
//! an error, wherever it stands. Without, the rows are loaded as PostgreSQL loads them. A last line that only says `Total` or only has a
//! sum, or that is loaded without `INFER`, gets a notice.

use std::sync::{Arc, LazyLock};

use dataflow::Batches;
use exact::{Aggregate, Code, Error, Expr, Fold, Result, Type, Value, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use language::Format;
use term_executor::Batch;

use crate::target::Target;

/// No spreadsheet has more, so a longer file is not added up.
const SHEET_ROWS_MAX: usize = 1 << 20;
/// Of more, the first and the last are kept.
const SUMMARIES_MAX: usize = 2048;
/// A label stands in one of the first columns of text.
const LABEL_COLUMNS: usize = 4;
/// So many lines, such as an average, may follow a total.
const FOOTERS_MAX: usize = 3;
/// A total may be of unrounded figures.
const TOLERANCE: f64 = 0.01;
const LABELS: &str = "total totals subtotal sum sums summe gesamt gesamtsumme gesamtergebnis zwischensumme insgesamt totale totaal \
                      totales totalt summa suma soma somme razem celkem toplam итого всего 合計 合计 总计 總計 小計 小计 합계";
const QUALIFIERS: [&str; 4] = ["grand", "general", "général", "geral"];

/// The same rows, which end in an error or a notice if they have a total. `origin` says where they are from.
pub(crate) fn watched(rows: Batches, format: Format, target: Arc<Target>, origin: String) -> Batches {
    if !target.rules.keeps_values && !matches!(format, Format::Text | Format::Csv) {
        return rows;
    }
    let watching = stream::try_unfold((rows, Totals::new(target), origin), async |(mut rows, mut totals, origin)| {
        let Some(batch) = rows.try_next().await? else { return totals.judge(&origin).map(|()| None) };
        totals.add(&batch);
        Ok(Some((batch, (rows, totals, origin))))
    });
    watching.boxed()
}

/// What a file's rows have come to so far. All lists are by the columns that it gives.
struct Totals {
    target: Arc<Target>,
    rows: usize,
    all: Vec<Sum>,
    /// Of the lines that are no summaries: all, and those since the last summary.
    items: Vec<Sum>,
    section: Vec<Sum>,
    /// The least and the greatest number of all items.
    ranges: Vec<(f64, f64)>,
    summaries: Vec<Summary>,
    /// How many lines have a number, and nothing in the column.
    blanks: Vec<usize>,
    /// The last row that has any value, and whether it lacks one that the row above it has.
    last: Option<(Vec<Value>, bool)>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    total: f64,
    /// Under `INFER`, those that are not zero.
    terms: usize,
}

impl Sum {
    fn with(self, term: f64, count: isize) -> Sum {
        let terms = self.terms.saturating_add_signed(if term == 0.0 { 0 } else { count });
        Sum { total: self.total + term * count as f64, terms }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Label {
    /// `Grand total:`
    Total,
    /// `Total north`, but also the plan `Total Unlimited`.
    WithTheWord,
    /// In this column.
    Blank(usize),
}

struct Summary {
    row: usize,
    label: Label,
    numbers: Vec<Option<f64>>,
    /// Of all lines above it, of the items among those, and of the items since the last summary.
    above: [Vec<Sum>; 3],
    /// Whether each of its numbers lies among those of the items above it, as any mean and any extreme does.
    are_within: Vec<bool>,
}

fn is_number(ty: Type) -> bool {
    ty.is_number() || ty.is_float()
}

fn number(value: &Value, ty: Type) -> Option<f64> {
    is_number(ty).then(|| value.cast(ty, Type::Float8).ok()?.to_float())?
}

fn is_blank(value: &Value) -> bool {
    value.is_null() || matches!(value, Value::Text(text) if text.trim().is_empty())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|sign: char| !sign.is_alphabetic()).filter(|word| word.len() > 2)
}

fn is_label(word: &str) -> bool {
    static ALL: LazyLock<Vec<&str>> = LazyLock::new(|| LABELS.split_whitespace().collect());
    if word.is_ascii() {
        ALL.iter().any(|label| label.eq_ignore_ascii_case(word))
    } else {
        ALL.contains(&word.to_lowercase().as_str())
    }
}

fn label_of(text: &str) -> Option<Label> {
    let is_bare = || words(text).all(|word| is_label(word) || QUALIFIERS.contains(&word.to_lowercase().as_str()));
    words(text).any(is_label).then(|| if is_bare() { Label::Total } else { Label::WithTheWord })
}

fn sum_of(values: &Vector) -> Option<f64> {
    let sum = Aggregate::new(Fold::Sum, Expr::null(values.ty), false).ok()?;
    let total = sum.of_runs(values, &[values.len as u32]).ok()?;
    number(&total.value(0), total.ty)
}

/// Whether a figure is about this sum, or is that sum rounded.
fn is_about(figure: f64, sum: f64) -> bool {
    let rounding = if figure.fract() == 0.0 { 0.5 } else { 0.0 };
    figure != 0.0 && (figure - sum).abs() <= (figure.abs() * TOLERANCE).max(rounding)
}

impl Summary {
    /// A column in which it has the sum of these lines, of which there must be so many. Unless it plainly says `Total`, none of its
    /// other numbers may tell against that: each is a sum too, a mean, or a row's number. Beside an exact sum, it may be any that lies
    /// among those above.
    fn adds_up(&self, sums: &[Sum], terms_min: usize) -> Option<usize> {
        let pairs =
            || self.numbers.iter().zip(sums).enumerate().filter_map(|(at, (own, sum))| Some((at, (*own)?, sum)));
        let is_counter = |own: f64| own == self.row as f64 || own + 1.0 == self.row as f64;
        let agrees = |(_, own, sum): (usize, f64, &Sum)| {
            own == sum.total
                || is_about(own, sum.total)
                || is_about(own, sum.total / sum.terms as f64)
                || is_counter(own)
        };
        let is_plain = self.label == Label::Total;
        // 1, 2 and 3 are more likely to count than to add up.
        let is_sum = |(_, own, sum): &(usize, f64, &Sum)| {
            sum.terms >= terms_min && is_about(*own, sum.total) && (is_plain || *own != 3.0)
        };
        let is_exact =
            |&(_, own, sum): &(usize, f64, &Sum)| (own - sum.total).abs() <= own.abs() * 1e-9 && !is_counter(own);
        let is_total =
            |sum: &_| is_plain || pairs().all(|other| agrees(other) || (is_exact(sum) && self.are_within[other.0]));
        pairs().filter(is_sum).find(is_total).map(|(place, ..)| place)
    }
}

impl Totals {
    fn new(target: Arc<Target>) -> Totals {
        let sums = vec![Sum::default(); target.positions.len()];
        let (items, section, blanks) = (sums.clone(), sums.clone(), vec![0; sums.len()]);
        let ranges = vec![(f64::INFINITY, f64::NEG_INFINITY); sums.len()];
        Totals { target, rows: 0, all: sums, items, section, ranges, summaries: vec![], blanks, last: None }
    }

    fn add(&mut self, batch: &Batch) {
        let columns = self.target.positions.iter().map(|position| &batch.columns[*position]).collect_vec();
        let line = |row: usize| Vec::from_iter(columns.iter().map(|values| values.value(row)));
        let rows_before = self.rows;
        self.rows += batch.rows;
        let Some(last) = (0..batch.rows).rfind(|row| !line(*row).iter().all(is_blank)) else { return };
        let above = last.checked_sub(1).map(line).unwrap_or_default();
        let has_gap = line(last).iter().zip(&above).any(|(own, above)| is_blank(own) && !is_blank(above));
        self.last = Some((line(last), has_gap));
        if self.rows > SHEET_ROWS_MAX {
            (self.all, self.summaries) = (vec![], vec![]);
        } else if self.target.rules.keeps_values {
            self.add_each(&columns, batch.rows, rows_before);
        } else {
            for (sum, values) in self.all.iter_mut().zip(&columns).filter(|(_, values)| is_number(values.ty)) {
                sum.total += sum_of(values).unwrap_or(0.0);
                sum.terms += values.present().count_set_bits();
            }
        }
    }

    /// Parts the rows into items and summaries.
    fn add_each(&mut self, columns: &[&Vector], rows: usize, rows_before: usize) {
        let floats = Vec::from_iter(columns.iter().map(|it| is_number(it.ty).then(|| it.cast(Type::Float8).ok())?));
        let texts = columns.iter().filter(|values| values.ty == Type::Text).take(LABEL_COLUMNS).collect_vec();
        // Later columns are often mostly blank.
        let keys =
            (0..columns.len()).filter(|place| *place == 0 || !is_number(columns[*place].ty)).take(2).collect_vec();
        let mut numbers = vec![];
        for row in 0..rows {
            numbers.clear();
            numbers.extend(floats.iter().map(|floats| floats.as_ref()?.value(row).to_float()));
            if numbers.iter().all(Option::is_none) {
                continue;
            }
            let mut blank = None;
            for place in keys.iter().copied().filter(|place| is_blank(&columns[*place].value(row))) {
                self.blanks[place] += 1;
                blank = blank.or(Some(Label::Blank(place)));
            }
            let called =
                |values: &&&Vector| if let Value::Text(text) = values.value(row) { label_of(&text) } else { None };
            let add_to = |sums: &mut [Sum]| {
                sums.iter_mut().zip(&numbers).for_each(|(sum, number)| *sum = sum.with(number.unwrap_or(0.0), 1));
            };
            if let Some(label) = texts.iter().find_map(called).or(blank) {
                let section = std::mem::replace(&mut self.section, vec![Sum::default(); columns.len()]);
                let above = [self.all.clone(), self.items.clone(), section];
                if self.summaries.len() == SUMMARIES_MAX {
                    self.summaries.drain(SUMMARIES_MAX / 2..SUMMARIES_MAX * 3 / 4);
                }
                let is_within = |(own, range): (&Option<f64>, &(f64, f64))| {
                    own.is_some_and(|own| (range.0..=range.1).contains(&own))
                };
                let are_within = numbers.iter().zip(&self.ranges).map(is_within).collect();
                self.summaries.push(Summary {
                    row: rows_before + row + 1,
                    label,
                    numbers: numbers.clone(),
                    above,
                    are_within,
                });
            } else {
                for (range, own) in self.ranges.iter_mut().zip(&numbers) {
                    *range = own.map_or(*range, |own| (range.0.min(own), range.1.max(own)));
                }
                add_to(&mut self.items);
                add_to(&mut self.section);
            }
            add_to(&mut self.all);
        }
    }

    /// Once all rows have been added.
    fn judge(&self, origin: &str) -> Result<()> {
        if let Some((summary, place)) = self.total().or_else(|| self.subtotal()) {
            let column = &self.target.table.columns[self.target.positions[place]].name;
            let message =
                format!("{origin}: row {} is a total of column \"{column}\", and would double its sum", summary.row);
            return Err(Error::new(Code::BAD_COPY, message).with_hint(
                "No rows were loaded. Remove that line. To keep it as a row, create the table first, and load it without INFER.",
            ));
        }
        if let Some(sign) = self.sign_of_last_line() {
            self.target.remarks.note(format!(
                "in {origin}, the last line {sign}, and is loaded as a row; if it is a total, it doubles every sum"
            ));
        }
        Ok(())
    }

    /// A line that is called a total or is alone without a label, and a column that it adds up.
    fn total(&self) -> Option<(&Summary, usize)> {
        self.summaries.iter().rev().find_map(|summary| {
            let terms_min = match summary.label {
                Label::Total => 1,
                Label::Blank(place) if self.blanks[place] > 1 => return None,
                Label::WithTheWord | Label::Blank(_) => 2,
            };
            let others = self.all.iter().zip(&summary.numbers).map(|(all, own)| all.with(own.unwrap_or(0.0), -1));
            let may_have_footers = summary.label == Label::Total || self.rows - summary.row <= FOOTERS_MAX;
            let above = summary.above[..2].iter().filter(|_| may_have_footers);
            let place = [&others.collect_vec(), &self.items]
                .into_iter()
                .chain(above)
                .find_map(|sums| summary.adds_up(sums, terms_min));
            Some((summary, place?))
        })
    }

    /// One of several summaries that each add up their section or all items, as those of a `ROLLUP` do.
    fn subtotal(&self) -> Option<(&Summary, usize)> {
        let adds_up = |summary: &Summary, terms_min| {
            summary.adds_up(&summary.above[2], terms_min).or_else(|| summary.adds_up(&self.items, terms_min))
        };
        let are_all_sums =
            self.summaries.len() > 1 && self.summaries.iter().all(|summary| adds_up(summary, 1).is_some());
        self.summaries.iter().filter(|_| are_all_sums).find_map(|summary| Some((summary, adds_up(summary, 2)?)))
    }

    fn sign_of_last_line(&self) -> Option<String> {
        let (last, has_gap) = self.last.as_ref().filter(|_| self.rows > 1)?;
        let label = last.iter().find_map(|value| match value {
            Value::Text(text) if label_of(text) == Some(Label::Total) => Some(format!("says \"{text}\"")),
            _ => None,
        });
        let has_numbers = self.target.given().any(|column| is_number(column.ty));
        let terms_min = if *has_gap { 3 } else { 4 };
        let sum = self.all.iter().zip(last).zip(self.target.given()).find_map(|((sum, value), column)| {
            let own = number(value, column.ty).filter(|own| *own != 0.0 && sum.terms >= terms_min)?;
            let is_sum = (sum.total - 2.0 * own).abs() <= own.abs() * 1e-9;
            is_sum.then(|| format!("has the sum of column \"{}\"", column.name))
        });
        label.filter(|_| has_numbers).or(sum)
    }
}
