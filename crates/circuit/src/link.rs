//! Each source row's one partner in a join, found once.
//!
//! While a scenario leaves the keys of both sides alone, the right side is a dimension of the source, and nothing is looked up. Where
//! the keys leave several candidates and the other conditions one, as dates of validity do, it must leave those alone too.

use std::sync::Arc;

use algebra::{JoinKind, Thresholds};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use exact::{Column, Columns, Type, Vector, lanes};
use keys::ranks::ABSENT;
use term_executor::factored::{Codes, Frame, RowSet, Table};

use crate::leaf::Sorted;
use crate::marks::Marks;
use crate::node::{Node, Part};
use crate::pass::Probe;
use crate::scene::{Scene, View};
use crate::values::{ascending, bits_of};

/// Cheap to clone.
#[derive(Clone)]
pub struct Link {
    /// The name of whether a row has a partner.
    pub found: Column,
    /// Whether all have, at the baseline.
    pub is_total: bool,
    /// Whether the partners meet all conditions of the join, and not only its keys.
    pub has_all_tested: bool,
    pub parts: Arc<[Partners]>,
}

/// Those of one part of the source.
pub struct Partners {
    codes: Codes,
    /// By code, a row of the right side or `ABSENT`. None if the codes are those rows.
    rows: Option<ScalarBuffer<u32>>,
}

impl Link {
    /// From the partner of each of the source's rows, among so many.
    pub fn new(partners: &[u32], from: &Node, right_rows: usize, scene: &mut Scene) -> Link {
        let thresholds = scene.thresholds();
        let part = |part: &Part| Partners::new(&partners[part.first as usize..][..part.rows()], right_rows, thresholds);
        let (found, is_total) = (scene.fresh.column(Type::Bool), !partners.contains(&ABSENT));
        Link { found, is_total, has_all_tested: false, parts: from.parts.iter().map(part).collect() }
    }

    /// The same once its source has been sorted.
    pub fn sorted(&self, sorted: &Sorted, from: &Node, right_rows: usize, thresholds: Thresholds) -> Link {
        let mut partners = Vec::with_capacity(from.end());
        for (own, part) in self.parts.iter().zip(&from.parts) {
            partners.extend_from_slice(&own.of(&RowSet::of_ranges(std::iter::once(0..part.rows()))));
        }
        Link { parts: [Partners::new(&sorted.moved(&partners), right_rows, thresholds)].into(), ..self.clone() }
    }

    /// Whether any of these columns comes through it.
    fn is_read(&self, probe: &Probe, columns: &Columns, scene: &Scene) -> bool {
        let right = &scene.nodes[probe.right];
        right.columns.iter().chain([&right.number, &self.found]).any(|column| columns.contains(column))
    }

    /// Gives some rows of a part of the source those of the columns that come through it.
    pub fn add_to(
        &self,
        frame: &mut Frame,
        (part, some): (usize, &RowSet),
        seen: (&Probe, View),
        columns: &Columns,
        scene: &Scene,
    ) {
        if !self.is_read(seen.0, columns, scene) {
            return;
        }
        let Partners { codes, rows } = &self.parts[part];
        let size = rows.as_ref().map_or(scene.nodes[seen.0.right].rows(), |rows| rows.len());
        let (codes, rows) = match codes.cut((some, frame.rows), size) {
            Some((runs, used)) => (runs.into(), used.map(|used| self.parts[part].rows_at(used)).or(rows.clone())),
            None => (codes.clone(), rows.clone()),
        };
        frame.add_dimension(codes, self.partners(rows.as_deref(), seen, columns, scene));
    }

    /// Likewise a copy of some rows of some parts.
    pub fn add_to_gathered(
        &self,
        table: &mut Table,
        marks: &Marks,
        seen: (&Probe, View),
        columns: &Columns,
        scene: &Scene,
    ) {
        if !self.is_read(seen.0, columns, scene) {
            return;
        }
        let rows = marks.read(|part, rows| self.parts[part].of(rows));
        let right_rows = scene.nodes[seen.0.right].rows() as u32;
        if right_rows as usize * 2 < rows.len() {
            let all = Vec::from_iter((0..right_rows).chain((!self.is_total).then_some(ABSENT)));
            let codes = lanes::map(&rows, move |row| row.min(right_rows));
            table.attach(codes, self.partners(Some(&all), seen, columns, scene));
        } else {
            table.merge(self.partners(Some(&rows), seen, columns, scene));
        }
    }

