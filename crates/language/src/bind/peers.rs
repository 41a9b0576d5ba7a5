//! The order in which we take peers, in the query's own words.
//!
//! A window's ties are broken by columns of the plan (see [`crate::build::window`]). Relaxed SQL has to name those, or
//! PostgreSQL may number the rows otherwise and lack the one that was explained. So while a relaxable `SELECT` is bound,
//! it is noted how its values are written, and its windows' tie breakers are then looked up among them.
//!
//! Two kinds of key have no name in the `SELECT`: those of a sorted subquery that it does not give, and a row's place in
//! another window. For those, relaxed SQL numbers the rows of the items of `FROM` (see `relaxable/numbering.rs`).

use algebra::{Plan, SortKey, Window};
use exact::{Column, Columns, Exclusion, Expr, Fold, FrameBound, FrameUnit, WindowCall, WindowFunction};
use itertools::Itertools;
use sqlparser::ast::{self, helpers::attached_token::AttachedToken};

use super::items::Items;
use super::scope::Scope;
use crate::build::inherit::IdentityKey;
use crate::relaxable::{Notes, TieBreakers, digest_of};
use crate::syntax::start;
use crate::{Name, parse};

/// What has been noted of one `SELECT`.
#[derive(Default)]
pub(super) struct Peers {
    written: Vec<(Expr, ast::Expr)>,
    /// The column that each group key has above the groups.
    keys: Vec<(Column, Expr)>,
    is_grouped: bool,
    calls: Vec<SortedCall>,
}

/// A `SELECT` whose windows have been bound.
pub(super) struct BoundSelect<'a> {
    pub select: &'a ast::Select,
    pub plan: &'a Plan,
    /// That of its `FROM`.
    pub scope: &'a Scope,
    /// The keys by which windows take rows in the order that those inherit.
    pub inherited: &'a Columns,
    /// Those that tell apart the rows which runs are made from.
    pub identities: &'a [IdentityKey],
    /// The output columns of the subqueries that PostgreSQL pulls up.
    pub pullable: &'a Columns,
    /// Whether it has to be sorted in that order: for a `DISTINCT ON`, or since a join may lose it.
    pub picks_inherited: bool,
    /// Whether it has to be if a query further out turns out to inherit an order.
    pub may_pick_inherited: bool,
    /// If its `ORDER BY` leaves the members of runs in their order: the places of its other columns, which break ties first.
    pub before_runs: Option<Vec<usize>>,
    /// Whether its select list has one.
    pub has_series: bool,
    /// Its number of columns.
    pub width: usize,
}

/// A call that is computed over sorted rows: one with `OVER`, or an aggregate of ordered values.
struct SortedCall {
    position: u32,
    stand_in: Column,
    /// Its window in full, if it has `OVER`.
    over: Option<ast::WindowSpec>,
    order: Vec<ast::Expr>,
    arguments: Vec<ast::Expr>,
    depends_on_peers: bool,
    needs_peers: bool,
}

impl Peers {
    /// Notes how a value is written.
    pub fn note(&mut self, value: &Expr, written: &ast::Expr) {
        self.written.push((value.clone(), written.clone()));
    }

    /// Notes the sum or the count of its argument that an aggregate such as `avg` is computed from.
    pub fn note_fold(&mut self, column: Column, fold: Fold, call: &ast::Function) {
        let name = match fold {
            Fold::Sum => "sum",
            Fold::Count => "count",
            _ => return,
        };
        let call = ast::Function { name: vec![ast::Ident::new(name)].into(), ..call.clone() };
        self.written.push((column.into(), ast::Expr::Function(call)));
    }

    pub fn note_keys(&mut self, representatives: &[Column], keys: &[Expr]) {
        self.is_grouped = true;
        self.keys.extend(representatives.iter().copied().zip(keys.iter().cloned()));
    }

    pub fn note_window(
        &mut self,
        written: &ast::Function,
        over: &ast::WindowSpec,
        call: &WindowCall,
        stand_in: Column,
    ) {
        // Without `ORDER BY` all rows are peers, and their frame can be written so that it stays the same under one.
        let is_whole = over.order_by.is_empty()
            && needs_peers(call)
            && !matches!(call.frame.exclusion, Exclusion::Group | Exclusion::Ties);
        let window_frame = if is_whole { Some(whole_partition()) } else { over.window_frame.clone() };
        self.calls.push(SortedCall {
            position: Name::of_relation(&written.name).position,
            stand_in,
            over: Some(ast::WindowSpec { window_frame, ..over.clone() }),
            order: over.order_by.iter().map(|item| item.expr.clone()).collect(),
            arguments: Vec::new(),
            depends_on_peers: call.depends_on_order_of_peers(),
            needs_peers: !is_whole && needs_peers(call),
        });
    }

