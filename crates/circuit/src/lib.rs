//! Circuits: find the structure once, and recompute only what differs.
//!
//! A circuit is an [open](algebra::Edits) plan cut into *nodes*, each with its rows at the baseline. Those rows have numbers,
//! which a scenario leaves as they are: a row may get other values or go, and new rows are a *tail*. Between the nodes lie
//! *passes*, which work row by row and store nothing.
//!
//! ```text
//! terms ── Vary, probe(prices), round(…) ──→ groups by customer ── probe(plans), least(…) ──→ groups by region
//!             ↑                                                       ↑
//! prices ── Vary ──→ rows                             plans ── Vary ──→ rows
//! ```
//!
//! A scenario takes the nodes in order. For each pass it finds the columns that it alters (`altered`), marks the rows of the source
//! that may give something else (`marks`), and runs just those. The node is patched, and only rows that really differ count as changed.
//!
//! | Node | Keeps, beside its rows | Module |
//! |---|---|---|
//! | stored terms | nothing: they are copied in the order that suits their pass, or lent for each call | `leaf`, `node` |
//! | a side of a join, a window's input | where each row came from | `rows` |
//! | an aggregate | each source row's group, and counts that let rows be taken out | `groups`, `totals` |
//! | a window | its order and partitions | `window` |
//! | either of those with a row for nearly every term | only what comes of it, by the key of the terms' runs | `units` |
//! | the first rows in an order | the order of all | `first` |
//! | a copy of a part that the plan has twice | nothing: it has that part's rows, under other names | `shared` |
//! | a recursion | a node for each round | `rounds` |
//! | anything else | nothing: it is run whole if an input has changed | `scene` |
//!
//! A pass also keeps each source row's partner in a join (`link`, `joins`), the first of its candidates (`first_match`), or after a series its keys (`by_key`). The term executor does all the computing, so a pass is a small
//! plan over frames, in which kept numbers stand for the keys that a scenario has not altered.
//!
//! When the terms themselves change, a circuit stays as it is and keeps a backlog (`follow`).
//!
//! # Errors
//!
//! A circuit exists only if its baseline raises no error, and every row that may differ is computed anew. So no error of a scenario is
//! missed. One that is raised may be of a row that the plan would have spared, and has to be confirmed by the plan itself.

mod altered;
mod by_key;
mod change;
mod first;
mod first_match;
mod follow;
mod groups;
mod joins;
mod leaf;
mod link;
mod marks;
mod node;
mod partners;
mod pass;
mod ranks;
mod report;
mod rounds;
mod rows;
mod rule;
mod scene;
mod shared;
mod tables;
mod totals;
mod units;
mod values;
mod window;
mod wire;

use algebra::{Edits, Fresh, Plan};
use exact::{Result, Value};
use term_executor::{Batch, Inputs, Limits};

pub use self::follow::{Backlog, Drift, Need};
use self::node::Node;
pub use self::report::{Report, Work};
pub use self::rule::Rule;

/// Immutable, so any number of scenarios may use it at once.
pub struct Circuit {
    /// Each reads only earlier ones.
    nodes: Vec<Node>,
    /// What is left of the plan above them. It picks, sorts and computes the columns of the result.
    result: Plan,
    baseline: Edits,
    /// Beyond all the columns that it uses.
    fresh: Fresh,
}

impl Circuit {
    /// For an open plan whose baseline has these values of the parameters. It fails if the plan does there, or does not fit.
    pub fn build(open: &Plan, parameters: &[Value], leaves: &Inputs, limits: Limits) -> Result<Circuit> {
        Circuit::build_within(open, parameters, leaves, limits, limits.memory_bytes)
    }

    /// The same, but it sorts no terms that would have it keep more than so much.
    pub fn build_within(
        open: &Plan,
        parameters: &[Value],
        leaves: &Inputs,
        limits: Limits,
        kept_bytes: usize,
    ) -> Result<Circuit> {
        wire::build(open, Edits { parameters: parameters.to_vec(), ..Edits::default() }, leaves, limits, kept_bytes)
    }

    /// The rows of [`Edits::fill`]. The stored terms among the `leaves` must be those that it was built from, in the same order.
    /// Rows in memory may be any.
    pub fn answer(&self, edits: &Edits, leaves: &Inputs, limits: Limits) -> Result<(Batch, Report)> {
        self.answer_with(&Backlog::default(), edits, leaves, limits)
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        self.nodes.iter().map(Node::size_bytes).sum()
    }
}
