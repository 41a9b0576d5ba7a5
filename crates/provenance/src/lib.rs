//! Variables, terms and levels: the rewrite of a query into polynomials.
//!
//! Take `sum(c.seconds * p.rate)` by month, where rates may change. The query is first given a [`algebra::Vary`]
//! over `plans`, which stands for all that a scenario could do there (`vary`). It is then cut in two (`split`):
//!
//! ```text
//! terms      SELECT month, p.rate, sum(c.seconds) AS k FROM calls c JOIN plans p … GROUP BY 1, 2
//! residual   SELECT month, sum(k * new_rate) FROM Vary(terms) GROUP BY 1
//! ```
//!
//! The first half runs once, at capture. Each of its rows is a **term**: `k` is the coefficient, and the **variable**
//! is named by its captured values, here the old rate. The second half is the polynomial's shape. A scenario is
//! admitted (`admit`) and becomes a [`Valuation`], which turns the residual into an ordinary plan over the terms.
//!
//! A residual is a query like any other, so it can be cut again with fewer classes left live. That gives the coarser
//! **levels** (`levels`), each computed from a finer one's terms. A scenario reads one level (`evaluate`).
//!
//! | When | Modules |
//! |---|---|
//! | Capturing | `vary` and `lift` mark where scenarios act; `split` cuts; `levels` chooses; `variables` keeps what statements read |
//! | Storing | `registry` lists the tables of terms, `estimate` and `clustering` describe them, and a [`TermSink`] runs their queries |
//! | Asking | `admit` and `implied` check a scenario; `footprint` finds its level; `evaluate` and `gates` make its plan |
//! | Refreshing | `refresh` takes a real change up through the definitions of the terms, and knows what their plans presume |
//! | Asking many at once | `axis` makes one plan for a family of scenarios |
//! | Tracing | `lineage` finds the rows that fed an answer, `frames` those that a window has read, and `twins` tells identical ones apart |

mod admit;
mod axis;
mod bracket;
mod classes;
mod clustering;
mod estimate;
mod evaluate;
mod footprint;
mod frames;
mod gates;
mod implied;
mod levels;
mod lift;
mod lineage;
mod memo;
mod passing;
mod refresh;
mod registry;
mod repeatable;
mod resolution;
mod rounds;
mod rows;
mod show;
mod sink;
mod specialise;
mod split;
mod twins;
mod unique;
mod valuation;
mod variables;
mod vary;

pub use admit::{Admission, missing_line};
use algebra::build;
pub use axis::{Joint, Keeper, Points};
pub use classes::{Classes, Line};
pub use clustering::Clustering;
pub use evaluate::{Evaluation, Form};
pub use footprint::Footprint;
pub use gates::gated;
pub use levels::{Draft, Polynomials, Size, Subject, Want};
pub use lineage::{lineage, test_for_twins};
pub use passing::across;
pub use refresh::{Changed, Coefficients, Editor, Premise, Refresh, folded, with_few_groups, with_totals};
pub use registry::Registry;
pub use rows::Rows;
pub use sink::{CostContext, TermQuery, TermSink};
pub use specialise::Specialised;
pub use valuation::Valuation;
pub use variables::{Variables, VariablesDraft};