    /// These rows of the right side, or all. One that is absent or gone is NULL after a left join, and may be anything after another.
    fn partners(&self, rows: Option<&[u32]>, (probe, view): (&Probe, View), columns: &Columns, scene: &Scene) -> Table {
        let right = &scene.nodes[probe.right];
        let gone = scene.change(probe.right).filter(|_| view == View::After).map_or(&[][..], |change| &change.gone);
        let all = (rows.is_none() && (columns.contains(&right.number) || !gone.is_empty()))
            .then(|| Vec::from_iter(0..right.rows() as u32));
        let Some(rows) = rows.or(all.as_deref()) else {
            let mut table = scene.table(probe.right, view, columns);
            table.columns.push((self.found, Vector::constant(exact::Value::Bool(true), Type::Bool, table.rows)));
            return Table { distinct: false, ..table.project(columns) };
        };
        let last = right.rows() as u32 - 1;
        let mut table = scene.some_rows(probe.right, view, &lanes::map(rows, move |row| row.min(last)), columns);
        let mut found = lanes::test(rows, |row| row != ABSENT);
        if !gone.is_empty() {
            found =
                &found & &lanes::take_bits(&!&bits_of(gone, right.rows()), &lanes::map(rows, move |row| row.min(last)));
        }
        if probe.kind == JoinKind::Left && found.count_set_bits() < rows.len() {
            let nulls = NullBuffer::new(found.clone());
            let own = columns.iter().filter(|column| table.has(**column));
            table = Table::flat(rows.len(), own.map(|column| (*column, table.vector(*column).masked(Some(&nulls)))));
        }
        table.columns.extend(columns.contains(&self.found).then(|| (self.found, Vector::booleans(found, None))));
        table
    }

    /// Those of some rows. One that they share may come once or several times.
    pub fn partners_of(&self, marks: &Marks) -> Vec<u32> {
        let of_part = |(part, rows): (usize, &RowSet)| match &self.parts[part] {
            own @ Partners { codes: Codes::Runs(runs), .. } => own.rows_at(runs.touched_by(&rows.strips).codes),
            own => own.of(rows),
        };
        marks.read(|part, rows| of_part((part, rows))).to_vec()
    }

    /// The rows of a part whose partners are among these of the right side.
    pub fn leading_to(&self, part: usize, partners: &BooleanBuffer) -> RowSet {
        let Partners { codes, rows } = &self.parts[part];
        codes.rows_with(&rows.as_ref().map_or_else(|| partners.clone(), |rows| lanes::take_bits(partners, rows)))
    }

    pub fn size_bytes(&self) -> usize {
        let part = |Partners { codes, rows }: &Partners| codes.size_bytes() + rows.as_deref().map_or(0, size_of_val);
        self.parts.iter().map(part).sum()
    }
}

impl Partners {
    /// From each row's partner among so many.
    fn new(partners: &[u32], right_rows: usize, thresholds: Thresholds) -> Partners {
        let used = ascending(lanes::map(partners, move |row| row.min(right_rows as u32)).to_vec(), right_rows + 1);
        if used.last().is_none_or(|last| (*last as usize) < right_rows) && used.len() * 2 > right_rows {
            return Partners { codes: Codes::to_keep(partners, true, thresholds), rows: None };
        }
        let mut code_of = vec![0; right_rows + 1];
        (0..).zip(&used).for_each(|(code, row)| code_of[*row as usize] = code);
        let codes = Codes::to_keep(&lanes::take(&code_of, partners, code_of[right_rows]), true, thresholds);
        let rows = lanes::map(&used, move |row| if row as usize == right_rows { ABSENT } else { row });
        Partners { codes, rows: Some(rows) }
    }

    fn rows_at(&self, codes: ScalarBuffer<u32>) -> ScalarBuffer<u32> {
        self.rows.as_ref().map_or_else(|| codes.clone(), |rows| lanes::take(rows, &codes, ABSENT))
    }

    /// Of these rows of the part.
    fn of(&self, rows: &RowSet) -> ScalarBuffer<u32> {
        self.rows_at(self.codes.of(&rows.strips))
    }
}
