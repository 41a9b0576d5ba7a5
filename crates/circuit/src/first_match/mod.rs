//! A join that gives each left row only the first of its candidates: the first rule that fits, the latest price, the least chute.
//!
//! SQL says it with `row_number() = 1`, `DISTINCT ON`, `LATERAL … LIMIT 1` or a `min` for each row, and a plan then lists all pairs and
//! ranks them. Here it is one step of a pass, whose [link](crate::link) has each row's winner. No candidate is kept. Where winners have to
//! be found again, a few right rows become a *decision list*, which a kernel takes like any expression:
//!
//! ```text
//! CASE WHEN cells > 700 THEN 0 WHEN cells > 250 AND outlet = 'infant' THEN 1 … END
//! ```
//!
//! In a node's plan it is an ordinary join to a node that [says so](Node::first_match), and [`Scene::fill`] writes it out. All this rests
//! on a [`Premise`], which a scenario may break. Those who read the join are then run whole, with the window that it stood for.

mod premise;
mod shape;

use algebra::{JoinKey, JoinKind, Plan, SortKey, Window, join_keys};
use exact::{Column, Columns, Expr, Function, Result, Type, Value, WindowCall, WindowFunction, lanes};
use term_executor::factored::Table;

pub use self::premise::Premise;
pub use self::shape::Shape;
use crate::node::{Kind, Node, NodeId, node_of};
use crate::partners::spelled;
use crate::pass::Step;
use crate::rule::Rule;
use crate::scene::{Scene, View};
use crate::tables::joined;
use crate::wire::{Stream, Wirer};

/// Every row pays for the whole of a decision list.
const LISTED_ROWS_MAX: usize = 48;
/// More right rows are not sorted in order to spare the rows of early winners.
const SORTED_ROWS_MAX: usize = 1 << 12;

/// What a right side knows of the one join that reads it.
pub struct FirstMatch {
    pub premise: NodeId,
    /// Without calls. It leaves no ties.
    window: Window,
    /// Its keys that are of the right side.
    order: Vec<SortKey>,
    /// Those of them that settle all ties at the baseline.
    pub deciding: Columns,
}

impl Wirer<'_> {
    /// Groups find an extreme among many candidates sooner than a window does.
    pub fn suits(&self, plan: &Plan, shape: &Shape) -> bool {
        !matches!(plan, Plan::Aggregate { .. }) || self.largest_table(&shape.right) <= LISTED_ROWS_MAX
    }

    /// None unless each partition is one left row. The left side then [waits](Wirer::waiting) to be used again.
    pub fn first_match(&mut self, shape: Shape, wanted: &Columns) -> Result<Option<Stream>> {
        let Shape { kind, left: plain, before, right, on, mut window, after, read } = shape;
        let (read, then) = (&read | wanted, |stream: Stream, operator| stream.then(Step { operator, probe: None }));
        let stream = self.stream(plain, &read)?;
        let left = before.into_iter().fold(stream.clone(), then);
        let premise = match left.within.is_some() || left.fans_out() {
            true => None,
            false => self.at_baseline(|scene| Premise::new(&left.plan, &left.passes, &window.partition, scene))?,
        };
        let Some(premise) = premise else {
            self.waiting.push((plain.clone(), read, stream));
            return Ok(None);
        };
        let plan = premise.plan()?;
        let none = Table::concat(vec![], &plan.columns().into_iter().collect());
        let premise = self.add_table(plan, none, Kind::Premise(Box::new(premise)))?;

        let id = self.stored(&right, &read)?;
        let own = &self.nodes[id];
        let mut order = Vec::from_iter(window.sort_keys().into_iter().filter(|key| own.columns.contains(&key.column)));
        order.push(SortKey::ascending(own.number));
        window.tie_breakers.push(SortKey::ascending(own.number));
        let deciding = self.deciding(id, join_keys(&on, &left.plan.columns()).0, &order)?;
        self.nodes[id].first_match = Some(FirstMatch { premise, window, order, deciding });
        self.nodes[id].is_referred_to = true;
        Ok(Some(after.into_iter().fold(self.probe(left, kind, id, &on)?, then)))
    }

    /// The first few keys of an order, which tell apart all rows that have the same keys of the join.
    fn deciding(&mut self, id: NodeId, mut keys: Vec<JoinKey>, order: &[SortKey]) -> Result<Columns> {
        let mut deciding = Columns::new();
        for SortKey { column, .. } in order {
            // An index tells 1.0 from 1.00, and an order does not.
            if !deciding.iter().any(|own| own.ty.has_synonyms()) && self.index(id, &keys)?.0.is_unique() {
                break;
            }
            deciding.insert(*column);
            keys.push(JoinKey { left: (*column).into(), right: (*column).into(), nulls_equal: true });
        }
        Ok(deciding)
    }
}

