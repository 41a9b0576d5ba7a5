//! A `SELECT`, checked.

use algebra::Plan;
use exact::Type;
use serde::{Deserialize, Serialize};

use crate::{Declared, TableColumn};

/// A column of a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    /// What its values are computed as. The digits of a `Decimal` may follow from a literal's, and are no client's business.
    pub ty: Type,
    /// With the next, what clients are told beyond that. Neither is stored or compared.
    #[serde(skip)]
    pub declared: Option<Declared>,
    #[serde(skip)]
    pub is_varchar: Option<bool>,
}

impl Field {
    /// One that is declared with no limit.
    pub fn new(name: impl Into<String>, ty: Type) -> Field {
        Field { name: name.into(), ty, declared: None, is_varchar: None }
    }

    /// Its type as PostgreSQL would have it. Clients read values by a scale that they are told, so it must be theirs too.
    pub fn declared_type(&self) -> Type {
        match (self.ty, self.declared.map(|it| it.ty)) {
            (Type::Decimal { scale, .. }, Some(ty @ Type::Decimal { scale: same, .. })) if scale == same => ty,
            (Type::Decimal { .. }, _) => Type::Numeric,
            (ty @ Type::Character(_), declared) if declared != Some(ty) => Type::BPCHAR,
            (ty, _) => ty,
        }
    }

    /// As a view lists it.
    pub fn as_declared(&self) -> TableColumn {
        let is_text = self.ty == Type::Text;
        TableColumn {
            max_chars: self.declared.and_then(|it| it.max_chars).filter(|_| is_text),
            is_varchar: self.is_varchar.filter(|_| is_text),
            ..TableColumn::new(self.name.clone(), self.declared_type())
        }
    }
}

impl PartialEq for Field {
    fn eq(&self, other: &Field) -> bool {
        (&self.name, self.ty) == (&other.name, other.ty)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// Has one column for each field, in order.
    pub plan: Plan,
    pub fields: Vec<Field>,
}

/// Stands before the name of a table, in a plan that is bound for tracing, where its rows feed nothing. No name has it.
pub const FEEDS_NOTHING: char = '\0';

/// The plan with [`FEEDS_NOTHING`] before the name of each of its tables.
pub fn feeding_nothing(mut plan: Plan) -> Plan {
    plan.walk_mut(&mut |node| {
        if let Plan::Scan { source: algebra::Source::Named(name), .. } = node {
            name.insert(0, FEEDS_NOTHING);
        }
    });
    plan
}
