//! What a scenario touches, down to the columns.
//!
//! `UPDATE plans SET rate, included_seconds` is one class, but a statement that sets only the rate needs far fewer terms
//! than one that moves the bundle's limit. Likewise one that reads only `kind` needs no term for each call, whatever its
//! class would let it read. So a level says which columns its classes may set and read, and serves the scenarios whose
//! footprint lies within its own.

use std::collections::{BTreeMap, BTreeSet};

use language::{Action, Declaration};
use serde::{Deserialize, Serialize};

use crate::classes::{Classes, Line, on_table};
use crate::resolution::Resolution;

/// A use of a column, given by its position in its table, by the statements of one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Access {
    Reads {
        class: usize,
        position: usize,
    },
    /// To set a column is also to read it, since the rows that are not picked keep their value.
    Sets {
        class: usize,
        position: usize,
    },
}

/// Some classes, and some of the uses of columns that they allow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub(crate) classes: Classes,
    pub(crate) accesses: BTreeSet<Access>,
    /// Of the reads that do not tell all values apart. No committed level has any.
    #[serde(skip)]
    pub(crate) resolutions: BTreeMap<Access, Resolution>,
}

impl Footprint {
    /// All that these classes allow.
    pub(crate) fn of_classes(classes: Classes, declaration: &Declaration) -> Footprint {
        let mut footprint = Footprint::default();
        for line in classes {
            match line {
                Line::Edit(index) => {
                    let class = &declaration.classes[index];
                    footprint.add_edit(index, class.settable(), class.readable());
                }
                Line::Parameter(_) => _ = footprint.classes.insert(line),
            }
        }
        footprint
    }

    /// Adds a statement of this class, which sets and reads these columns.
    pub(crate) fn add_edit(&mut self, class: usize, sets: Vec<usize>, reads: impl IntoIterator<Item = usize>) {
        self.classes.insert(Line::Edit(class));
        self.accesses.extend(sets.iter().map(|&position| Access::Sets { class, position }));
        self.accesses.extend(reads.into_iter().chain(sets).map(|position| Access::Reads { class, position }));
    }

    /// At full resolution.
    pub(crate) fn union(&self, other: &Footprint) -> Footprint {
        let (classes, accesses) = (&self.classes | &other.classes, &self.accesses | &other.accesses);
        Footprint { classes, accesses, resolutions: BTreeMap::new() }
    }

    /// How finely a class's statements look at a column, if they do.
    pub(crate) fn resolution(&self, class: usize, position: usize) -> Option<Resolution> {
        let read = Access::Reads { class, position };
        self.accesses.contains(&read).then(|| self.resolutions.get(&read).copied().unwrap_or(Resolution::Full))
    }

    /// Tells it from all others.
    pub fn identity(&self) -> impl Serialize {
        (self, Vec::from_iter(&self.resolutions))
    }

    /// The part that concerns these classes.
    pub(crate) fn within(&self, classes: &Classes) -> Footprint {
        let is_within = |access: &&Access| {
            let (Access::Reads { class, .. } | Access::Sets { class, .. }) = access;
            classes.contains(&Line::Edit(*class))
        };
        Footprint {
            classes: &self.classes & classes,
            accesses: self.accesses.iter().filter(is_within).copied().collect(),
            resolutions: self.resolutions.clone().into_iter().filter(|(read, _)| is_within(&read)).collect(),
        }
    }

    /// Whether it has all that the other has.
    pub fn covers(&self, other: &Footprint) -> bool {
        let is_fine_enough = |(read, own): (&Access, &Resolution)| {
            !other.accesses.contains(read) || other.resolutions.get(read).is_some_and(|theirs| own.and(*theirs) == *own)
        };
        self.classes.is_superset(&other.classes)
            && self.accesses.is_superset(&other.accesses)
            && self.resolutions.iter().all(is_fine_enough)
    }

    pub(crate) fn is_disjoint(&self, other: &Footprint) -> bool {
        self.classes.is_disjoint(&other.classes) && self.accesses.is_disjoint(&other.accesses)
    }

    /// For a person: the lines of `ALLOW` that would declare just this.
    pub fn text(&self, declaration: &Declaration) -> String {
        let told = self.classes.iter().filter(|line| !self.is_implied(**line, declaration));
        let lines: Vec<String> = told.map(|line| self.line_text(*line, declaration)).collect();
        if lines.is_empty() { "the baseline".into() } else { lines.join("; ") }
    }

    /// Whether the class is a combination of lines that are here themselves.
    fn is_implied(&self, line: Line, declaration: &Declaration) -> bool {
        let (Line::Edit(class), true) = (line, line.is_combination(declaration)) else { return false };
        let mut lines = on_table(declaration, &declaration.classes[class].table).filter(|(_, it)| !it.is_combination);
        self.covers(&Footprint::of_classes(Classes::from([line]), declaration))
            && lines.any(|(index, _)| self.classes.contains(&Line::Edit(index)))
    }

    fn line_text(&self, line: Line, declaration: &Declaration) -> String {
        let is_whole = self.covers(&Footprint::of_classes(Classes::from([line]), declaration));
        let (Line::Edit(class), false) = (line, is_whole) else { return line.text(declaration) };
        let declared = &declaration.classes[class];
        let table = &declaration.tables[&declared.table];
        let read =
            (0..table.columns.len()).filter(|&position| self.accesses.contains(&Access::Reads { class, position }));
        let (set, by): (Vec<_>, Vec<_>) =
            read.partition(|&position| self.accesses.contains(&Access::Sets { class, position }));
        let list = |positions: Vec<usize>| {
            let text = |at: usize| Some(self.resolution(class, at)?.text(&table.columns[at].name));
            positions.into_iter().filter_map(text).collect::<Vec<_>>().join(", ")
        };
        match declared.action {
            Action::Update(_) => format!("UPDATE {} SET {} BY ({})", table.name, list(set), list(by)),
            _ => format!("DELETE FROM {} BY ({})", table.name, list(by)),
        }
    }
}