impl FirstMatch {
    /// All rows that the right side has in a view, in order, with these columns and their numbers.
    fn sorted(&self, id: NodeId, view: View, read: &Columns, scene: &Scene) -> Result<Table> {
        let (node, change) = (&scene.nodes[id], scene.change(id).filter(|_| view == View::After));
        let own = node.columns.iter().filter(|column| read.contains(column)).copied();
        let columns: Columns = own.chain(self.order.iter().map(|key| key.column)).collect();
        let stays = |row: &u32| change.is_none_or(|change| change.gone.binary_search(row).is_err());
        let mut parts =
            vec![scene.some_rows(id, view, &Vec::from_iter((0..node.rows() as u32).filter(stays)), &columns)];
        parts.extend(change.filter(|change| change.tail.rows > 0).map(|_| scene.tail(id, &columns)));
        let all = joined(parts, &columns);
        Ok(all.take(&all.order(&self.order)?))
    }

    /// Some of the right side's rows that now come before all of these, and before all new ones.
    pub fn ahead_of(&self, id: NodeId, rows: &[u32], scene: &Scene) -> Result<Vec<u32>> {
        let node = &scene.nodes[id];
        if node.rows() > SORTED_ROWS_MAX {
            return Ok(vec![]);
        }
        let (numbers, among) = (
            self.sorted(id, View::After, &Columns::new(), scene)?.numbers(node.number),
            lanes::set_only(rows, node.rows()),
        );
        Ok(numbers
            .iter()
            .copied()
            .take_while(|row| (*row as usize) < node.rows() && !among.value(*row as usize))
            .collect())
    }
}

impl Scene<'_> {
    /// An open operator as an ordinary one. At the baseline, a column that numbers the `rows` of a pass's source stands for the keys of a
    /// partition. Under a scenario one of those may give several.
    pub fn fill(&mut self, operator: Plan, view: View, rows: Option<Column>) -> Result<Plan> {
        let operator = self.edits(view).fill_operator(operator, &mut self.fresh)?;
        let Plan::Join { kind: JoinKind::Inner | JoinKind::Left, right, on, .. } = &operator else {
            return Ok(operator);
        };
        let Some(id) = (if let Plan::Scan { source, .. } = &**right { node_of(source) } else { None }) else {
            return Ok(operator);
        };
        let node @ Node { first_match: Some(first), .. } = &self.nodes[id] else { return Ok(operator) };
        let count = node.rows() + self.change(id).map_or(0, |change| change.tail.rows);
        let is_broken = view == View::After && self.change(first.premise).is_some();
        // A list would spare the later candidates their errors.
        if !is_broken && count <= self.thresholds().shrink(LISTED_ROWS_MAX) && !on.iter().any(Expr::can_fail) {
            self.note(Rule::DecisionList);
            return self.listed(operator, (id, first), view);
        }
        self.note(if is_broken { Rule::Twins } else { Rule::RankedMatches });
        let mut window = match rows.filter(|_| view == View::Before) {
            Some(rows) => Window { partition: vec![rows], order: first.order.clone(), ..Window::default() },
            None => first.window.clone(),
        };
        let rank = self.fresh.column(Type::Int8);
        window.calls.push((rank, WindowCall::new(WindowFunction::RowNumber, vec![], Type::Int8)));
        Ok(operator.window(window).filter(vec![Expr::call(Function::Equal, vec![rank.into(), number(1)])?]))
    }

    fn listed(&mut self, join: Plan, (id, first): (NodeId, &FirstMatch), view: View) -> Result<Plan> {
        let (read, name) = (join.reads(), self.nodes[id].number);
        let Plan::Join { kind, left, right, on } = join else { unreachable!("it is a join") };
        let (rows, mut args) = (first.sorted(id, view, &read, self)?, vec![]);
        for (row, own) in (0..).zip(&rows.numbers(name)) {
            args.extend([Expr::all(spelled(&on, &rows, row)?), number(i64::from(*own))]);
        }
        args.push(number(-1));
        let list = Expr::Call { function: Function::Case, args, ty: Type::Int8 }.simplify()?;
        let winner = self.fresh.column(Type::Int8);
        Ok(left.extend(winner, list).join(
            kind,
            *right,
            vec![Expr::call(Function::Equal, vec![winner.into(), name.into()])?],
        ))
    }
}

fn number(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::Int8)
}
