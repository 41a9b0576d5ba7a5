//! A node's rows, and how a scenario's differ from them.

use std::sync::Arc;

use algebra::{Fresh, Plan, Source};
use exact::{Column, Columns, Type};
use term_executor::factored::{RowSet, StoredColumn, Table, numbers};

use crate::change::Change;
use crate::first::First;
use crate::first_match::{FirstMatch, Premise};
use crate::groups::Groups;
use crate::leaf::Leaf;
use crate::rows::Rows;
use crate::rule::Rule;
use crate::scene::number_vector;
use crate::tables::columns_of;
use crate::units::Units;
use crate::window::Partitions;

pub type NodeId = usize;

/// Plans scan nodes as stages from this number on. No statement has so many.
const FIRST_STAGE: u32 = 1 << 30;
/// What a pass reads.
pub const PASS_SOURCE: Source = Source::Stage(FIRST_STAGE - 1);

pub struct Node {
    /// Open, and over earlier nodes and the leaves.
    pub plan: Plan,
    /// The same rows, for when its input is [replaced](Now::Replaced), if that has only parts of them which are then needless.
    pub undivided: Option<Plan>,
    pub inputs: Vec<NodeId>,
    pub columns: Vec<Column>,
    /// Its rows at the baseline, unless they are stored terms.
    pub table: Option<Table>,
    /// The columns there that are an input's own, whose rows have the same numbers.
    pub borrowed: Columns,
    /// Or the terms, if they have been sorted.
    pub leaf: Option<Leaf>,
    /// The name of its rows' numbers.
    pub number: Column,
    /// A table is one part, and so is each segment of terms.
    pub parts: Vec<Part>,
    pub kind: Kind,
    /// Whether others know its rows by their numbers, or read them under other names, so that it can never be [replaced](Now::Replaced).
    pub is_referred_to: bool,
    /// Present if the join whose right side it is takes only each row's first partner.
    pub first_match: Option<FirstMatch>,
    /// The one that it was made for.
    pub rule: Option<Rule>,
}

pub struct Part {
    /// The number of its first row.
    pub first: u32,
    /// Those that no refresh has masked.
    pub live: RowSet,
    pub numbers: StoredColumn,
}

pub enum Kind {
    /// Stored terms, which only a [backlog](crate::Backlog) changes.
    Terms,
    Plain,
    Rows(Rows),
    Groups(Box<Groups>),
    Window(Box<Partitions>),
    First(First),
    Units(Box<Units>),
    /// Columns of its input, each under a new name.
    Copy(Vec<(Column, Column)>),
    Premise(Box<Premise>),
}

/// A node's rows under a scenario.
pub enum Now {
    Same,
    Changed(Arc<Change>),
    /// So much differs that the numbers are of no use. This ordinary plan, over the earlier nodes, gives the rows.
    Replaced(Plan),
}

pub fn source_of(id: NodeId) -> Source {
    Source::Stage(FIRST_STAGE + id as u32)
}

pub fn node_of(source: &Source) -> Option<NodeId> {
    if let Source::Stage(stage) = source { stage.checked_sub(FIRST_STAGE).map(|id| id as usize) } else { None }
}

pub fn scan(source: Source, columns: impl IntoIterator<Item = Column>) -> Plan {
    Plan::Scan { source, columns: columns.into_iter().enumerate().collect() }
}

impl Part {
    pub fn new(first: u32, rows: usize, live: RowSet) -> Part {
        Part { first, live, numbers: numbers(&Vec::from_iter(first..first + rows as u32)) }
    }

    /// With the masked ones.
    pub fn rows(&self) -> usize {
        self.numbers.values.len()
    }
}

impl Node {
    pub fn new(plan: Plan, table: Table, kind: Kind, fresh: &mut Fresh) -> Node {
        let part = Part::new(0, table.rows, RowSet::of_ranges(std::iter::once(0..table.rows)));
        Node { table: Some(table), ..Node::of_parts(plan, vec![part], kind, fresh) }
    }

    pub fn of_parts(plan: Plan, parts: Vec<Part>, kind: Kind, fresh: &mut Fresh) -> Node {
        let inputs = plan.sources().iter().filter_map(node_of).collect();
        let columns = Vec::from_iter(Columns::from_iter(plan.columns()));
        Node {
            plan,
            undivided: None,
            inputs,
            columns,
            table: None,
            leaf: None,
            number: fresh.column(Type::Int8),
            parts,
            kind,
            is_referred_to: false,
            borrowed: Columns::new(),
            first_match: None,
            rule: None,
        }
    }

    /// The same terms in the order of this leaf.
    pub fn sorted(&self, leaf: Leaf, fresh: &mut Fresh) -> Node {
        // A leaf's numbers are seldom read, so they are kept as steps of one bit.
        let all = Vec::from_iter(0..leaf.rows() as u32);
        let numbers = StoredColumn::of(all.chunks(1 << 14).map(number_vector), Type::Int8).expect("they are integers");
        let part = Part { first: 0, live: RowSet::of_ranges(std::iter::once(0..leaf.rows())), numbers };
        let node = Node::of_parts(self.plan.clone(), vec![part], Kind::Terms, fresh);
        Node { leaf: Some(leaf), number: self.number, ..node }
    }

    /// Only stored terms have none, and a node that reads its input by rows makes them one.
    pub fn base(&self) -> &Table {
        self.table.as_ref().expect("its rows are in memory")
    }

    pub fn rows(&self) -> usize {
        self.parts.iter().map(|part| part.live.count).sum()
    }

    /// The number after its last row's.
    pub fn end(&self) -> usize {
        self.parts.last().map_or(0, |part| part.first as usize + part.rows())
    }

    pub fn size_bytes(&self) -> usize {
        let own = match &self.kind {
            Kind::Terms | Kind::Plain => self.leaf.as_ref().map_or(0, Leaf::size_bytes),
            Kind::Rows(rows) => rows.size_bytes(),
            Kind::Groups(groups) => groups.size_bytes(),
            Kind::Window(partitions) => partitions.size_bytes(),
            Kind::First(first) => first.size_bytes(),
            Kind::Units(units) => units.size_bytes(),
            Kind::Copy(_) | Kind::Premise(_) => 0,
        };
        let part = |part: &Part| packed_bytes(&part.numbers) + size_of_val(&part.live.strips[..]);
        let kept = |table: &Table| table.project(&(&columns_of(table) - &self.borrowed)).size_bytes();
        own + self.table.as_ref().map_or(0, kept) + self.parts.iter().map(part).sum::<usize>()
    }
}

pub fn packed_bytes(column: &StoredColumn) -> usize {
    column.parts().map(|part| part.size_bytes()).sum()
}

impl Kind {
    pub fn name(&self) -> &'static str {
        match self {
            Kind::Terms => "terms",
            Kind::Plain => "run whole",
            Kind::Rows(_) => "rows",
            Kind::Groups(_) => "groups",
            Kind::Window(_) => "window",
            Kind::First(_) => "first rows",
            Kind::Units(_) => "by units",
            Kind::Copy(_) => "copy",
            Kind::Premise(_) => "repeated keys",
        }
    }
}

impl From<Change> for Now {
    fn from(change: Change) -> Now {
        if change.count() == 0 { Now::Same } else { Now::Changed(change.into()) }
    }
}

impl Now {
    pub fn change(&self) -> Option<&Change> {
        if let Now::Changed(change) = self { Some(change) } else { None }
    }
}
