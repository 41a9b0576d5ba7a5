//! Schemas and rows.

use rand::Rng;

use super::Random;
use crate::sql::{Column, Kind, Table, Type};

/// Names that start so are join keys. Every table has the first two.
pub(super) const KEY_NAMES: [&str; 3] = ["id", "k", "j"];

const WORDS: &[&str] =
    &["a", "b", "ab", "abc", "A", "Ab", "b ", " a", "", "a%", "a_c", "é", "it''s", "12", "a rather long piece of text"];
const DATES: &[&str] = &[
    "2024-01-01",
    "2024-01-31",
    "2024-02-29",
    "2024-03-01",
    "2024-03-31",
    "2023-12-31",
    "2024-12-30",
    "2025-06-15",
    "2021-01-03",
    "1999-12-31",
    "1969-07-20",
];
const TIMES: &[&str] = &["00:00:00", "00:00:01", "08:30:00", "12:00:00.5", "23:59:59", "23:59:59.999999"];
/// Each set of intervals is equal, and yet leads from some date to different ones.
const INTERVALS: &[&[&str]] = &[
    &["1 month", "30 days", "720 hours"],
    &["1 year", "360 days"],
    &["-1 month", "-30 days"],
    &["0", "1 month -30 days"],
    &["2 months", "60 days", "1 month 30 days"],
];
const OFFSETS: &[&str] = &["+00", "+00", "+01", "-05", "+05:30", "+14"];
/// Beside small ones, floats so large that adding 1 changes nothing, or that their shortest digits are in doubt.
const FLOATS: &[&str] =
    &["0", "1", "-1", "0.1", "0.5", "2.5", "-7.25", "100", "1e-5", "33554448", "1e17", "2e17", "3e17", "-1e17", "2e23"];
const HARSH_FLOATS: &[&str] = &["Infinity", "-Infinity", "NaN", "3e38", "1e-38"];
const PLAIN_NUMERICS: &[(usize, usize)] = &[(8, 2), (10, 6), (6, 3), (12, 4), (9, 0), (15, 2)];
const HARSH_NUMERICS: &[(usize, usize)] = &[(4, 3), (3, 1), (18, 2), (19, 0), (20, 10), (38, 0), (38, 10), (38, 30)];

impl Random {
    /// One to four tables. The first is the largest in a tariff, and now and then has thousands of rows.
    pub fn tables(&mut self) -> Vec<Table> {
        let largest = self.weighted(&[(89, 0..=0), (10, 300..=4_000), (1, 10_000..=25_000)]);
        let largest = self.between(largest).max(if self.tariff { self.between(40..=400) } else { 0 });
        if largest > 200 {
            self.key_count = self.weighted(&[(2, self.key_count), (2, 40), (1, 300)]);
        }
        let count = self.weighted(&[(1, 1), (4, 2), (4, 3), (1, 4)]);
        let count = if self.chain { 4 } else { count };
        // Tables then have one name, each in a schema of its own.
        let suffix = if self.widely(30) { ".t" } else { "" };
        (0..count)
            .map(|place| {
                let keys = self.key_count as usize;
                let usual = self.weighted(&[(2, 0..=0), (4, 1..=3), (40, keys..=keys + 5), (50, 10..=45)]);
                let rows = if place == 0 && largest > 0 { largest } else { self.between(usual) };
                let rows = if self.widely(4) { 0 } else { rows };
                let mut table = self.table(format!("{}_{}{suffix}", char::from(b'a' + place), self.seed), rows);
                if self.wide && self.tariff && place == 0 {
                    make_outliers(&mut table);
                }
                if self.widely(20) {
                    table.rows.extend(self.subset(&table.rows, 1..=20));
                }
                table
            })
            .collect()
    }