    /// `is_open` tells whether its result can depend on the order of ties.
    pub fn note_ordered_set(&mut self, written: &ast::Function, is_open: bool, stand_in: Column) {
        let ast::FunctionArguments::List(list) = &written.args else { return };
        let own = list.clauses.iter().flat_map(|clause| match clause {
            ast::FunctionArgumentClause::OrderBy(items) => &items[..],
            _ => &[],
        });
        let arguments =
            list.args.iter().filter(|_| written.within_group.is_empty()).filter_map(|argument| match argument {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Some(argument),
                _ => None,
            });
        let filtered = |value: &ast::Expr| match &written.filter {
            Some(filter) => case_when((**filter).clone(), value.clone()),
            None => value.clone(),
        };
        self.calls.push(SortedCall {
            position: Name::of_relation(&written.name).position,
            stand_in,
            over: None,
            order: own.chain(&written.within_group).map(|item| filtered(&item.expr)).collect(),
            arguments: arguments.map(filtered).collect(),
            depends_on_peers: is_open,
            needs_peers: false,
        });
    }

    /// Notes, for each call whose result depends on the order of peers, as much of that order as can be written. Tells
    /// whether that relies on the order in which the rows of `FROM` come. What only an outer query may need goes to `spare`.
    pub fn spell_out(mut self, bound: BoundSelect, notes: &mut Notes, spare: &mut Notes) -> bool {
        let BoundSelect { select, plan, scope, inherited, identities, .. } = bound;
        let mut items = Items::of(select, scope, notes);
        let calls = std::mem::take(&mut self.calls);
        let windows: Vec<_> = calls.iter().filter_map(|call| Some((call, window_of(call.stand_in, plan)?))).collect();
        for (call, (window, result)) in &windows {
            let order = window.order.iter().map(|key| key.column.into()).zip(call.order.iter().cloned());
            let own = window.calls.iter().filter(|(column, _)| Expr::from(*column) == **result);
            let arguments = own.flat_map(|(_, own)| own.arguments.iter().cloned()).zip(call.arguments.iter().cloned());
            self.written.extend(order.chain(arguments));
        }
        let results: Vec<_> = windows.iter().flat_map(|(_, (window, _))| &window.calls).map(|(it, _)| *it).collect();
        let mut relies_on_order = false;
        for (call, (window, _)) in windows.iter().filter(|(call, _)| call.depends_on_peers) {
            let is_argument =
                |key: Column| window.calls.iter().any(|(_, call)| call.arguments.contains(&Expr::from(key)));
            let mut keys = Vec::new();
            let identity_of = |key: &SortKey| identities.iter().find(|own| own.key == key.column);
            for (place, key) in window.tie_breakers.iter().enumerate() {
                let spelled = match identity_of(key) {
                    Some(identity) => self.spelled_identity(*identity, scope, &mut items),
                    None => self.spelled(&key.column.into(), scope, &mut items),
                };
                let is_in_run = || window.tie_breakers[place..].iter().all(|key| identity_of(key).is_none());
                if let Some(expr) = spelled {
                    keys.push(directed(expr, key));
                } else if inherited.contains(&key.column)
                    && let numbers = items.number_ordered(is_in_run())
                    && !numbers.is_empty()
                {
                    relies_on_order = true;
                    keys.extend(numbers.into_iter().map(identifier).map(ascending));
                } else if !is_argument(key.column) {
                    // An argument is computed from earlier keys, and breaks no tie that they leave.
                    break;
                }
            }
            let SortedCall { position, needs_peers, .. } = **call;
            notes.tie_breakers.push(TieBreakers { position, keys, over: call.over.clone(), needs_peers });
        }
        // One window's keys end with a row's place in another. It is the same to have them all end with its identity.
        let own = notes.tie_breakers.len() - windows.iter().filter(|(call, _)| call.depends_on_peers).count();
        let has_several = windows.iter().any(|(call, (window, _))| {
            call.over.is_some() && window.tie_breakers.iter().any(|key| results.contains(&key.column))
        });
        for call in &mut notes.tie_breakers[own..] {
            if has_several && call.over.is_some() && (self.is_grouped || !may_rely_on_a_guard(&bound)) {
                call.keys.extend(self.identity(scope, &mut items).into_iter().map(ascending));
            }
            call.keys = std::mem::take(&mut call.keys).into_iter().unique().collect();
        }
        notes.tie_breakers.retain(|call| !call.keys.is_empty());
        let at = start(select.select_token.0.span);
        if let Some(places) = bound.before_runs.clone() {
            let numbers = if self.is_grouped { vec![] } else { items.number_ordered(true) };
            relies_on_order = true;
            notes.sorted_runs.push((at, (places, numbers)));
        }
        let notes = if bound.may_pick_inherited { spare } else { notes };
        if (bound.picks_inherited || bound.may_pick_inherited)
            && let numbers = items.number_ordered(true)
            && !numbers.is_empty()
        {
            relies_on_order |= bound.picks_inherited;
            // A sort would leave a series' rows tied. Without one, they come in the order in which the items are numbered.
            if !bound.has_series {
                notes.numbered_picks.push((at, numbers));
                notes.unordered_picks.push((at, bound.width));
            }
        }
        items.note(at, notes);
        relies_on_order
    }

