//! Larkspur's plans, customers and calls. A row is a function of the seed and its number, so any rows can be made on
//! their own, anywhere, in any order.
//!
//! The traffic is uneven on purpose: 30% of all calls fall into one group of the revenue report (Capital, December),
//! and plans, regions and customers all follow power laws. Two rows are kept out of that report, each for its own
//! reason, for the why-not questions: no Highlands call in March is billable, and every Islands customer is on a plan
//! that `plans` no longer lists.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringViewArray,
    TimestampMicrosecondArray,
};
use serde::{Deserialize, Serialize};

use crate::random::Draws;
use crate::traffic::{BLOCK, CAPITAL_PER_BLOCK, Traffic};

const PLANS: u64 = 200;
const UNLISTED_PLAN: i32 = 999;
const CALLS_PER_CUSTOMER: u64 = 300;
const CUSTOMERS_MIN: u64 = 200;
const HIGHLANDS_SEAT: u64 = 7;
const ISLANDS_SEAT: u64 = 8;

const DAY_S: usize = 86_400;
/// 2016-01-01 and 2026-01-01, in days since 1970.
const FIRST_JOINED: i32 = 16_801;
const YEAR_START: usize = 20_454;
/// Days of the year.
const MARCH: Range<usize> = 59..90;
const DECEMBER: Range<usize> = 334..365;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    Plans,
    Customers,
    Calls,
}

impl Table {
    pub const ALL: [Table; 3] = [Table::Plans, Table::Customers, Table::Calls];
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Table::Plans => "plans",
            Table::Customers => "customers",
            Table::Calls => "calls",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generator {
    pub calls: u64,
    pub seed: u64,
    /// Whether one customer makes 30% of all calls.
    pub hot_key: bool,
    /// Whether `calls` has the further column `called_id`.
    pub called: bool,
    /// The length of a further column of `calls`, random text that no query reads. Zero for none.
    pub padding_bytes: u32,
}

impl Generator {
    pub fn new(calls: u64, seed: u64) -> Generator {
        Generator { calls, seed, hot_key: false, called: false, padding_bytes: 0 }
    }

    pub fn rows(&self, table: Table) -> u64 {
        match table {
            Table::Plans => PLANS,
            Table::Customers => (self.calls / CALLS_PER_CUSTOMER / BLOCK * BLOCK).max(CUSTOMERS_MIN),
            Table::Calls => self.calls,
        }
    }

    /// The statement that makes a service generate a table's rows where they belong.
    pub fn copy(&self, table: Table) -> String {
        let Generator { calls, seed, hot_key, called, padding_bytes } = self;
        let called = if *called { "&called=true" } else { "" };
        let query = format!("calls={calls}&seed={seed}&hot_key={hot_key}{called}&padding_bytes={padding_bytes}");
        format!("COPY {table} FROM 'larkspur://{table}?{query}'")
    }

    pub fn pads(&self, table: Table) -> bool {
        table == Table::Calls && self.padding_bytes > 0
    }