    fn table(&mut self, name: String, row_count: usize) -> Table {
        let mut columns: Vec<_> = KEY_NAMES[..self.between(2..=3)].iter().map(|name| self.key_column(name)).collect();
        for place in 0..self.between(2..=5) {
            let ty = if place == 0 || self.tariff && self.chance(25) { self.numeric_type() } else { self.any_type() };
            let name = format!("{}{place}", format!("{:?}", ty.kind())[..3].to_lowercase());
            let samples = self.several(2..=7, |this| this.value(ty));
            columns.push(Column { name, ty, not_null: self.chance(8), samples });
        }

        let mut rows = vec![Vec::new(); row_count];
        for column in &columns {
            let serial = column.name == KEY_NAMES[0] && (self.as_a_tariff() || self.chance(75));
            let null_percent = if column.not_null { 0 } else { self.weighted(&[(18, 0), (18, 10), (4, 40), (1, 95)]) };
            let heavy_percent = self.weighted(&[(4, 0), (1, 40)]);
            let fresh_percent = if KEY_NAMES.contains(&&*column.name) { 0 } else { self.weighted(&[(3, 0), (1, 70)]) };
            for (number, row) in rows.iter_mut().enumerate() {
                row.push(match () {
                    _ if serial => (number + 1).to_string(),
                    _ if self.chance(null_percent) => "NULL".into(),
                    _ if self.chance(heavy_percent) => column.samples[0].clone(),
                    _ if self.chance(fresh_percent) => self.value(column.ty),
                    _ => self.pick(&column.samples).clone(),
                });
            }
        }
        let key_place = self.weighted(&[(3, None), (3, Some(0)), (4, Some(1)), (1, Some(columns.len() - 1))]);
        let key_place = key_place.filter(|place| columns[*place].ty.kind() != Kind::Float);
        let key = key_place.map(|place| columns[place].name.clone());
        Table { name, columns, key, rows, loads: self.weighted(&[(4, 1), (1, 3)]) }
    }

    fn key_column(&mut self, name: &str) -> Column {
        let decimal = Type::Numeric { precision: 8, scale: 2 };
        let ty = self.weighted(&[(12, Type::Integer), (5, Type::Bigint), (2, Type::Smallint), (1, decimal)]);
        let (first, last) = if self.chance(30) { (-1, self.key_count + 2) } else { (1, self.key_count) };
        let point = if ty == decimal { ".0" } else { "" };
        let samples = (first..=last).map(|key| format!("{key}{point}")).collect();
        Column { name: name.into(), ty, not_null: self.chance(8), samples }
    }

    pub(super) fn any_type(&mut self) -> Type {
        if self.nests(45) {
            return *self.pick(&[Type::Jsonb, Type::Integers]);
        }
        if self.widely(30) {
            return *self.pick(&[Type::Real, Type::Float8, Type::Float8, Type::Timestamptz, Type::Timestamptz]);
        }
        let numeric = self.numeric_type();
        self.weighted(&[
            (6, numeric),
            (5, Type::Integer),
            (2, Type::Bigint),
            (1, Type::Smallint),
            (5, Type::Text),
            (1, Type::Varchar(4)),
            (2, Type::Boolean),
            (2, Type::Date),
            (2, Type::Timestamp),
        ])
    }

    fn numeric_type(&mut self) -> Type {
        if self.widely(20) {
            return Type::AnyNumeric;
        }
        let shapes = if self.harsh && self.chance(60) { HARSH_NUMERICS } else { PLAIN_NUMERICS };
        let &(precision, scale) = self.pick(shapes);
        Type::Numeric { precision, scale }
    }

    /// A literal that `ty` holds as it is.
    pub(super) fn value(&mut self, ty: Type) -> String {
        match ty {
            Type::Boolean => self.chance(60).to_string(),
            Type::Smallint => self.integer(i16::MAX.into()),
            Type::Integer => self.integer(i32::MAX.into()),
            Type::Bigint => self.integer(i64::MAX),
            Type::Numeric { precision, scale } => self.decimal(precision - scale, scale),
            // Each value has one spelling, or it would be open which of them a group keeps.
            Type::AnyNumeric if self.wide => {
                let scale = self.between(1..=4);
                let short = self.decimal(3, scale).trim_end_matches('0').to_owned();
                if short.ends_with('.') { short + "0" } else { short }
            }
            Type::AnyNumeric => self.decimal(3, 2),
            Type::Real | Type::Float8 => {
                let floats = if self.harsh && self.chance(20) { HARSH_FLOATS } else { FLOATS };
                format!("'{}'::{ty}", self.pick(floats))
            }
            Type::Timestamptz => {
                format!("TIMESTAMPTZ '{} {}{}'", self.pick(DATES), self.pick(TIMES), self.pick(OFFSETS))
            }
            Type::Interval => {
                let equal = *self.pick(INTERVALS);
                format!("INTERVAL '{}'", self.pick(equal))
            }
            Type::Text if self.chance(20) => format!("'w{}'", self.between(0..=400)),
            Type::Text => format!("'{}'", self.pick(WORDS)),
            Type::Varchar(chars) => {
                let fitting: Vec<_> = WORDS.iter().filter(|word| word.len() <= chars).collect();
                format!("'{}'", self.pick(&fitting))
            }
            Type::Jsonb => self.json_literal(),
            Type::Integers => self.array_literal(),
            Type::Date => format!("DATE '{}'", self.pick(DATES)),
            Type::Timestamp => format!("TIMESTAMP '{} {}'", self.pick(DATES), self.pick(TIMES)),
        }
    }

