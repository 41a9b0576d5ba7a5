//! `GROUP BY`.

use algebra::Plan;
use exact::{Code, Error, Expr, Result};

use super::Binder;
use super::scope::QueryLevel;

impl Binder<'_> {
    /// Groups `plan`, and rewrites the expressions `above` over the groups. The mentions from `mentioned` on are theirs.
    pub(super) fn group(
        &mut self,
        mut plan: Plan,
        level: QueryLevel,
        keys: Vec<Expr>,
        mut above: Vec<&mut Expr>,
        mentioned: usize,
    ) -> Result<Plan> {
        let QueryLevel { scope, mut aggregates, .. } = level;
        let mut written: Vec<Expr> = Vec::new();
        for key in keys {
            if !written.contains(&key) {
                written.push(key);
            }
        }
        let groups_by_subquery = written.iter().any(|key| self.subqueries.has_subquery(key));
        for key in written.iter().filter(|key| self.subqueries.has_subquery(key)) {
            above.iter_mut().for_each(|expr| self.subqueries.recognize(key, expr));
        }
        let mut values = written.clone();
        let below = values.iter_mut().chain(aggregates.iter_mut().map(|(_, aggregate)| &mut aggregate.argument));
        plan = self.subqueries.attach(&mut self.builder, plan, below)?;
        let ungrouped = plan.columns();
        let keys = self.builder.materialize(&mut plan, values);
        let (plan, representatives) = self.builder.group_by_value(plan, &keys, aggregates);

        let mut stray = None;
        let mut regroup = |expr: &mut Expr| {
            expr.replace(&mut |part| match (written.iter().position(|key| key == part), part) {
                // A constant means the same with or without the group, and may have to stay one.
                (_, Expr::Literal(..)) => None,
                (Some(key), _) => Some(representatives[key].into()),
                (None, Expr::Column(column)) if ungrouped.contains(column) => {
                    stray.get_or_insert(*column);
                    None
                }
                _ => None,
            });
        };
        for expr in above {
            regroup(expr);
            self.subqueries.visit_subqueries(expr, &mut regroup);
        }
        let Some(stray) = stray else { return Ok(plan) };
        let name = scope.name_of(stray).unwrap_or_default();
        if self.switches.is_relaxing() {
            // The query has been bound once already, so only the switches can have set two subqueries apart.
            let hint = "Compute the key in a subquery in FROM, or pin the operators in it with WHY NOT EXCEPT (…).";
            return Err(Error::unsupported("relaxing a group key's subquery that is written twice").with_hint(hint));
        } else if groups_by_subquery {
            // PostgreSQL may recognise the key where we do not, since it compares meanings and not spellings.
            let hint = "Group by the output column's position, or compute the key in a subquery in FROM.";
            return Err(
                Error::unsupported(format_args!("reading \"{name}\" after GROUP BY a subquery")).with_hint(hint)
            );
        }
        let message =
            format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        let position = self.scopes.mentions[mentioned..].iter().find(|(column, _)| *column == stray).map(|(_, at)| *at);
        Err(Error { position, ..Error::new(Code::GROUPING, message) })
    }
}
