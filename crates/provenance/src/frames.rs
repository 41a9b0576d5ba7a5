//! The rows whose values a window brings to some of its rows.
//!
//! Each row has a *place* in its partition, and what a call reads for a row is a *span* of places, or two around an exclusion.
//! To pair each row with its frame would take the square of a partition. So the spans' starts are sorted in among the places, and a
//! place is covered if the greatest end so far has reached it.
//!
//! ```text
//! place            1  2  3  4  5        two rows' frames: 1 to 2, and 4 to 4
//! greatest end     2  2  2  4  4        so 1, 2 and 4 are covered
//! ```

use algebra::{Fresh, JoinKind, Plan, SortKey, Window};
use exact::{
    Column, Columns, Exclusion, Expr, Fold, FrameBound, Function, Result, Type, WindowCall, WindowFrame, WindowFunction,
};
use itertools::Itertools;

use crate::build::{name, same};

/// Calls of one window that read the same rows.
pub struct Frame<'a> {
    pub input: &'a Plan,
    pub window: &'a Window,
    extent: Extent,
    /// What the calls take from those rows, and the keys that they find them by.
    pub read: Columns,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Extent {
    Whole(WindowFrame),
    /// The row that this call fetches. It lacks its first argument, the value.
    Fetched(WindowCall),
}

impl Extent {
    /// A rank takes no value from another row, and an ordered set's rows are those of the group above it.
    fn of(call: &WindowCall) -> Option<Extent> {
        use WindowFunction::*;
        match call.function {
            RowNumber | Rank | DenseRank | PercentRank | CumeDist | Ntile | OrderedSet(_) => None,
            Fold(_) | StringAgg => Some(Extent::Whole(call.frame.clone())),
            Lag | Lead | LastValue | NthValue => Some(Extent::Fetched(WindowCall {
                arguments: call.arguments[1..].to_vec(),
                ty: Type::Int8,
                ..call.clone()
            })),
        }
    }
}

impl<'a> Frame<'a> {
    /// Those of an operator, for the calls whose results are `used`.
    pub fn all_of(operator: &'a Plan, used: &Columns) -> Vec<Frame<'a>> {
        let Plan::Window { input, window } = operator else { return vec![] };
        let calls = window.calls.iter().filter(|(result, _)| used.contains(result)).map(|(_, call)| call);
        let frame = |extent: Extent| {
            let alike = calls.clone().filter(|call| Extent::of(call).as_ref() == Some(&extent));
            let keys = window.partition.iter().copied().chain(window.order.iter().map(|key| key.column));
            let read = alike.flat_map(|call| &call.arguments).flat_map(Expr::columns).chain(keys).collect();
            Frame { input, window, extent, read }
        };
        calls.clone().filter_map(Extent::of).unique().map(frame).collect()
    }

    /// The rows, each with its place. Peers share one, unless the window has put them in order.
    fn placed(&self, rows: Plan, fresh: &mut Fresh) -> (Plan, Column) {
        let parts_peers = self.window.calls.iter().any(|(_, call)| call.depends_on_order_of_peers());
        let function = if parts_peers { WindowFunction::RowNumber } else { WindowFunction::Rank };
        let place = fresh.column(Type::Int8);
        let calls = vec![(place, WindowCall::new(function, vec![], Type::Int8))];
        (rows.window(Window { calls, ..self.window.clone() }), place)
    }

    /// The window's rows, and the further columns that have the first and the last place of each span.
    pub fn with_spans(&self, fresh: &mut Fresh) -> Result<(Plan, Vec<[Column; 2]>)> {
        let ((rows, place), mut window) = (self.placed(self.input.clone(), fresh), self.window.clone());
        let mut computed = |call: WindowCall| {
            let result = fresh.column(Type::Int8);
            window.calls.push((result, call));
            Expr::from(result)
        };
        let mut ends = |frame: &WindowFrame| {
            [Fold::Min, Fold::Max].map(|fold| {
                let frame = WindowFrame { exclusion: Exclusion::NoOthers, ..frame.clone() };
                computed(WindowCall {
                    frame,
                    ..WindowCall::new(WindowFunction::Fold(fold), vec![place.into()], Type::Int8)
                })
            })
        };
        let spans = match &self.extent {
            Extent::Whole(frame) if matches!(frame.exclusion, Exclusion::Group | Exclusion::Ties) => {
                let [first, last] = ends(frame);
                let [first_peer, last_peer] =
                    ends(&WindowFrame { start: FrameBound::CurrentRow, ..WindowFrame::default() });
                let before = Expr::call(Function::Subtract, vec![first_peer, Expr::integer(1)])?;
                let after = Expr::call(Function::Add, vec![last_peer, Expr::integer(1)])?;
                vec![
                    [first.clone(), Expr::call(Function::Least, vec![last.clone(), before])?],
                    [Expr::call(Function::Greatest, vec![first, after])?, last],
                ]
            }
            // A row feeds itself, also if its frame excludes it.
            Extent::Whole(frame) => vec![ends(frame)],
            Extent::Fetched(call) => {
                let arguments = [&[place.into()], &call.arguments[..]].concat();
                let fetched = computed(WindowCall { arguments, ..call.clone() });
                vec![[fetched.clone(), fetched]]
            }
        };
        let mut rows = rows.window(window);
        let spans = spans.into_iter().map(|span| span.map(|end| name(&mut rows, end, fresh))).collect();
        Ok((rows, spans))
    }

    /// The input's rows that lie in some spans, each of which is a partition's keys and two places. All are in `partitions`.
    pub fn rows_in(&self, mut spans: Vec<Plan>, partitions: Expr, fresh: &mut Fresh) -> Result<Plan> {
        let (rows, place) = self.placed(self.input.clone().filter(vec![partitions]), fresh);
        let [no_end, start, end, reached] = [(); 4].map(|()| fresh.column(Type::Int8));
        let own = [&self.window.partition[..], &[place]].concat();
        let places = rows.clone().extend(no_end, Expr::null(Type::Int8)).keep([&own[..], &[no_end]].concat());
        spans.push(places.renumbered(fresh));

        let partition = Vec::from_iter(self.window.partition.iter().map(|key| fresh.column(key.ty)));
        let columns = [&partition[..], &[start, end]].concat();
        let on = own.iter().zip(&columns).map(|(a, b)| same((*a).into(), (*b).into())).collect();
        let calls = vec![(reached, WindowCall::new(WindowFunction::Fold(Fold::Max), vec![end.into()], Type::Int8))];
        let window = Window { partition, order: vec![SortKey::ascending(start)], tie_breakers: vec![], calls };
        let is_covered = Expr::call(Function::LessOrEqual, vec![start.into(), reached.into()])?;
        let covered = Plan::Union { inputs: spans, columns }.window(window).filter(vec![is_covered]);
        Ok(rows.join(JoinKind::Semi, language::feeding_nothing(covered), on))
    }
}
