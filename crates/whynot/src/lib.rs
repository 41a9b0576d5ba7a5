//! Relaxations of a query, and the search for those that explain a missing row.
//!
//! To relax an operator is to set a parameter. The binder gives the query a second time with a boolean *switch* on each
//! conjunct, inner join and limit:
//!
//! ```text
//! calls c JOIN plans p USING (plan_id) WHERE c.billable
//! calls c LEFT JOIN plans p USING (plan_id) WHERE ($1 OR p.plan_id IS NOT NULL) AND ($2 OR c.billable)
//! ```
//!
//! That is a query with parameters like any other, and is captured like one. The parts of its conditions that no
//! switch touches become keys of its terms, which makes them the failure bits of Bidoit, Herschel and Tzompanaki's
//! why-not polynomial. A set of operators is then a scenario, and its answer is the relaxed query's, exactly. So nothing
//! here has to know what relaxing does to a `HAVING`, a `NOT IN` or a ranking.
//!
//! | Module | Job |
//! |---|---|
//! | `switches` | the plan for a set, and which switches cannot matter |
//! | `search` | which sets to try |
//! | `envelope` | a bound on many relaxed queries at once, which shows the operators of which every explanation has one |
//! | `evidence` | further columns that tell what each operator held back |
//! | `outline` | whether relaxed SQL binds to the plan that was searched |
//! | `safety` | whether the rows that are not in question can be left unread |
//! | `trace` | how many rows each filter and join drops or adds, counted on the tables |
//! | `report` | the answer's rows, for a person |

mod envelope;
mod evidence;
mod outline;
mod report;
mod safety;
mod search;
mod switches;
pub mod trace;

use algebra::{Plan, Sources};
use exact::{Column, Expr, Type, Value};
use language::{Declaration, Domain, Operator, Parameter, Relaxable, Wording};
use serde::{Deserialize, Serialize};

pub use evidence::Findings;
use evidence::{Clue, Gathering};
pub use outline::Outline;
pub use report::{FurtherClues, Report, fields, jsonb_list};
pub use safety::Difference;
pub use search::{Branch, Search, Set};

/// Which questions a plan is to serve.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    /// Those without a scenario. It has every clue, and the declared parameters at their defaults.
    Baseline,
    /// Any. It has only the clues that make no term larger.
    Scenarios,
}

/// What a capture keeps in order to be asked why not, besides the polynomials of the plan that comes with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relaxations {
    operators: Vec<Operator>,
    wording: Wording,
    /// The number of the first operator's parameter.
    first_switch: usize,
    /// The number of the query's own columns. The plan has one for each clue after them.
    width: usize,
    clues: Vec<Clue>,
}

impl Relaxations {
    /// Also gives the plan to capture.
    pub fn new(
        relaxable: Relaxable,
        declaration: &Declaration,
        tables: &Sources,
        purpose: Purpose,
    ) -> (Relaxations, Plan) {
        let Relaxable { mut plan, operators, source: wording } = relaxable;
        let (first_switch, width) = (declaration.parameters.len(), plan.columns().len());
        if purpose == Purpose::Baseline {
            let mut default = |part: &Expr| match part {
                Expr::Parameter(index, ty) => {
                    Some(Expr::Literal(declaration.parameters.get(*index)?.default.clone(), *ty))
                }
                _ => None,
            };
            plan.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut default)));
        }
        let (plan, clues) = Gathering::new(&plan, &operators, declaration, tables, purpose).finish(plan);
        (Relaxations { operators, wording, first_switch, width, clues }, plan)
    }

    /// The places of the switches among the parameters.
    pub fn switches(&self) -> std::ops::Range<usize> {
        self.first_switch..self.first_switch + self.operators.len()
    }

    pub fn operators(&self) -> &[Operator] {
        &self.operators
    }

    /// The capture's declaration, with the switches as further parameters.
    pub fn declare(&self, declaration: &Declaration) -> Declaration {
        let switch = |operator: &Operator| Parameter {
            name: operator.name.clone(),
            ty: Type::Bool,
            max_chars: None,
            default: Value::Bool(false),
            domain: Domain::Any,
        };
        let mut declaration = declaration.clone();
        declaration.parameters.extend(self.operators.iter().map(switch));
        declaration
    }

    /// One row if any row of the captured plan meets a question, and otherwise none. Being an aggregate, it lets like
    /// terms fold even in a query that has none. `filter` gives the rows of a plan that meet a condition.
    pub fn matching(&self, plan: Plan, question: &Expr, filter: fn(Plan, Expr) -> Plan) -> Plan {
        let (question, found) = (over(question, &plan.columns()), algebra::Fresh::after([&plan]).column(Type::Bool));
        filter(unsorted(plan), question).extend(found, true.into()).aggregate(vec![found], Vec::new())
    }

    /// The rows of a plan that meet a question, by the same kind of `filter`.
    pub fn asked_for(plan: Plan, question: &Expr, filter: fn(Plan, Expr) -> Plan) -> Plan {
        let question = over(question, &plan.columns());
        filter(plan, question)
    }

    /// All rows of the captured plan, each with a further column for each of these questions.
    pub fn judged(&self, plan: Plan, questions: &[Expr]) -> Plan {
        let (columns, mut fresh) = (plan.columns(), algebra::Fresh::after([&plan]));
        questions.iter().fold(plan, |plan, question| plan.extend(fresh.column(Type::Bool), over(question, &columns)))
    }
}

/// A question, which numbers columns by their position, as an expression over these.
fn over(question: &Expr, columns: &[Column]) -> Expr {
    let mut question = question.clone();
    question.replace(&mut |part| if let Expr::Column(at) = part { Some(columns[at.id as usize].into()) } else { None });
    question
}

fn unsorted(plan: Plan) -> Plan {
    match plan {
        Plan::Sort { input, .. } => *input,
        Plan::Keep { input, columns } => unsorted(*input).keep(columns),
        Plan::Extend { input, column, value } => unsorted(*input).extend(column, value),
        other => other,
    }
}
