//! A sheet's lines of totals, which would double every sum if they were loaded as rows.
//!
//! A line is a total if it about equals the sum of the others, and is **called** one or is alone without a label. Under `INFER` that is an
//! error, wherever the line stands. Without, the rows are loaded as PostgreSQL loads them. A last line that has only one of
//! those signs, or that is loaded without `INFER`, gets a notice.

use std::collections::HashSet;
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
/// Of the lines that are called totals, so many of the last are compared one by one. All count towards their sum.
const CALLED_MAX: usize = 64;
/// A label stands in one of the first columns of text.
const LABEL_COLUMNS: usize = 2;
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
    /// Of the lines that are called totals.
    called: Vec<Sum>,
    last_called: Vec<Line>,
    /// The first two lines that have a number, and nothing in the column.
    unlabelled: Vec<Vec<Line>>,
    /// The last row that has any value, and whether it lacks one that the row above it has.
    last: Option<(Line, bool)>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    total: f64,
    terms: usize,
}

struct Line {
    /// Among the file's rows, from 1.
    number: usize,
    values: Vec<Value>,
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
    static ALL: LazyLock<HashSet<&str>> = LazyLock::new(|| LABELS.split_whitespace().collect());
    ALL.contains(word.to_lowercase().as_str())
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

impl Totals {
    fn new(target: Arc<Target>) -> Totals {
        let sums = vec![Sum::default(); target.positions.len()];
        let unlabelled = sums.iter().map(|_| vec![]).collect();
        Totals { target, rows: 0, all: sums.clone(), called: sums, last_called: vec![], unlabelled, last: None }
    }

    fn add(&mut self, batch: &Batch) {
        let columns = self.target.positions.iter().map(|position| &batch.columns[*position]).collect_vec();
        let rows_before = self.rows;
        let line = |row: usize| Line {
            number: rows_before + row + 1,
            values: columns.iter().map(|values| values.value(row)).collect(),
        };
        self.rows += batch.rows;
        let Some(last) = (0..batch.rows).rfind(|row| !line(*row).values.iter().all(is_blank)) else { return };
        let above = last.checked_sub(1).map(|row| line(row).values).unwrap_or_default();
        let has_gap = line(last).values.iter().zip(&above).any(|(own, above)| is_blank(own) && !is_blank(above));
        self.last = Some((line(last), has_gap));
        if self.rows > SHEET_ROWS_MAX {
            return self.all.clear();
        }
        for (sum, values) in self.all.iter_mut().zip(&columns).filter(|(_, values)| is_number(values.ty)) {
            sum.total += sum_of(values).unwrap_or(0.0);
            sum.terms += values.present().count_set_bits();
        }
        if !self.target.rules.keeps_values {
            return;
        }
        let has_number = |row: &usize| columns.iter().any(|values| is_number(values.ty) && !values.is_null(*row));
        for place in [Some(0), columns.iter().position(|values| !is_number(values.ty))].into_iter().flatten().dedup() {
            let (found, Some(labels)) = (&mut self.unlabelled[place], columns.get(place)) else { continue };
            let rows = (0..batch.rows).filter(|row| is_blank(&labels.value(*row))).filter(has_number);
            found.extend(rows.take(2 - found.len()).map(line));
        }
        let texts = columns.iter().filter(|values| values.ty == Type::Text).take(LABEL_COLUMNS).collect_vec();
        let is_called = |row: &usize| {
            texts.iter().any(|values| matches!(values.value(*row), Value::Text(text) if words(&text).any(is_label)))
        };
        for line in (0..batch.rows).filter(is_called).map(line) {
            for ((sum, value), values) in self.called.iter_mut().zip(&line.values).zip(&columns) {
                if let Some(own) = number(value, values.ty) {
                    *sum = Sum { total: sum.total + own, terms: sum.terms + 1 };
                }
            }
            self.last_called.push(line);
            if self.last_called.len() > CALLED_MAX {
                self.last_called.remove(0);
            }
        }
    }

    /// Once all rows have been added.
    fn judge(&self, origin: &str) -> Result<()> {
        if let Some((line, column)) = self.total() {
            let message =
                format!("{origin}: row {} is a total of column \"{column}\", and would double its sum", line.number);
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

    /// A line that is a total, and a column that it adds up.
    fn total(&self) -> Option<(&Line, &str)> {
        let sums = self.all.iter().zip(&self.called).zip(self.target.given());
        sums.enumerate().find_map(|(place, ((all, called), column))| {
            let own = |line: &Line| number(&line.values[place], column.ty);
            let items = all.total - called.total;
            let is_called_total = |line: &&Line| {
                // The sum of the items, or of all other rows, or one of the subtotals that together make the former.
                let fits =
                    |own| is_about(own, items) || is_about(own, all.total - own) || is_about(called.total, items);
                all.terms > called.terms && own(line).is_some_and(fits)
            };
            let is_bare_total = |line: &&Line| {
                // 1, 2 and 3 are more likely to count than to add up.
                let fits = |own: f64| own != 3.0 && (is_about(own, all.total - own) || is_about(own, items - own));
                all.terms > 2 && own(line).is_some_and(fits)
            };
            let mut alone = self.unlabelled.iter().filter_map(|lines| lines.iter().exactly_one().ok());
            let line = self.last_called.iter().rfind(is_called_total).or_else(|| alone.find(is_bare_total))?;
            Some((line, column.name.as_str()))
        })
    }

    fn sign_of_last_line(&self) -> Option<String> {
        let (last, has_gap) = self.last.as_ref().filter(|_| self.rows > 1)?;
        let is_qualifier = |word: &str| QUALIFIERS.contains(&word.to_lowercase().as_str());
        let is_only_a_label =
            |text: &str| words(text).filter(|word| !is_qualifier(word)).exactly_one().is_ok_and(is_label);
        let label = last.values.iter().find_map(|value| match value {
            Value::Text(text) if is_only_a_label(text) => Some(format!("says \"{text}\"")),
            _ => None,
        });
        let has_numbers = self.target.given().any(|column| is_number(column.ty));
        let terms_min = if *has_gap { 3 } else { 4 };
        let sum = self.all.iter().zip(&last.values).zip(self.target.given()).find_map(|((sum, value), column)| {
            let own = number(value, column.ty).filter(|own| *own != 0.0 && sum.terms >= terms_min)?;
            let is_sum = (sum.total - 2.0 * own).abs() <= own.abs() * 1e-9;
            is_sum.then(|| format!("has the sum of column \"{}\"", column.name))
        });
        label.filter(|_| has_numbers).or(sum)
    }
}
