//! `GROUP BY` and `DISTINCT`.

use algebra::Plan;
use exact::{Aggregate, Code, Column, Error, Expr, Fold, Result};

use super::scope::Frame;
use super::{Binder, canonical, size};

/// Some value of a group, where it is known that all are equal or that there is at most one.
pub(super) fn any_value(argument: Expr) -> Aggregate {
    Aggregate { fold: Fold::Min, ty: argument.ty(), argument, distinct: false }
}

impl Binder<'_> {
    /// Groups rows whose `keys` are equal as SQL has it. Also gives the column that shows each key afterwards.
    pub(super) fn group_by_value(
        &mut self,
        mut plan: Plan,
        keys: &[Column],
        mut aggregates: Vec<(Column, Aggregate)>,
    ) -> (Plan, Vec<Column>) {
        let (mut identities, mut shown) = (Vec::new(), Vec::new());
        for key in keys {
            if key.ty.has_synonyms() {
                identities.push(self.compute(&mut plan, canonical((*key).into())));
                shown.push(self.fresh.column(key.ty));
                aggregates.push((shown[shown.len() - 1], any_value((*key).into())));
            } else {
                identities.push(*key);
                shown.push(*key);
            }
        }
        (plan.aggregate(identities, aggregates), shown)
    }

    /// Groups `plan`, and rewrites the expressions `above` over the groups. The mentions from `mentioned` on are theirs.
    pub(super) fn group(
        &mut self,
        mut plan: Plan,
        frame: Frame,
        keys: Vec<Expr>,
        mut above: Vec<&mut Expr>,
        mentioned: usize,
    ) -> Result<Plan> {
        let Frame { scope, mut aggregates, .. } = frame;
        let mut written: Vec<Expr> = Vec::new();
        for key in keys {
            if !written.contains(&key) {
                written.push(key);
            }
        }
        let groups_by_subquery = written.iter().any(|key| self.has_subquery(key));
        for key in written.iter().filter(|key| self.has_subquery(key)) {
            above.iter_mut().for_each(|expr| self.recognize(key, expr));
        }
        let mut values = written.clone();
        let below = values.iter_mut().chain(aggregates.iter_mut().map(|(_, aggregate)| &mut aggregate.argument));
        plan = self.attach(plan, below)?;
        let ungrouped = plan.columns();
        let keys = self.materialize(&mut plan, values);
        let (plan, shown) = self.group_by_value(plan, &keys, aggregates);

        let mut stray = None;
        let mut regroup = |expr: &mut Expr| {
            expr.replace(&mut |part| match (written.iter().position(|key| key == part), part) {
                // A constant means the same with or without the group, and may have to stay one.
                (_, Expr::Literal(..)) => None,
                (Some(key), _) => Some(shown[key].into()),
                (None, Expr::Column(column)) if ungrouped.contains(column) => {
                    stray.get_or_insert(*column);
                    None
                }
                _ => None,
            });
        };
        for expr in above {
            regroup(expr);
            self.visit_subqueries(expr, &mut regroup);
        }
        let Some(stray) = stray else { return Ok(plan) };
        let name = scope.name_of(stray).unwrap_or_default();
        if self.relaxing.is_some() {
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
        let position = self.mentions[mentioned..].iter().find(|(column, _)| *column == stray).map(|(_, at)| *at);
        Err(Error { position, ..Error::new(Code::GROUPING, message) })
    }

    /// Puts a key in the place of the parts that are the same but for having bound its subqueries again.
    fn recognize(&self, key: &Expr, expr: &mut Expr) {
        let nodes = size(key);
        expr.replace(&mut |part| {
            (size(part) == nodes && self.with_subqueries_of(key, part.clone()) == *key).then(|| key.clone())
        });
    }

    /// A column of `plan` for each value, all different.
    pub(super) fn materialize(&mut self, plan: &mut Plan, values: Vec<Expr>) -> Vec<Column> {
        let mut unused = plan.columns();
        let columns =
            values.into_iter().map(|value| match unused.iter().position(|column| value == Expr::Column(*column)) {
                Some(at) => unused.swap_remove(at),
                None => self.compute(plan, value),
            });
        columns.collect()
    }
}
