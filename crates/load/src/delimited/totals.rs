//! A sheet's last line of totals. It is loaded as any row is, and doubles every sum, so the client is told of it.

use exact::{Aggregate, Expr, Fold, Type, Value, Vector};
use term_executor::Batch;

use crate::target::Target;

/// No spreadsheet has more, so a longer text is not added up.
const SHEET_ROWS_MAX: usize = 1 << 20;
const LABELS: [&str; 12] = [
    "total",
    "totals",
    "grand total",
    "sum",
    "summe",
    "gesamt",
    "gesamtergebnis",
    "total général",
    "total general",
    "totale",
    "totaal",
    "summa",
];

/// What a text's rows have come to so far.
#[derive(Default)]
pub(super) struct Totals {
    rows: usize,
    /// For each column that the text gives.
    sums: Vec<Sum>,
    /// The last row that has any value, and whether it lacks one that the row above it has.
    last: Option<(Vec<Value>, bool)>,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    total: f64,
    terms: usize,
}

fn number(value: &Value, ty: Type) -> Option<f64> {
    value.cast(ty, Type::Float8).ok()?.to_float()
}

fn is_blank(value: &Value) -> bool {
    value.is_null() || matches!(value, Value::Text(text) if text.trim().is_empty())
}

fn sum_of(values: &Vector) -> Option<f64> {
    let sum = Aggregate::new(Fold::Sum, Expr::null(values.ty), false).ok()?;
    let total = sum.of_runs(values, &[values.len as u32]).ok()?;
    number(&total.value(0), total.ty)
}

impl Totals {
    pub fn add(&mut self, batch: &Batch, target: &Target) {
        let columns = || target.positions.iter().map(|position| &batch.columns[*position]);
        let row = |row: usize| Vec::from_iter(columns().map(|values| values.value(row)));
        let Some(last) = (0..batch.rows).rfind(|at| !row(*at).iter().all(is_blank)) else { return };
        let above = last.checked_sub(1).map(row).unwrap_or_default();
        let has_gap = row(last).iter().zip(&above).any(|(own, above)| is_blank(own) && !is_blank(above));
        self.last = Some((row(last), has_gap));
        self.rows += batch.rows;
        self.sums.resize(if self.rows <= SHEET_ROWS_MAX { target.positions.len() } else { 0 }, Sum::default());
        for (sum, values) in self.sums.iter_mut().zip(columns()) {
            if values.ty.is_number() || values.ty.is_float() {
                sum.total += sum_of(values).unwrap_or(0.0);
                sum.terms += values.present().count_set_bits();
            }
        }
    }

    /// The notice that is due once all rows have been added.
    pub fn notice(&self, target: &Target) -> Option<String> {
        let (last, has_gap) = self.last.as_ref().filter(|_| self.rows > 1)?;
        let is_label = |text: &str| LABELS.contains(&text.trim().trim_end_matches(':').to_lowercase().as_str());
        let label = last.iter().find_map(|value| match value {
            Value::Text(text) if is_label(text) => Some(format!("says \"{text}\"")),
            _ => None,
        });
        let has_numbers = target.given().any(|column| column.ty.is_number() || column.ty.is_float());
        // Alone, 1, 2 and 3 are more likely to count than to add up.
        let terms_min = if *has_gap { 3 } else { 4 };
        let sum = self.sums.iter().zip(last).zip(target.given()).find_map(|((sum, value), column)| {
            let own = number(value, column.ty).filter(|own| *own != 0.0 && sum.terms >= terms_min)?;
            let is_sum = (sum.total - 2.0 * own).abs() <= own.abs() * 1e-9;
            is_sum.then(|| format!("has the sum of column \"{}\"", column.name))
        });
        let sign = label.filter(|_| has_numbers).or(sum)?;
        Some(format!("the last line {sign}, and is loaded as a row; if it is a total, it doubles every sum"))
    }
}