    /// Values that no two of the rows which the `SELECT`'s windows see have in common.
    fn identity(&self, scope: &Scope, items: &mut Items) -> Vec<ast::Expr> {
        match self.is_grouped {
            true => self.keys.iter().filter_map(|(key, _)| self.spelled(&(*key).into(), scope, items)).collect(),
            false => items.number_all().into_iter().map(identifier).collect(),
        }
    }

    fn spelled_identity(&self, key: IdentityKey, scope: &Scope, items: &mut Items) -> Option<ast::Expr> {
        match key.is_digest {
            false => self.spelled(&key.column.into(), scope, items),
            true => Some(identifier(digest_of(&scope.spelled(&key.column.into(), &mut |_| true)?))),
        }
    }

    fn spelled(&self, value: &Expr, scope: &Scope, items: &mut Items) -> Option<ast::Expr> {
        let mut written = |value: &Expr| {
            let noted = self.written.iter().find(|(known, _)| known == value).map(|(_, written)| written.clone());
            noted.or_else(|| scope.spelled(value, &mut |_| true).or_else(|| items.renamed(value)).map(identifier))
        };
        let key = || self.keys.iter().find(|(column, _)| Expr::from(*column) == *value).map(|(_, key)| key);
        written(value).or_else(|| written(key()?))
    }
}

/// Whether a subquery in `FROM` computes a quotient or the like, which PostgreSQL does only for the rows that get past the
/// `SELECT`'s own conditions. Numbering its rows would make that fail on the others.
fn may_rely_on_a_guard(bound: &BoundSelect) -> bool {
    use exact::Function::{Add, Multiply, Negate, Subtract};
    let fails_on_small_values = |part: &Expr| {
        part.call_can_fail() && !matches!(part, Expr::Call { function: Add | Subtract | Multiply | Negate, .. })
    };
    bound.plan.contains(&|node| {
        matches!(node, Plan::Extend { column, value, .. }
            if bound.pullable.contains(column) && value.contains(&fails_on_small_values))
    })
}

fn whole_partition() -> ast::WindowFrame {
    use ast::WindowFrameBound::{Following, Preceding};
    ast::WindowFrame {
        units: ast::WindowFrameUnits::Rows,
        start_bound: Preceding(None),
        end_bound: Some(Following(None)),
    }
}

/// SQL that is printed as it is.
fn identifier(sql: String) -> ast::Expr {
    ast::Expr::Identifier(ast::Ident::new(sql))
}

fn ascending(expr: ast::Expr) -> ast::OrderByExpr {
    ast::OrderByExpr { expr, options: ast::OrderByOptions::default(), with_fill: None }
}

pub(crate) fn directed(expr: ast::Expr, key: &SortKey) -> ast::OrderByExpr {
    let nulls_first = (key.nulls_first != key.descending).then_some(key.nulls_first);
    let options = ast::OrderByOptions { asc: key.descending.then_some(false), nulls_first };
    ast::OrderByExpr { expr, options, with_fill: None }
}

/// A window's definition with that of the one which it builds on written into it.
pub(super) fn in_full(spec: &ast::WindowSpec, base: Option<&ast::WindowSpec>) -> ast::WindowSpec {
    let mut full = parse::without_base(spec);
    if let Some(base) = base {
        full.partition_by.clone_from(&base.partition_by);
        full.order_by.splice(..0, base.order_by.iter().cloned());
    }
    full
}

/// `CASE WHEN condition THEN result END`
pub(crate) fn case_when(condition: ast::Expr, result: ast::Expr) -> ast::Expr {
    let (case_token, end_token) = (AttachedToken::empty(), AttachedToken::empty());
    let conditions = vec![ast::CaseWhen { condition, result }];
    ast::Expr::Case { case_token, end_token, operand: None, conditions, else_result: None }
}

/// Whether a longer `ORDER BY` would change the call's result, since its frame goes by which rows are peers.
fn needs_peers(call: &WindowCall) -> bool {
    let frame = &call.frame;
    let is_first_value = call.function == WindowFunction::NthValue && call.arguments[1] == Expr::integer(1);
    match (frame.unit, &frame.start, &frame.end) {
        _ if !call.function.reads_frame() => false,
        _ if matches!(frame.exclusion, Exclusion::Group | Exclusion::Ties) => true,
        (FrameUnit::Rows, ..) | (_, FrameBound::Unbounded, FrameBound::Unbounded) => false,
        (_, FrameBound::Unbounded, FrameBound::CurrentRow) => !is_first_value || frame.exclusion != Exclusion::NoOthers,
        _ => true,
    }
}

/// The window that computes a call, and the call's value over that window's columns.
fn window_of(stand_in: Column, plan: &Plan) -> Option<(&Window, &Expr)> {
    match plan {
        Plan::Extend { input, column, value } if *column == stand_in => {
            let mut below = std::iter::successors(Some(&**input), |plan| plan.inputs().first().copied());
            below.find_map(|plan| if let Plan::Window { window, .. } = plan { Some((window, value)) } else { None })
        }
        _ => window_of(stand_in, plan.inputs().first()?),
    }
}
