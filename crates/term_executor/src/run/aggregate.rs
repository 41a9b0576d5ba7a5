//! How the frames below an aggregate reach it: each folded by itself, streamed, or held until all have come.

use std::cell::RefCell;

use algebra::{JoinKind, Plan};
use exact::Result;

use super::{Run, Sink, within};
use crate::aggregate::{Aggregation, Unrolling};
use crate::context::Context;
use crate::separate::{Gathered, Partitioned};
use crate::table::{Columns, Table};

impl Run<'_> {
    pub(super) fn aggregate(
        &mut self,
        input: &Plan,
        aggregation: &Aggregation,
        additive: bool,
        read: &Columns,
        sink: Sink,
    ) -> Result<()> {
        let (shared, mut counted, mut ungrouped) = (RefCell::new((Gathered::default(), sink)), vec![], None);
        let mut take_part = |part: Table, context: &mut Context| {
            let (all, sink) = &mut *shared.borrow_mut();
            if additive { sink(part.into(), context) } else { context.hold(part, &mut all.parts) }
        };
        let unrolling = Unrolling::of(aggregation, (input, read), &mut take_part);
        self.frames_for((aggregation, unrolling.as_ref()), input, read, &mut |mut frame, context| {
            let (all, sink) = &mut *shared.borrow_mut();
            if ungrouped.is_none() && aggregation.parts_are_rows() && aggregation.parts_are_single(&frame) {
                return match additive {
                    true => sink(aggregation.row_by_row(frame, context)?, context),
                    false => context.hold_frame(&frame).map(|()| ungrouped = Some(frame)),
                };
            }
            if let Some(column) = aggregation.counted_in(&mut frame, context) {
                return context.hold_frame(&frame).map(|()| counted.push((frame, column)));
            }
            match aggregation.key_ranges(&mut frame, additive, context) {
                Some(key_ranges) if additive => sink(aggregation.stream_parts(frame, &key_ranges, context)?, context),
                Some(key_ranges) => context.hold_frame(&frame).map(|()| all.frames.push((frame, key_ranges))),
                None if additive && aggregation.parts_are_rows() => {
                    sink(aggregation.part(frame, context)?.into(), context)
                }
                None => aggregation.part(frame, context).and_then(|part| context.hold(part, &mut all.parts)),
            }
        })?;
        let (mut all, sink) = shared.into_inner();
        if let (Some(frame), context) = (ungrouped, &mut self.context) {
            if all.frames.is_empty() && all.parts.is_empty() {
                return sink(aggregation.row_by_row(frame, context)?, context);
            }
            aggregation.part(frame, context).and_then(|part| context.hold(part, &mut all.parts))?;
        }
        if !counted.is_empty() {
            return sink(aggregation.count_apart(counted, all.parts, &mut self.context)?.into(), &mut self.context);
        }
        all.finish(aggregation, &mut self.context, sink)
    }

    /// As [`Run::frames`], or fewer rows that make the same aggregates.
    fn frames_for(
        &mut self,
        (aggregation, unrolling): (&Aggregation, Option<&Unrolling>),
        plan: &Plan,
        needed: &Columns,
        sink: Sink,
    ) -> Result<()> {
        match plan {
            Plan::Keep { input, .. } => self.frames_for((aggregation, unrolling), input, needed, sink),
            Plan::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), left, right, on }
                if let Some(extremes) = aggregation.extremes_of(&within(needed, right)) =>
            {
                self.at_least_one(plan, needed, None, sink, |run, sink| {
                    run.join(*kind, (left, right), on, (needed, &extremes, None), sink)
                })
            }
            _ => self.frames_beside(unrolling, plan, needed, sink),
        }
    }
}
