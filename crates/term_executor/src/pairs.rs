//! Aggregates over each term at each of many points, which list no pairs.
//!
//! What depends on a term alone, or on a point alone, is computed in that side's table. The rest is one kernel
//! ([`Totals::add_each`]). The pairs that it finds doubtful, or all if floats cannot do the work, go the ordinary way.

use algebra::{Fresh, Pairing, Plan};
use exact::{
    Aggregate, Column, Definition, Engine, Expr, Floats, Function, Kernel, Part, Result, TILE_ROWS, Ties, Totals, Type,
    Vector, lanes,
};

use crate::aggregate::Aggregation;
use crate::context::Context;
use crate::frame::Frame;
use crate::numbering::Keys;
use crate::run::{PRODUCT_ROWS_MAX, Run, Sink};
use crate::separate::Partitioned;
use crate::table::{Columns, Table};

/// Each kind of terms gives a part of each group, and needs so many for it.
const TERMS_A_PART: usize = 256;
/// A kernel gives up once more pairs are doubtful than one in so many, or than the most.
const PAIRS_A_DOUBT: usize = 200;
const DOUBTS: std::ops::RangeInclusive<usize> = 1 << 10..=1 << 21;

/// The terms and the points.
struct Sides([Table; 2]);

/// The rows of each side that make up some pairs.
type Listed = [Vec<u32>; 2];

/// What kernels have made of some terms.
#[derive(Default)]
struct Added {
    parts: Vec<Table>,
    doubtful: Listed,
    /// The terms that no kernel took.
    others: Vec<u32>,
}

impl Run<'_> {
    pub fn pairs(&mut self, pairing: &Pairing, aggregation: &Aggregation, sink: Sink) -> Result<()> {
        let [own, of_points] = [pairing.terms, pairing.points].map(|side| Columns::from_iter(side.columns()));
        let (points, mut parts) = (self.table(pairing.points, &of_points)?, vec![]);
        let points_share_groups = points.classes(&pairing.keys.iter().copied().collect()).keys.rows < points.rows;
        self.frames(pairing.terms, &own, &mut |frame, context| {
            let terms = frame.settle(&own, context)?;
            let Added { parts: own, doubtful, others } =
                Sides([terms.clone(), points.clone()]).add_up(pairing, context)?;
            let chunks = others.chunks((PRODUCT_ROWS_MAX / points.rows.max(1)).max(1));
            let mut left_over = Vec::from_iter(chunks.map(|rows| Frame::product(terms.take(rows), points.clone())));
            // There has to be a part, and one alone would be taken to have each group once.
            if !doubtful[0].is_empty() || own.is_empty() || points_share_groups {
                left_over.push(listed([&terms, &points], doubtful));
            }
            own.into_iter().try_for_each(|part| context.hold(part, &mut parts))?;
            left_over.into_iter().try_for_each(|mut frame| {
                for step in &pairing.steps {
                    match step {
                        Plan::Extend { column, value, .. } => frame.extend(*column, value, context),
                        _ => step.exprs().into_iter().for_each(|condition| frame.filter(condition, context)),
                    }
                }
                aggregation.part(frame, context).and_then(|part| context.hold(part, &mut parts))
            })
        })?;
        sink(aggregation.merge(parts, &mut self.context)?.into(), &mut self.context)
    }
}

fn listed(sides: [&Table; 2], rows: Listed) -> Frame {
    let mut pairs = sides[0].take(&rows[0]);
    pairs.merge(sides[1].take(&rows[1]));
    pairs.into()
}

/// The terms, sorted by their truths and NULLs if that makes only a few kinds. A kernel for one kind tests none of those.
fn kinds(terms: &Table, read: &Columns, keys: &Columns, context: &Context) -> Vec<Vec<u32>> {
    let mut marks = Keys::new(terms.rows);
    for column in read {
        if column.ty == Type::Bool {
            marks.push_vector(&terms.vector(*column));
        } else if terms.source(*column).is_some_and(|values| values.nulls.is_some()) {
            marks.push_vector(&Vector::booleans(terms.vector(*column).present(), None));
        }
    }
    let (numbered, groups) = (marks.number(), terms.classes(keys).keys.rows);
    let mut kinds = vec![vec![]; numbered.firsts.len()];
    if kinds.len() * groups * context.thresholds().shrink(TERMS_A_PART) > terms.rows {
        return vec![(0..terms.rows as u32).collect()];
    }
    numbered.ids.iter().zip(0..).for_each(|(kind, term)| kinds[*kind as usize].push(term));
    kinds
}

