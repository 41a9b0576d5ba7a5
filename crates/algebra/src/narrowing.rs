//! Filters that only save work: no row that they drop would have changed the answer.

use exact::{Columns, Expr, Type, Value};

use crate::{Fresh, Plan, prune};

/// The value of the idle column below such a filter. No text of a user's has a NUL.
const MARK: &str = "\0narrowing";

pub(crate) fn is_below_a_narrowing(node: &Plan) -> bool {
    matches!(node, Plan::Extend { value: Expr::Literal(Value::Text(text), _), .. } if &**text == MARK)
}

impl Plan {
    /// The rows that meet these conditions, where the others could as well stay.
    pub fn narrowed(self, conditions: Vec<Expr>, fresh: &mut Fresh) -> Plan {
        if conditions.is_empty() {
            return self;
        }
        self.extend(fresh.column(Type::Text), Expr::Literal(Value::Text(MARK.into()), Type::Text)).filter(conditions)
    }

    /// The plan without those narrowings that `go`. It is shown the rows below each, with the columns that it reads.
    pub fn without_narrowings(mut self, go: impl Fn(&Plan) -> bool) -> Plan {
        self.walk_mut(&mut |node| {
            if let Plan::Filter { input, conditions } = node
                && is_below_a_narrowing(input)
            {
                let read: Columns = conditions.iter().flat_map(Expr::columns).collect();
                if go(&prune(input.clone().keep(read.into_iter().collect()))) {
                    *node = input.inputs_mut().remove(0).take();
                }
            }
        });
        self
    }
}
