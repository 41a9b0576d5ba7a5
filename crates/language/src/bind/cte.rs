//! The queries that `WITH` names. Each is bound once, and every use of it is a copy.

use exact::{Code, Column, Error, Result};
use sqlparser::ast;

use super::Binder;
use super::order::Consumer;
use super::query::{BoundQuery, rename};
use crate::build::PlanBuilder;
use crate::syntax::start;

/// The `WITH` queries in sight, the outermost first.
#[derive(Default)]
pub(super) struct Ctes(Vec<Cte>);

struct Cte {
    name: String,
    rows: BoundQuery,
    /// What it says about `MATERIALIZED`, if anything.
    materialized: Option<bool>,
    /// The columns of each copy so far.
    uses: Vec<Vec<Column>>,
}

impl Ctes {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// A copy of the query of this name, if there is one.
    pub(super) fn copy(&mut self, name: &str, builder: &mut PlanBuilder) -> Result<Option<BoundQuery>> {
        let Some(cte) = self.0.iter_mut().rfind(|known| known.name == name) else { return Ok(None) };
        let copy = builder.copy_plan(&cte.rows.plan)?;
        cte.uses.push(copy.columns());
        Ok(Some(BoundQuery::named(copy, cte.rows.outputs.iter().map(|output| output.name.clone()))))
    }

    /// Puts all but the first `len` out of sight. Only now is it known which of them PostgreSQL would materialise, and
    /// so would not pull up.
    pub(super) fn truncate(&mut self, len: usize, builder: &mut PlanBuilder) {
        for cte in self.0.drain(len..).filter(|cte| cte.materialized.unwrap_or(cte.uses.len() > 1)) {
            for column in cte.uses.iter().flatten() {
                builder.pullable.remove(column);
            }
        }
    }
}

impl Binder<'_> {
    /// Brings the queries of a `WITH` into sight.
    pub(super) fn with(&mut self, with: &ast::With) -> Result<()> {
        if with.recursive {
            return Err(Error::unsupported("WITH RECURSIVE").at(start(with.with_token.0.span)));
        }
        let first = self.ctes.0.len();
        for cte in &with.cte_tables {
            let name = &cte.alias.name;
            if self.ctes.0[first..].iter().any(|known| known.name == name.value) {
                let message = format!("WITH query name \"{}\" specified more than once", name.value);
                return Err(Error::new(Code::new(b"42712"), message).at(start(name.span)));
            }
            self.count_relation()?;
            let mut rows = self.rows(&cte.query, Consumer::Query)?;
            rename(rows.outputs.iter_mut().map(|output| &mut output.name), &cte.alias)?;
            let materialized = cte.materialized.map(|said| said == ast::CteAsMaterialized::Materialized);
            self.ctes.0.push(Cte { name: name.value.clone(), rows, materialized, uses: Vec::new() });
        }
        Ok(())
    }
}