    /// A literal that is equal to this one, and for a type that has synonyms most often not the same.
    pub(super) fn synonym(&mut self, ty: Type, literal: &str) -> String {
        let is_it = |interval: &&str| literal == format!("INTERVAL '{interval}'");
        match INTERVALS.iter().find(|equal| equal.iter().any(is_it)) {
            Some(equal) => format!("INTERVAL '{}'", self.pick(equal)),
            None if ty == Type::AnyNumeric && literal.contains('.') => {
                format!("{literal}{}", "0".repeat(*self.pick(&[1, 2, 22])))
            }
            None => literal.to_owned(),
        }
    }

    fn integer(&mut self, max: i64) -> String {
        let edge = if self.harsh { 2 } else { 0 };
        let root = max.isqrt();
        let range = self.weighted(&[
            (10, 0..=12),
            (6, 0..=150),
            (3, -20..=-1),
            (edge, max - 2..=max),
            (edge, -max - 1..=-max + 1),
            (edge, root - 2..=root + 2),
            (edge, -max..=max),
        ]);
        self.rng.random_range(range).to_string()
    }

    fn decimal(&mut self, whole_digits: usize, scale: usize) -> String {
        let huge = self.harsh && self.chance(30);
        let length = if huge { whole_digits } else { self.between(0..=whole_digits.min(3)) };
        let (whole, fraction) = match self.between(0..=9) {
            0 if huge => ("9".repeat(length), "9".repeat(scale)),
            0 => (String::new(), String::new()),
            // A five just past the cents, the tenths or the point: where rounding rules part ways.
            1..=3 if scale > 0 => {
                let places = self.between(0..=(scale - 1).min(2));
                (self.digits(length), self.digits(places) + "5")
            }
            _ => (self.digits(length), self.digits(scale)),
        };
        let sign = if self.chance(15) { "-" } else { "" };
        // With a point even a whole number is a numeric, and no function takes it for a float.
        format!("{sign}{:0>1}.{fraction:0<1}", whole.trim_start_matches('0'))
    }

    fn digits(&mut self, count: usize) -> String {
        (0..count).map(|_| self.rng.random_range('0'..='9')).collect()
    }
}

/// Each column of numbers that is no key, with the row that has its greatest value.
pub(super) fn outliers(table: &Table) -> Vec<(usize, usize)> {
    let greatest = |place: usize| {
        let numbers = table.rows.iter().enumerate().filter_map(|(row, cells)| Some((row, cells[place].parse().ok()?)));
        Some((place, numbers.max_by(|(_, a), (_, b)| f64::total_cmp(a, b))?.0))
    };
    (0..table.columns.len())
        .filter(|place| !KEY_NAMES.contains(&&*table.columns[*place].name))
        .filter_map(greatest)
        .collect()
}

/// Leaves each greatest value in one row, and makes it a sample. A stored `max` cannot do without such a row.
fn make_outliers(table: &mut Table) {
    for (place, row) in outliers(table) {
        let greatest = table.rows[row][place].clone();
        let samples = &mut table.columns[place].samples;
        let Some(other) = samples.iter().position(|sample| *sample != greatest) else { continue };
        for cells in table.rows[..row].iter_mut().filter(|cells| cells[place] == greatest) {
            cells[place].clone_from(&samples[other]);
        }
        if !samples.contains(&greatest) {
            samples[other] = greatest;
        }
    }
}
