//! Runs the joins of a `FROM`.
//!
//! The items are joined in the order written, by nested loops. Each condition is tested as soon as its columns are there, and
//! an equality with the columns of a new item looks its rows up in a hash index. That also serves a subquery that is run for
//! each row of the query around it.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};

use exact::{Result, Value};

use super::{Column, Frame, Relation, Row, Rows, Scalar, evaluate_all, in_star_order, key_of};
use crate::limits;

/// Takes each row of a relation that is not kept.
pub(super) type Sink<'a> = &'a mut dyn FnMut(&[Value]) -> Result<()>;

#[derive(Default)]
pub(super) struct Joins {
    steps: Vec<Step>,
    /// They keep their tables' names.
    pub columns: Vec<Column>,
}

/// Which rows a join keeps that have no partner.
#[derive(Clone, Copy, Default)]
pub(super) struct Keeps {
    pub left: bool,
    pub right: bool,
}

/// One item of `FROM`, and how it is joined to those before it.
pub(super) struct Step {
    pub relation: Relation,
    /// The place of its first column.
    pub start: usize,
    pub keeps: Keeps,
    /// Over its own columns, and what each must equal.
    pub own_keys: Vec<Scalar>,
    pub wanted_keys: Vec<Scalar>,
    index: OnceCell<HashMap<Row, Vec<usize>>>,
    /// What a row must meet to be a partner.
    conditions: Vec<Scalar>,
    /// What the joined row must meet, also if it had no partner.
    filters: Vec<Scalar>,
}

impl Keeps {
    pub fn is_outer(self) -> bool {
        self.left || self.right
    }
}

impl Joins {
    pub fn push(&mut self, relation: Relation, keeps: Keeps) -> Result<()> {
        let start = self.columns.len();
        self.columns.extend(relation.columns.iter().cloned());
        for (place, star_place) in in_star_order(&relation.columns).into_iter().zip(start..) {
            self.columns[start + place].star_place = star_place;
        }
        let (own_keys, wanted_keys, index, conditions, filters) = Default::default();
        self.steps.push(Step { relation, start, keeps, own_keys, wanted_keys, index, conditions, filters });
        limits::check_width(self.columns.len())
    }

    /// No condition can be tested before this step, since a right join brings rows that have passed none of the earlier ones.
    fn first_sure_step(&self) -> usize {
        self.steps.iter().rposition(|step| step.keeps.right).unwrap_or(0)
    }

    /// The first at which all these columns are there, or else the last.
    pub fn step_for(&mut self, reads: &[Option<usize>], is_last: bool) -> &mut Step {
        let last_read = reads.iter().flatten().max();
        let place = self.steps.iter().rposition(|step| is_last || last_read.is_some_and(|read| *read >= step.start));
        let place = place.unwrap_or(0).max(self.first_sure_step());
        &mut self.steps[place]
    }

    pub fn for_each(&self, outer: Option<&Frame>, sink: Sink) -> Result<()> {
        // An empty item may come last, after a product of all the others.
        for step in self.steps[self.first_sure_step()..].iter().rev() {
            if step.relation.is_fixed && !step.keeps.left && (step.relation.rows)(None)?.is_empty() {
                return Ok(());
            }
        }
        let mut run = Run { steps: &self.steps, row: vec![], outer, partnered: HashSet::new(), sink };
        run.extend(0)?;
        for (number, step) in self.steps.iter().enumerate().filter(|(_, step)| step.keeps.right) {
            run.row = vec![Value::Null; step.start];
            for (place, own) in (step.relation.rows)(Some(&run.frame()))?.iter().enumerate() {
                if !run.partnered.contains(&(number, place)) {
                    run.row.extend_from_slice(own);
                    run.go_on(number)?;
                }
            }
        }
        Ok(())
    }
}

impl Step {
    pub fn test(&mut self, condition: Scalar, is_of_outer_join: bool) {
        if is_of_outer_join { self.conditions.push(condition) } else { self.filters.push(condition) }
    }

    /// The places of those of its rows whose keys fit the row so far.
    fn candidates(&self, rows: &Rows, so_far: &Frame) -> Result<Vec<usize>> {
        if self.own_keys.is_empty() || rows.is_empty() {
            return Ok((0..rows.len()).collect());
        }
        if self.index.get().is_none() {
            let mut index = HashMap::<_, Vec<_>>::new();
            let mut padded = vec![Value::Null; self.start];
            for (place, row) in rows.iter().enumerate() {
                limits::check_memory()?;
                padded.splice(self.start.., row.iter().cloned());
                let key = evaluate_all(&self.own_keys, &Frame { row: &padded, outer: so_far.outer })?;
                index.entry(key_of(&key)).or_default().push(place);
            }
            self.index.get_or_init(|| index);
        }
        let wanted = key_of(&evaluate_all(&self.wanted_keys, so_far)?);
        let found = self.index.get().and_then(|index| index.get(&wanted)).filter(|_| !wanted.contains(&Value::Null));
        Ok(found.cloned().unwrap_or_default())
    }
}

/// One pass through the loops.
struct Run<'a> {
    steps: &'a [Step],
    row: Row,
    outer: Option<&'a Frame<'a>>,
    /// The rows of right joins that have had a partner, each by its step and its place.
    partnered: HashSet<(usize, usize)>,
    sink: Sink<'a>,
}

impl Run<'_> {
    fn frame(&self) -> Frame<'_> {
        Frame { row: &self.row, outer: self.outer }
    }

    fn meets(&self, conditions: &[Scalar]) -> Result<bool> {
        governor::checkpoint();
        conditions.iter().try_fold(true, |so_far, condition| Ok(so_far && condition.holds(&self.frame())?))
    }

    /// Finds all the ways in which the row goes on from this step.
    fn extend(&mut self, number: usize) -> Result<()> {
        let Some(step) = self.steps.get(number) else { return (self.sink)(&self.row) };
        let rows = (step.relation.rows)(Some(&self.frame()))?;
        let mut has_partner = false;
        for place in step.candidates(&rows, &self.frame())? {
            self.row.extend_from_slice(&rows[place]);
            if self.meets(&step.conditions)? {
                has_partner = true;
                self.partnered.extend(step.keeps.right.then_some((number, place)));
                self.go_on(number)?;
            }
            self.row.truncate(step.start);
        }
        if step.keeps.left && !has_partner {
            self.row.resize(step.start + step.relation.columns.len(), Value::Null);
            self.go_on(number)?;
        }
        Ok(())
    }

    /// Takes a row that has this step's columns through the later ones, and then takes those columns off.
    fn go_on(&mut self, number: usize) -> Result<()> {
        if self.meets(&self.steps[number].filters)? {
            self.extend(number + 1)?;
        }
        self.row.truncate(self.steps[number].start);
        Ok(())
    }
}