/// What is left to do for each pair.
#[derive(Default)]
struct Work {
    /// A column's value, or without one a condition.
    steps: Vec<(Option<Column>, Expr)>,
    aggregates: Vec<Aggregate>,
}

impl Sides {
    fn add_up(mut self, pairing: &Pairing, context: &mut Context) -> Result<Added> {
        if self.0.iter().any(|side| side.rows == 0) {
            return Ok(Added::default());
        }
        // An error may be of a row that no filter would have let through.
        let work = self.hoist_all(pairing, &mut context.fresh).ok();
        let Some(work) = work.filter(|_| pairing.keys.iter().all(|key| self.side_of(&(*key).into()).is_some())) else {
            return Ok(Added { others: (0..self.0[0].rows as u32).collect(), ..Added::default() });
        };
        let ([terms, points], keys) = (self.0, Columns::from_iter(pairing.keys.iter().copied()));
        let exprs = work.steps.iter().map(|step| &step.1).chain(work.aggregates.iter().map(|own| &own.argument));
        let read: Columns = exprs.flat_map(Expr::columns).filter(|column| terms.has(*column)).collect();
        let mut added = Added::default();
        for rows in kinds(&terms, &read, &keys, context) {
            let mut own = terms.project(&(&keys - &read)).take(&rows);
            own.merge(Table::flat(rows.len(), read.iter().map(|column| (*column, terms.vector_at(*column, &rows)))));
            let Some((part, pairs)) = Sides([own, points.clone()]).add_kind(pairing, &work, context)? else {
                added.others.extend(rows);
                continue;
            };
            added.doubtful[0].extend(pairs[0].iter().map(|term| rows[*term as usize]));
            added.doubtful[1].extend(&pairs[1]);
            added.parts.push(part);
        }
        Ok(added)
    }

    fn add_kind(&self, pairing: &Pairing, work: &Work, context: &mut Context) -> Result<Option<(Table, Listed)>> {
        let ([terms, points], keys) = (&self.0, Columns::from_iter(pairing.keys.iter().copied()));
        let groups = terms.classes(&keys);
        let (ids, count) = (groups.all_ids(), groups.keys.rows);
        for ties in [Ties::Doubtful, Ties::Settled] {
            let Some((mut totals, doubtful)) = self.run(work, ties, (&ids, count), context) else { continue };
            let used = lanes::set_places(&totals.reached(count * points.rows));
            if used.is_empty() && keys.is_empty() {
                return Ok(None);
            }
            totals.retain(&used);
            let mut part = Table::new(used.len());
            part.attach(used.iter().map(|slot| slot / points.rows as u32).collect(), groups.keys);
            part.attach(used.iter().map(|slot| slot % points.rows as u32).collect(), points.project(&keys));
            for (place, (column, _)) in pairing.aggregates.iter().enumerate() {
                let values =
                    if used.is_empty() { Vector::from_values(&[], column.ty) } else { totals.result(place)? };
                part.columns.push((*column, values));
            }
            context.trace.compiled_aggregates += work.aggregates.len() as u64;
            context.trace.doubtful_terms += doubtful[0].len() as u64;
            return Ok(Some((part, doubtful)));
        }
        Ok(None)
    }