    /// The rows with these numbers, each below [`Generator::rows`]. Decimals have a precision of 38, and text is in
    /// views.
    pub fn batch(&self, table: Table, rows: impl IntoIterator<Item = u64>) -> RecordBatch {
        let rows: Vec<u64> = rows.into_iter().collect();
        let columns = match table {
            Table::Plans => self.plans(&rows),
            Table::Customers => self.customers(&rows),
            Table::Calls => self.calls(&rows),
        };
        RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, column)| (name, column, true)))
            .expect("every column has a value for each row")
    }

    /// The numbers of a customer's calls, in no order, at a cost that does not depend on the other customers' calls.
    /// Stepping through them skips work, so a heavy customer can be split.
    pub fn calls_of(&self, customer: u64, first: usize, step: usize) -> impl Iterator<Item = u64> + use<> {
        let traffic = self.traffic();
        traffic.places(customer).skip(first).step_by(step).map(move |place| traffic.call_at(place))
    }

    fn traffic(&self) -> Traffic {
        Traffic::new(self.calls, self.rows(Table::Customers), self.hot_key, self.seed)
    }

    fn draws(&self, table: Table, row: u64) -> Draws {
        Draws::new(self.seed, row << 2 | table as u64)
    }

    fn plans(&self, rows: &[u64]) -> Vec<(&'static str, ArrayRef)> {
        let ids = || rows.iter().map(|&row| row as usize + 1);
        let prices = rows.iter().map(|&row| self.draws(Table::Plans, row));
        let (rates, setup_fees): (Vec<_>, Vec<_>) =
            prices.map(|mut draws| (500 + draws.below(4500), draws.below(500))).unzip();
        vec![
            ("plan_id", integers(ids().map(|id| id as i32))),
            ("name", texts(ids().map(|id| format!("Plan {id}")))),
            ("family", texts(ids().map(|id| ["prepaid", "family", "business", "iot"][id % 4]))),
            ("rate", decimals(rates, 6)),
            ("setup_fee", decimals(setup_fees, 4)),
            ("monthly_fee", decimals(ids().map(|id| 500 + id % 8 * 250), 2)),
            ("included_seconds", integers(ids().map(|id| id as i32 % 8 * 900))),
        ]
    }

    fn customers(&self, rows: &[u64]) -> Vec<(&'static str, ArrayRef)> {
        let customers: Vec<_> = rows.iter().map(|&id| Customer::draw(id, self.draws(Table::Customers, id))).collect();
        let each = || customers.iter();
        vec![
            ("customer_id", big_integers(rows.iter().copied())),
            ("region", texts(each().map(|customer| &customer.region))),
            ("segment", texts(each().map(|customer| customer.segment))),
            ("plan_id", integers(each().map(|customer| customer.plan_id))),
            ("status", texts(each().map(|customer| customer.status))),
            ("joined", Arc::new(Date32Array::from_iter_values(each().map(|customer| customer.joined)))),
        ]
    }

    fn calls(&self, rows: &[u64]) -> Vec<(&'static str, ArrayRef)> {
        let traffic = self.traffic();
        let calls: Vec<_> =
            rows.iter().map(|&id| Call::draw(traffic.caller(id), self.draws(Table::Calls, id))).collect();
        let each = || calls.iter();
        let started_at = each().map(|call| (YEAR_START * DAY_S + call.second_of_year) as i64 * 1_000_000);
        let mut columns = vec![
            ("call_id", big_integers(rows.iter().copied())),
            ("customer_id", big_integers(each().map(|call| call.customer_id))),
            ("started_at", Arc::new(TimestampMicrosecondArray::from_iter_values(started_at))),
            ("seconds", integers(each().map(|call| call.seconds))),
            ("kind", texts(each().map(|call| call.kind))),
            ("discount", decimals(each().map(|call| if call.discounted { 100 } else { 0 }), 3)),
            ("billable", Arc::new(BooleanArray::from_iter(each().map(|call| call.billable)))),
        ];
        if self.called {
            // Low numbers are called most, and a third of the calls go to other networks.
            let called = |call: &u64| (call * 7919 % 10007).pow(2) * self.rows(Table::Customers) / 44_500_000;
            columns.push(("called_id", big_integers(rows.iter().map(called))));
        }
        if self.pads(Table::Calls) {
            columns.push(("padding", texts(rows.iter().map(|&row| self.padding(row)))));
        }
        columns
    }

    /// Six random bits a character, in which a compressor finds no repeats.
    fn padding(&self, row: u64) -> String {
        let mut draws = Draws::new(!self.seed, row);
        let bytes = std::iter::repeat_with(|| draws.bits().to_le_bytes()).flatten();
        bytes.take(self.padding_bytes as usize).map(|byte| char::from(b'0' + byte % 64)).collect()
    }
}

struct Customer {
    region: String,
    segment: &'static str,
    plan_id: i32,
    status: &'static str,
    joined: i32,
}

