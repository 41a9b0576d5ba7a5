//! Joins with tables of bands, brackets and rules, which list no pairs.
//!
//! A condition whose columns have few combinations is tested once for each of those. That leaves each combination with a
//! few *candidates*. The frame then goes on once for the first candidate of each row, once for the second, and so on:
//! the *layers*. A condition on a measure, such as `pay > lower_end`, is a filter of each layer, with the bound looked up
//! once a cell. An aggregate whose groups do not depend on the candidate takes all of them at once instead (`unrolled`).

use std::collections::BTreeMap;

use algebra::JoinKind;
use exact::{Column, Expr, Function, Result, Type, Vector};

use super::{Join, is_found};
use crate::aggregate::{Candidate, UNROLLED_MAX, Unrolling, all_in_turn, any};
use crate::context::Context;
use crate::frame::{Frame, row_numbers};
use crate::ranks::ABSENT;
use crate::run::Sink;
use crate::table::{Columns, Table};

/// So many rows are given their layers at a time.
const LAYERED_ROWS: usize = 1024;
/// Testing a combination against its partners costs as much as their layers spend on this many rows.
const ROWS_A_PAIR: usize = 32;

pub struct Layers {
    /// Columns of one dimension with each row's first candidate, its second, and so on.
    partners: Vec<Column>,
    /// The conditions that a candidate has yet to meet.
    untested: Vec<Expr>,
}