    fn run(&self, work: &Work, ties: Ties, groups: (&[u32], usize), context: &Context) -> Option<(Totals, Listed)> {
        let ([terms, points], mut sources) = (&self.0, Vec::<(Column, usize, Floats)>::new());
        let mut define = |column: Column| {
            let Some(side) = self.side_of(&column.into()) else {
                return work
                    .steps
                    .iter()
                    .find(|step| step.0 == Some(column))
                    .map(|step| Definition::Computed(step.1.clone()));
            };
            sources.push((column, side, self.0[side].floats(column)?));
            Some([Definition::Same, Definition::Read][side](sources.last()?.2.outline))
        };
        let mut kernel = Kernel::new(&mut define, ties);
        for (column, value) in &work.steps {
            match column {
                None => kernel.filter(value)?,
                Some(column) if value.can_fail() => kernel.check(*column)?,
                Some(_) => {}
            }
        }
        let (aggregates, count) = (Vec::from_iter(&work.aggregates), groups.1 * points.rows);
        let engine = Engine::MachineCode { rows: terms.rows * points.rows };
        let mut totals = kernel.into_totals_by_row(&aggregates, terms.rows, engine)?;
        ((0..aggregates.len()).all(|place| totals.has(place)) && context.has_room(count, totals.width()))
            .then_some(())?;
        let most = (terms.rows * points.rows / PAIRS_A_DOUBT)
            .clamp(context.thresholds().shrink(*DOUBTS.start()), *DOUBTS.end());
        let parts = sources.iter().flat_map(|own| [Part::Digits, Part::Places, Part::Low].map(|part| (own, part)));
        let [of_terms, of_points] = [0, 1].map(|side| {
            let own = parts.clone().filter(|(own, part)| own.1 == side && !own.2.part(*part).is_empty());
            Vec::from_iter(own.map(|((column, _, values), part)| ((column.id, part), &values.part(part)[..])))
        });
        let mut doubtful = Listed::default();
        for tile in (0..points.rows).step_by(TILE_ROWS).map(|first| first..points.rows.min(first + TILE_ROWS)) {
            for (term, group) in groups.0.iter().enumerate() {
                let first = *group as usize * points.rows;
                let own = totals.add_each(&[first + tile.start], tile.len(), count, &mut |column, part, out| {
                    let is_wanted = |own: &&(_, &[f64])| own.0 == (column.id, part);
                    if let Some((_, values)) = of_terms.iter().find(is_wanted) {
                        out[0] = values[term];
                    } else if term == 0 {
                        let (_, values) = of_points.iter().find(is_wanted).expect("it was defined");
                        out[..tile.len()].copy_from_slice(&values[tile.clone()]);
                    }
                });
                if exact::is_empty(own) {
                    continue;
                }
                for (mut word, first) in own.iter().copied().zip((tile.start as u32..).step_by(64)) {
                    while word != 0 {
                        doubtful[1].push(first + word.trailing_zeros());
                        word &= word - 1;
                    }
                }
                let so_far = Some(doubtful[1].len()).filter(|so_far| *so_far <= most)?;
                doubtful[0].resize(so_far, term as u32);
            }
        }
        Some((totals, doubtful))
    }

    fn side_of(&self, expr: &Expr) -> Option<usize> {
        let columns = expr.columns();
        self.0.iter().rposition(|side| side.has_all(&columns))
    }

    fn hoist_all(&mut self, pairing: &Pairing, fresh: &mut Fresh) -> Result<Work> {
        let mut work = Work::default();
        for step in &pairing.steps {
            for expr in step.exprs() {
                match (step.defines().pop(), self.hoist(expr, fresh)?) {
                    (Some(alias), Expr::Column(column)) if let Some(side) = self.side_of(&column.into()) => {
                        self.0[side].alias(column, alias);
                    }
                    step => work.steps.push(step),
                }
            }
        }
        for (_, aggregate) in pairing.aggregates {
            let is_literal = aggregate.argument.literal().is_some();
            let argument =
                if is_literal { aggregate.argument.clone() } else { self.hoist(&aggregate.argument, fresh)? };
            work.aggregates.push(Aggregate { argument, ..aggregate.clone() });
        }
        Ok(work)
    }

    /// Gives a column to each largest part that reads only one side.
    fn hoist(&mut self, expr: &Expr, fresh: &mut Fresh) -> Result<Expr> {
        if let Some(side) = self.side_of(expr) {
            return self.0[side].compute(expr.clone(), fresh).map(Expr::Column);
        }
        let Expr::Call { function, args, ty } = expr else { return Ok(expr.clone()) };
        let hoisted = |arg: &Expr| if arg.literal().is_some() { Ok(arg.clone()) } else { self.hoist(arg, fresh) };
        let mut args: Vec<_> = args.iter().map(hoisted).collect::<Result<_>>()?;
        if let (Function::Equal | Function::NotEqual | Function::Same, &[Expr::Column(a), Expr::Column(b)]) =
            (function, &args[..])
            && let (Type::Text, Type::Text, Some(first), Some(second)) =
                (a.ty, b.ty, self.side_of(&args[0]), self.side_of(&args[1]))
        {
            args = self.numbered([(first, a), (second, b)], fresh).into();
        }
        Ok(Expr::Call { function: function.clone(), args, ty: *ty })
    }

    /// For two columns of texts, two of numbers that are equal where those are.
    fn numbered(&mut self, columns: [(usize, Column); 2], fresh: &mut Fresh) -> [Expr; 2] {
        let texts = Vector::concat(&columns.map(|(side, column)| self.0[side].vector(column)), Type::Text);
        let mut keys = Keys::new(texts.len);
        keys.push_vector(&texts);
        let numbers = Vector::narrow(lanes::map(&keys.number().ids, i64::from), Type::Int8, texts.validity());
        let mut start = 0;
        columns.map(|(side, _)| {
            let (table, column) = (&mut self.0[side], fresh.column(Type::Int8));
            table.columns.push((column, numbers.slice(start, table.rows)));
            start += table.rows;
            column.into()
        })
    }
}