impl Customer {
    fn draw(id: u64, mut draws: Draws) -> Customer {
        let seat = id % BLOCK;
        Customer {
            region: match seat {
                ..CAPITAL_PER_BLOCK => "Capital".to_owned(),
                HIGHLANDS_SEAT => "Highlands".to_owned(),
                ISLANDS_SEAT => "Islands".to_owned(),
                _ => format!("Region {}", 1 + draws.skewed(17, 2)),
            },
            segment: ["consumer", "student", "senior", "small business", "enterprise"][draws.skewed(5, 2)],
            plan_id: if seat == ISLANDS_SEAT { UNLISTED_PLAN } else { 1 + draws.skewed(PLANS as usize, 3) as i32 },
            status: if id >= BLOCK && draws.unit() < 0.04 { "suspended" } else { "active" },
            joined: FIRST_JOINED + draws.below(3650) as i32,
        }
    }
}

struct Call {
    customer_id: u64,
    second_of_year: usize,
    seconds: i32,
    kind: &'static str,
    discounted: bool,
    billable: bool,
}

impl Call {
    fn draw((customer_id, rush_chance): (u64, f64), mut draws: Draws) -> Call {
        let days = if draws.unit() < rush_chance { DECEMBER } else { 0..DECEMBER.end };
        let second_of_year = days.start * DAY_S + draws.below(days.len() * DAY_S);
        let unbilled = customer_id % BLOCK == HIGHLANDS_SEAT && MARCH.contains(&(second_of_year / DAY_S));
        let reach = draws.unit();
        Call {
            customer_id,
            second_of_year,
            seconds: 1 + (-200.0 * (1.0 - draws.unit()).ln()) as i32,
            kind: ["local", "national", "international", "roaming"][(reach * reach * reach.sqrt() * 4.0) as usize],
            discounted: draws.unit() < 0.05,
            billable: draws.unit() >= 0.02 && !unbilled,
        }
    }
}

fn integers(values: impl Iterator<Item = i32>) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(values))
}

fn big_integers(values: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values.map(|value| value as i64)))
}

fn texts(values: impl Iterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values(values))
}

fn decimals(digits: impl IntoIterator<Item = usize>, scale: i8) -> ArrayRef {
    let array = Decimal128Array::from_iter_values(digits.into_iter().map(|digits| digits as i128));
    Arc::new(array.with_precision_and_scale(38, scale).expect("the scale is within the precision"))
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::datatypes::{Int64Type, TimestampMicrosecondType};

    use super::*;

    fn callers(generator: &Generator) -> Vec<i64> {
        generator.batch(Table::Calls, 0..generator.calls).column(1).as_primitive::<Int64Type>().values().to_vec()
    }

    #[test]
    fn any_rows_can_be_made_on_their_own() {
        let generator = Generator { padding_bytes: 20, ..Generator::new(1000, 7) };
        for table in Table::ALL {
            assert_eq!(generator.batch(table, 0..200).slice(150, 30), generator.batch(table, 150..180));
        }
    }

    #[test]
    fn the_customers_calls_are_all_the_calls_each_once() {
        for (calls, hot_key) in [(1, false), (150, true), (100_003, false), (100_003, true)] {
            let generator = Generator { hot_key, ..Generator::new(calls, 3) };
            let mut found = vec![-1; calls as usize];
            for customer in 0..generator.rows(Table::Customers) {
                for call in (0..2).flat_map(|first| generator.calls_of(customer, first, 2)) {
                    assert_eq!(std::mem::replace(&mut found[call as usize], customer as i64), -1);
                }
            }
            assert_eq!(found, callers(&generator));
        }
    }

    #[test]
    fn a_third_of_the_calls_fall_into_capital_in_december() {
        let generator = Generator::new(100_000, 1);
        let calls = generator.batch(Table::Calls, 0..generator.calls);
        let december = ((YEAR_START + DECEMBER.start) * DAY_S) as i64 * 1_000_000;
        let started_at = calls.column(2).as_primitive::<TimestampMicrosecondType>().values();
        let hot = callers(&generator).into_iter().zip(started_at).filter(|&(id, &at)| id % 20 < 7 && at >= december);
        assert!((31_000..33_000).contains(&hot.count()));
    }

    #[test]
    fn the_hot_key_makes_a_third_of_the_calls() {
        let generator = Generator { hot_key: true, ..Generator::new(100_000, 1) };
        assert!((30_000..32_000).contains(&callers(&generator).iter().filter(|&&id| id == 0).count()));
    }
}
