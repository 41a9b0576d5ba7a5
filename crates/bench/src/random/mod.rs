//! Random tables, queries, classes and scenarios, all drawn from one seed.
//!
//! Blind randomness gives empty joins and errors, which test little. So every column has a small pool of sample
//! values, from which its data, the constants that it is compared with and the values assigned to it are all drawn;
//! and only one case in a few is *harsh*, with values at the edges of their types and unguarded divisions.
//!
//! Nor does it often write a sum of products over a star of key joins, or a statement that picks a single row. Those
//! are what the fast paths are for, so a share of the cases are *tariffs*, which lean that way.
//!
//! A seed must go on drawing the case that it drew, or the tests would drift. So further shapes are drawn only for
//! *wide* cases: more types, schemas, `LATERAL`, several windows, chains of left joins, and what is put over a capture.

mod alter;
mod bills;
mod data;
mod expr;
mod from;
mod functions;
mod joined;
mod nested;
mod over;
mod query;
mod recursive;
mod scenario;
mod subquery;
mod templates;
mod window;

use std::ops::RangeInclusive;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub use self::functions::FUNCTIONS;
use crate::sql::{Capture, Parameter, Table};

pub struct Random {
    rng: StdRng,
    /// Ends the names of tables and captures, so that cases can share a server.
    seed: u64,
    harsh: bool,
    tariff: bool,
    rarer_sql: bool,
    wide: bool,
    generous: bool,
    nested: bool,
    recursive: bool,
    functions: bool,
    orders: bool,
    whole_rows: bool,
    /// Whether the query being written is a total over bills.
    bills: bool,
    /// Whether the case is a tariff whose joins are left joins, with a class on every table.
    chain: bool,
    /// Keys run from 1 to this, give or take the dangling ones.
    key_count: i64,
    names_given: usize,
    /// What the query being written may read.
    sources: Vec<from::Readable>,
    /// What a correlated subquery that is being written may read of the queries around it.
    outer: Vec<expr::Operand>,
    /// The columns of every relation so far, from which outputs take their samples.
    seen: Vec<expr::Operand>,
    /// The parameters that the query being written uses, or none if it may not have any.
    parameters: Option<Vec<Parameter>>,
}

impl Random {
    pub fn new(seed: u64) -> Random {
        let mut rng = StdRng::seed_from_u64(seed);
        let (harsh, key_count) = (rng.random_ratio(1, 5), rng.random_range(3..=9));
        let tariff = rng.random_ratio(2, 5);
        Random {
            rng,
            seed,
            harsh,
            tariff,
            rarer_sql: false,
            wide: false,
            generous: false,
            nested: false,
            recursive: false,
            functions: false,
            orders: false,
            whole_rows: false,
            bills: false,
            chain: false,
            outer: Vec::new(),
            seen: Vec::new(),
            key_count,
            names_given: 0,
            sources: Vec::new(),
            parameters: None,
        }
    }

    /// Lets some cases have right and full joins, all set operators, `ANY`, `ALL`, and subqueries in any expression.
    pub fn with_rarer_sql(mut self) -> Random {
        self.rarer_sql = self.chance(35);
        self
    }

    /// Makes the case a wide one.
    pub fn widened(mut self) -> Random {
        self.wide = true;
        self.chain = self.tariff && self.chance(35);
        self
    }

    /// Lets the capture say `ALL`, and its statements use several lines at once.
    pub fn generous(self) -> Random {
        Random { generous: true, ..self }
    }

    /// Lets the case have JSON and arrays.
    pub fn nested(self) -> Random {
        Random { nested: true, ..self }
    }

    /// Gives its query a `WITH RECURSIVE`.
    pub fn with_recursion(self) -> Random {
        Random { recursive: true, ..self }
    }

    /// Lets it call the [`FUNCTIONS`].
    pub fn with_functions(self) -> Random {
        Random { functions: true, ..self }
    }

    /// Lets it call those of the [`FUNCTIONS`] that show an inherited order.
    pub fn with_orders(self) -> Random {
        Random { orders: true, ..self.nested() }
    }

    /// Lets it take relations' rows whole.
    pub fn with_whole_rows(self) -> Random {
        Random { whole_rows: true, ..self.nested() }
    }

    /// Makes the case a total over bills.
    pub fn with_bills(self) -> Random {
        Random { bills: true, tariff: true, ..self }
    }

    /// A query over `tables`, with classes on those that it reads.
    pub fn capture(&mut self, tables: &[Table]) -> Capture {
        self.sources = tables.iter().map(from::Readable::table).collect();
        self.parameters = self.chance(50).then(Vec::new);
        let query = if self.bills { self.total_of_bills() } else { self.outermost_query() };
        self.bills = false;
        let read: Vec<_> = tables.iter().filter(|table| query.reads(&table.name)).collect();
        let parameters = self.parameters.take().unwrap_or_default();
        let (classes, allows_all) = (self.classes(&read, &query), self.generous && self.chance(35));
        Capture { name: format!("capture_{}", self.seed), classes, allows_all, query, parameters }
    }

    pub fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    pub fn between(&mut self, range: RangeInclusive<usize>) -> usize {
        self.rng.random_range(range)
    }

    pub fn pick<'a, T>(&mut self, options: &'a [T]) -> &'a T {
        options.choose(&mut self.rng).expect("something to pick")
    }

    /// One of `options`, each as likely as its weight.
    fn weighted<T: Clone>(&mut self, options: &[(u32, T)]) -> T {
        options.choose_weighted(&mut self.rng, |option| option.0).expect("a positive weight").1.clone()
    }

    /// Different members of `options`, as many as drawn from `count` if there are that many.
    fn subset<T: Clone>(&mut self, options: &[T], count: RangeInclusive<usize>) -> Vec<T> {
        let count = self.between(count);
        options.choose_multiple(&mut self.rng, count).cloned().collect()
    }

    fn several<T>(&mut self, count: RangeInclusive<usize>, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.between(count)).map(|_| make(self)).collect()
    }

    /// True in most draws of a tariff, and in no draw of another case.
    fn as_a_tariff(&mut self) -> bool {
        self.tariff && self.chance(85)
    }

    fn rarely(&mut self, percent: u32) -> bool {
        self.rarer_sql && self.chance(percent)
    }

    /// Like [`Random::chance`] in a wide case. In any other it is false, and draws nothing.
    pub fn widely(&mut self, percent: u32) -> bool {
        self.wide && self.chance(percent)
    }

    fn fresh_name(&mut self, prefix: &str) -> String {
        self.names_given += 1;
        format!("{prefix}{}", self.names_given)
    }
}
