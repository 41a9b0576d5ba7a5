//! The number of each source row's group.

use algebra::Thresholds;
use exact::{Column, Type, lanes};
use term_executor::factored::{Codes, Dimension, Frame, Runs, StoredColumn, Table};

use crate::marks::Marks;
use crate::node::{Node, Part};
use crate::scene::number_vector;
use crate::values::{ascending, bits_of, places_among};

pub struct Numbering {
    pub name: Column,
    /// By part of the source.
    parts: Vec<Codes>,
    /// All numbers are below this.
    count: usize,
    /// No more rows have one number.
    size_max: usize,
    /// Each number in turn, if some part has them in runs.
    all: Option<Table>,
}

impl Numbering {
    /// From the number of each of a node's rows. The rows that have some numbers are soon found if they `are_sought`.
    pub fn new(
        name: Column,
        (numbers, count): (&[u32], usize),
        from: &Node,
        are_sought: bool,
        thresholds: Thresholds,
    ) -> Numbering {
        let codes =
            |part: &Part| Codes::to_keep(&numbers[part.first as usize..][..part.rows()], are_sought, thresholds);
        let parts = Vec::from_iter(from.parts.iter().map(codes));
        let has_runs = parts.iter().any(|codes| codes.runs().is_some());
        Numbering {
            name,
            parts,
            count,
            size_max: numbers.len(),
            all: has_runs.then(|| table_of(name, &Vec::from_iter(0..count as u32))),
        }
    }

    /// If no number has more rows than these, a kernel's sums need fewer bits.
    pub fn of_at_most(self, size_max: usize) -> Numbering {
        Numbering { size_max, ..self }
    }

    /// For a source of one part, whose runs are numbered.
    pub fn of_runs(name: Column, runs: Runs) -> Numbering {
        Numbering {
            name,
            count: runs.count(),
            size_max: runs.rows(),
            all: Some(table_of(name, &runs.codes)),
            parts: vec![runs.into()],
        }
    }

    /// The numbers of a source of one part, if they are held as runs.
    pub fn runs(&self) -> Option<&Runs> {
        if let [codes] = &self.parts[..] { codes.runs() } else { None }
    }

    /// Gives a part of the source its column.
    pub fn add_to(&self, frame: &mut Frame, part: usize) {
        frame.seldom_alike = Some((self.name, self.size_max));
        match (&self.parts[part], &self.all) {
            (Codes::Stored(packed), _) => frame.add_stored(self.name, &StoredColumn::new(Type::Int8, packed.clone())),
            (codes, all) => _ = frame.add_dimension(codes.clone(), all.clone().expect("they are runs")),
        }
    }

    /// Likewise a copy of some rows. As a dimension of the numbers that occur, they need not be numbered again.
    pub fn add_to_gathered(&self, table: &mut Table, marks: &Marks) {
        let numbers = marks.read(|part, rows| self.parts[part].of(&rows.strips));
        let count = lanes::extremes(&numbers).1 as usize + 1;
        let used = ascending(numbers.to_vec(), count);
        table.dimensions.push(Dimension::new(places_among(&used, count)(&numbers).into(), table_of(self.name, &used)));
    }

    /// Those that some rows have, in order.
    pub fn among(&self, marks: &Marks) -> Vec<u32> {
        let numbers = marks.read(|part, rows| match &self.parts[part] {
            Codes::Runs(runs) if !marks.are_scattered() => runs.within(&rows.ranges()).codes,
            codes => codes.of(&rows.strips),
        });
        ascending(numbers.to_vec(), self.count)
    }

    /// The rows that have one of these.
    pub fn rows_with(&self, numbers: &[u32]) -> Marks {
        let bits = bits_of(numbers, self.count);
        self.parts.iter().map(|codes| codes.rows_with(&bits)).collect()
    }

    /// Whether that takes no reading of all.
    pub fn finds_rows_soon(&self) -> bool {
        self.parts.iter().all(|codes| !matches!(codes, Codes::Stored(packed) if !packed.finds_values_soon()))
    }

    pub fn size_bytes(&self) -> usize {
        self.parts.iter().map(Codes::size_bytes).chain(self.all.iter().map(Table::size_bytes)).sum()
    }
}

fn table_of(name: Column, numbers: &[u32]) -> Table {
    Table { distinct: true, ..Table::flat(numbers.len(), [(name, number_vector(numbers))]) }
}
