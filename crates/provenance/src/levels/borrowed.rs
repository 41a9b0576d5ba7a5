//! The tables themselves as a level.
//!
//! A class without `BY` lets statements read every column of its table. If that has fifty and the query reads three,
//! terms that keep all fifty cost many times the query, for the sake of statements that nobody may ever write. The columns
//! that only such a class brings into the terms are *passengers*.
//!
//! So the finest terms carry only as many passengers as the capture can afford, those first by which rows are usually
//! picked: an id, and then the columns with the fewest values. For the others the capture *borrows* its tables' own files,
//! which are immutable and cost nothing. They are one more level, finer than any, whose residual is the whole query.
//! A scenario that needs it takes as long as a rerun, and is answered without the tables like any other.

use std::collections::BTreeMap;

use algebra::{ColumnStatistics, Fresh, Plan, Source, Statistics};
use exact::{Result, Type, Value};

use super::work::{self, Work};
use super::{Level, Polynomials, Subject};
use crate::classes::{Line, readable, settable};
use crate::footprint::{Access, Footprint};
use crate::registry::NEAR_UNIQUE;
use crate::sink::TermSink;
use crate::vary::{fresh_row, scan};

/// Each term may carry so many bytes of passengers, whatever the query costs.
const PASSENGER_BYTES_MIN: f64 = 10.0;

/// A column that terms would keep only so that statements may read it.
struct Passenger {
    /// One for each class that may.
    accesses: Vec<Access>,
    is_id: bool,
    bytes_a_term: f64,
    terms: f64,
}

/// What is left of a footprint without the passengers that would make the finest level too dear. With all of them, it
/// costs so much `work`. `rows_kept` tells how many of a table's rows reach it.
pub(super) fn affordable(
    subject: Subject,
    live: &Footprint,
    work: Work,
    rows_kept: impl Fn(&str) -> u64,
) -> Result<Footprint> {
    let mut passengers = passengers(subject, live, &rows_kept);
    if passengers.is_empty() {
        return Ok(live.clone());
    }
    passengers.sort_by(|a, b| b.is_id.cmp(&a.is_id).then(a.work().total_cmp(&b.work())));
    let without = work - passengers.iter().map(Passenger::work).sum::<Work>();
    let terms = subject.declaration.tables.keys().map(|table| rows_kept(table)).max().unwrap_or(0) as f64;
    let allowed = work::room_in_finest(work::of_query(subject.plan, subject.tables)?, without);
    let allowed = allowed.max(work::of_bytes(terms * PASSENGER_BYTES_MIN));
    let mut work_left = subject.context.thresholds.shrink(allowed as u64) as Work;
    let mut kept = live.clone();
    for passenger in passengers {
        work_left -= passenger.work();
        kept.accesses.retain(|access| work_left >= 0.0 || !passenger.accesses.contains(access));
    }
    Ok(kept)
}

fn passengers(subject: Subject, live: &Footprint, rows_kept: impl Fn(&str) -> u64) -> Vec<Passenger> {
    let Subject { declaration, tables, .. } = subject;
    let query = algebra::prune(subject.plan.clone());
    let mut passengers = vec![];
    for table in declaration.tables.values() {
        let source = Source::Named(table.name.clone());
        let Some(statistics) = tables.get(&source) else { continue };
        let classes = declaration.classes.iter().enumerate();
        let classes =
            classes.filter(|(index, class)| class.table == table.name && live.classes.contains(&Line::Edit(*index)));
        let (open, listed): (Vec<_>, Vec<_>) =
            classes.partition(|(_, class)| readable(class).len() == table.columns.len());
        let mut needed = Vec::from_iter(listed.iter().flat_map(|(_, class)| readable(class)));
        needed.extend(open.iter().flat_map(|(_, class)| settable(class)));
        query.walk(&mut |node| match node {
            Plan::Scan { source: own, columns } if *own == source => needed.extend(columns.iter().map(|(at, _)| *at)),
            _ => {}
        });
        let terms = rows_kept(&table.name) as f64;
        for position in (0..table.columns.len()).filter(|position| !open.is_empty() && !needed.contains(position)) {
            let (ty, column) = (table.columns[position].ty, &statistics.columns[position]);
            passengers.push(Passenger {
                accesses: open.iter().map(|(class, _)| Access::Reads { class: *class, position }).collect(),
                is_id: ty.is_integer() && column.distinct as f64 >= NEAR_UNIQUE * statistics.rows as f64,
                bytes_a_term: bytes_a_value(ty, column, statistics),
                terms,
            });
        }
    }
    passengers
}

impl Passenger {
    fn work(&self) -> Work {
        work::of_bytes(self.terms * self.bytes_a_term)
    }
}

/// Texts are taken to be as long as the least and the greatest of them.
fn bytes_a_value(ty: Type, column: &ColumnStatistics, table: &Statistics) -> f64 {
    const UNKNOWN_TEXT_BYTES: usize = 64;
    let distinct = column.distinct.max(2) as f64;
    let length = match &column.range {
        Some((Value::Text(least), Value::Text(greatest))) => least.len().max(greatest.len()),
        _ if matches!(ty, Type::Text | Type::Json) => UNKNOWN_TEXT_BYTES,
        _ => 0,
    };
    distinct.log2() / 8.0 + length as f64 * distinct / table.rows.max(1) as f64
}

impl Polynomials {
    /// Puts the `uncut` plan, over its tables' own files, before all other levels.
    pub(super) fn borrow_tables(&mut self, uncut: Level, subject: Subject, sink: &mut impl TermSink) -> Result<()> {
        let mut ids = BTreeMap::new();
        for source in uncut.residual.sources() {
            let Source::Named(name) = &source else { continue };
            let table = &subject.declaration.tables[name];
            let id = self.registry.len();
            let row = fresh_row(table, &(0..table.columns.len()).collect(), &mut Fresh::default());
            self.registry.add(scan(source.clone(), &row), subject.declaration)?;
            self.registry.set_statistics(id, sink.borrow(id, name).expect("the subject's tables can be borrowed"));
            ids.insert(source, id);
        }
        let mut residual = uncut.residual;
        residual.walk_mut(&mut |node| {
            if let Plan::Scan { source, .. } = node
                && let Some(id) = ids.get(source)
            {
                *source = Source::Terms(*id);
            }
        });
        self.levels.iter_mut().flat_map(|level| &mut level.finer).for_each(|finer| *finer += 1);
        self.levels.insert(0, Level { residual, in_chain: false, ..uncut });
        Ok(())
    }

    /// The finest level that has terms of its own. The roll-up chain begins there, and only borrowed tables come before.
    pub(crate) fn finest_stored(&self) -> usize {
        usize::from(!self.levels[0].in_chain)
    }
}