impl Join<'_> {
    /// None unless rows have few candidates. `first` has each row's first partner by the keys.
    pub(super) fn layers(&self, left: &mut Frame, first: Column, context: &mut Context) -> Result<Option<Layers>> {
        if self.kind == JoinKind::Full {
            return Ok(None);
        }
        let combinations_max = left.live_rows() / ROWS_A_PAIR;
        let (mut tested, mut untested) = (vec![], vec![]);
        for condition in self.rest {
            tested.push(condition.clone());
            let combinations = left.combinations_max(&self.read_by(&tested, first));
            if combinations.is_none_or(|count| count > combinations_max) {
                untested.extend(tested.pop());
            }
        }
        if !untested.is_empty()
            && let Some(partners) = (Join { rest: &tested, ..self.clone() }).candidates(left, first, true, context)
        {
            context.trace.layered_joins += 1;
            return Ok(Some(Layers { partners, untested }));
        }
        let wants_each = matches!(self.kind, JoinKind::Inner | JoinKind::Left);
        Ok(self.candidates(left, first, wants_each, context).map(|partners| Layers { partners, untested: vec![] }))
    }

    /// What decides a left row's candidates.
    fn read_by(&self, conditions: &[Expr], first: Column) -> Columns {
        let own = conditions.iter().flat_map(Expr::columns).filter(|column| !self.right.has(*column));
        own.chain([first]).collect()
    }

    /// The partners that meet all conditions. Unless it `wants_each`, it tells only whether there is one.
    fn candidates(
        &self,
        left: &mut Frame,
        first: Column,
        wants_each: bool,
        context: &mut Context,
    ) -> Option<Vec<Column>> {
        let mut read = Vec::from_iter(self.read_by(self.rest, first));
        let constants = Vec::from_iter(read.extract_if(.., |column| left.constant(*column).is_some()));
        let (dimension, names) = left.unite(&read, context)?;
        let classes = left.dimensions[dimension]
            .1
            .home(&names.iter().copied().collect())
            .classes(&names.iter().copied().collect());
        (classes.keys.rows * 2 <= left.live_rows()).then_some(())?;
        let own_name = |name| names.iter().zip(&read).filter(|(own, _)| **own == name).map(|(_, own)| *own).collect();
        let mut values = classes.keys.renamed(&own_name);
        for column in constants {
            values.columns.push((column, Vector::constant(left.constant(column)?.clone(), column.ty, values.rows)));
        }
        let firsts = row_numbers(&values, first);

        // A condition may fail on values that no row has. The rows then decide.
        let layers = match wants_each {
            true => self.partners_by_layer(&values, &firsts, left.copies_max(), context).ok()??,
            false => {
                let founds = self.any_pair(&values, firsts, context).ok()?;
                vec![founds.into_iter().map(|found| if found { 0 } else { ABSENT.into() }).collect()]
            }
        };
        let name = |rows: Vec<i64>| (context.fresh.column(Type::Int8), Vector::narrow(rows.into(), Type::Int8, None));
        let layers = Table::flat(values.rows, layers.into_iter().map(name));
        let columns = layers.columns.iter().map(|(column, _)| *column).collect();
        left.dimensions[dimension].1.home(&names.iter().copied().collect()).attach(classes.all_ids(), layers);
        context.trace.dimension_joins += 1;
        Some(columns)
    }

    /// For each layer, each row's partner or [`ABSENT`]. None if there would be more than `most` layers.
    fn partners_by_layer(
        &self,
        left: &Table,
        firsts: &[u32],
        most: usize,
        context: &mut Context,
    ) -> Result<Option<Vec<Vec<i64>>>> {
        let mut layers = vec![vec![i64::from(ABSENT); left.rows]];
        let tries = if self.rest.is_empty() { most + 1 } else { usize::MAX };
        // A few rows at a time, so that too many partners are noticed soon.
        for (firsts, start) in firsts.chunks(LAYERED_ROWS).zip((0..).step_by(LAYERED_ROWS)) {
            let some = left.take(&Vec::from_iter(start as u32..(start + firsts.len()) as u32));
            let mut counts = vec![0; firsts.len()];
            self.each_pair(&some, (firsts, tries), context, |rows, partners, _| {
                for (&row, &partner) in rows.iter().zip(partners) {
                    let layer = counts[row as usize];
                    counts[row as usize] = most.min(layer + 1);
                    layers.resize_with(layers.len().max(layer + 1), || vec![i64::from(ABSENT); left.rows]);
                    layers[layer][start + row as usize] = partner.into();
                }
                Ok(())
            })?;
            if layers.len() > most {
                return Ok(None);
            }
        }
        Ok(Some(layers))
    }

    pub(super) fn join_layers(
        &self,
        mut left: Frame,
        layers: &Layers,
        unrolling: Option<&Unrolling>,
        context: &mut Context,
        sink: Sink,
    ) -> Result<()> {
        let Layers { partners, untested } = layers;
        if !matches!(self.kind, JoinKind::Inner | JoinKind::Left) {
            let matched = self.is_matched(&mut left, layers, context)?;
            return sink(self.with_matches(left, matched, context)?, context);
        }
        if !self.extremes.is_empty() && partners.len() > 1 {
            return sink(self.with_extremes(left, layers, context)?, context);
        }
        if let Some(unrolling) = unrolling
            && self.unroll(left.clone(), layers, unrolling, context)?
        {
            return Ok(());
        }
        // If all is tested, the first layer can also stand for the rows that have no partner.
        let kind = if untested.is_empty() { self.kind } else { JoinKind::Inner };
        let join = Join { kind, ..self.clone() };
        for &partner in partners {
            let mut layer = left.one_of_copies(partners.len());
            let dimension = layer.dimension_of(partner).expect("layers lie in a dimension");
            join.attach(&mut layer.dimensions[dimension].1, partner);
            if kind == JoinKind::Inner || partner != partners[0] {
                layer.filter(&is_found(partner)?, context);
            }
            untested.iter().for_each(|condition| layer.filter(condition, context));
            sink(layer, context)?;
        }
        if kind == self.kind {
            return Ok(());
        }
        let matched = self.is_matched(&mut left, layers, context)?;
        left.filter(&Expr::call(Function::Not, vec![matched])?, context);
        self.attach_constants(&mut left, usize::MAX, context);
        sink(left, context)
    }

    /// Hands an aggregate each row once, with all its candidates. False if they are one, or many, or it has refused them.
    fn unroll(&self, mut left: Frame, layers: &Layers, unrolling: &Unrolling, context: &mut Context) -> Result<bool> {
        let is_padded = self.kind == JoinKind::Left;
        let frames = layers.partners.len() + usize::from(is_padded && !layers.untested.is_empty());
        if !(2..=UNROLLED_MAX).contains(&frames) || left.reads_neighbours() {
            return Ok(false);
        }
        let mut candidates = self.tested(&mut left, layers, &self.right_columns, context)?;
        if is_padded {
            let values = self.right_columns.iter().map(|column| (*column, Expr::null(column.ty))).collect();
            candidates.push(Candidate { meets: Expr::call(Function::Not, vec![any_meets(&candidates)])?, values });
        }
        unrolling.add(left, candidates, context)
    }

    /// Each row once, with the extremes among its partners: as for the first rule that it meets.
    fn with_extremes(&self, mut left: Frame, layers: &Layers, context: &mut Context) -> Result<Frame> {
        let wanted = self.extremes.iter().map(|(column, _)| *column).collect();
        let mut candidates = self.tested(&mut left, layers, &wanted, context)?;
        candidates.iter_mut().for_each(|own| own.meets = left.bind(&own.meets, context).into());
        for (column, function) in self.extremes {
            let own = |Candidate { meets, values }: &Candidate| {
                let args = vec![meets.clone(), values[column].clone(), Expr::null(column.ty)];
                Expr::Call { function: Function::Case, args, ty: column.ty }
            };
            let args = candidates.iter().map(own).collect();
            left.extend(*column, &Expr::Call { function: function.clone(), args, ty: column.ty }, context);
        }
        if self.kind == JoinKind::Inner {
            left.filter(&any_meets(&candidates), context);
        }
        Ok(left)
    }

    /// Whether some candidate meets all conditions. It is never NULL.
    fn is_matched(&self, left: &mut Frame, layers: &Layers, context: &mut Context) -> Result<Expr> {
        Ok(any_meets(&self.tested(left, layers, &Columns::new(), context)?))
    }

    /// Each layer's candidate, with at least the `wanted` columns.
    fn tested(
        &self,
        left: &mut Frame,
        layers: &Layers,
        wanted: &Columns,
        context: &mut Context,
    ) -> Result<Vec<Candidate>> {
        let compared = layers.untested.iter().flat_map(Expr::columns).filter(|own| self.right.has(*own));
        let (read, mut candidates) = (wanted | &compared.collect(), vec![]);
        for &partner in &layers.partners {
            let names = BTreeMap::from_iter(read.iter().map(|column| (*column, context.fresh.column(column.ty))));
            let right = self.right.renamed(&|column| Vec::from_iter(names.get(&column).copied()));
            let dimension = left.dimension_of(partner).expect("layers lie in a dimension");
            Join { right, kind: JoinKind::Inner, ..self.clone() }.attach(&mut left.dimensions[dimension].1, partner);
            let values = names.into_iter().map(|(column, name)| (column, name.into())).collect();
            let mut candidate = Candidate { meets: is_found(partner)?, values };
            if !layers.untested.is_empty() {
                let untested = layers.untested.iter().map(|condition| candidate.own(condition));
                candidate.meets = all_in_turn([is_found(partner)?].into_iter().chain(untested));
            }
            candidates.push(candidate);
        }
        Ok(candidates)
    }
}

fn any_meets(candidates: &[Candidate]) -> Expr {
    any(candidates.iter().map(|own| own.meets.clone()))
}
