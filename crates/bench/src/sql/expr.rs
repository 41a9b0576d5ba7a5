//! Expressions. An operator or function is a template with a hole in braces for each argument: `round({n}, 2)`.

use std::fmt;

use super::Query;

/// The hole in a template where its subquery goes.
const QUERY_HOLE: &str = "query";

/// A family of types that the same operators take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Boolean,
    /// Whole numbers: the integer types, and their sums.
    Integer,
    /// Always `numeric`, since `round` of an integer would be a float.
    Number,
    Float,
    Text,
    Date,
    Timestamp,
    /// `timestamptz`.
    Zoned,
    /// Only constants and parameters have it.
    Interval,
    /// `jsonb`.
    Json,
    /// `integer[]`.
    Array,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Expr {
    pub kind: Kind,
    pub form: Form,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Form {
    /// The relation is empty for an unqualified name.
    Column {
        relation: String,
        name: String,
    },
    Literal(String),
    Parameter(String),
    Call {
        template: String,
        arguments: Vec<Expr>,
    },
    /// Any call that is computed from several rows or gives several: a window function or a series too.
    Aggregate {
        template: String,
        arguments: Vec<Expr>,
    },
    /// The template also has the hole `{query}`.
    Subquery {
        template: String,
        arguments: Vec<Expr>,
        query: Box<Query>,
    },
}

impl Expr {
    pub fn column(kind: Kind, relation: &str, name: &str) -> Expr {
        Expr { kind, form: Form::Column { relation: relation.into(), name: name.into() } }
    }

    pub fn literal(kind: Kind, sql: impl Into<String>) -> Expr {
        Expr { kind, form: Form::Literal(sql.into()) }
    }

    pub fn call(kind: Kind, template: impl Into<String>, arguments: impl Into<Vec<Expr>>) -> Expr {
        Expr { kind, form: Form::Call { template: template.into(), arguments: arguments.into() } }
    }

    pub fn arguments(&self) -> &[Expr] {
        match &self.form {
            Form::Call { arguments, .. } | Form::Aggregate { arguments, .. } | Form::Subquery { arguments, .. } => {
                arguments
            }
            _ => &[],
        }
    }

    pub fn arguments_mut(&mut self) -> &mut [Expr] {
        match &mut self.form {
            Form::Call { arguments, .. } | Form::Aggregate { arguments, .. } | Form::Subquery { arguments, .. } => {
                arguments
            }
            _ => &mut [],
        }
    }

    /// This expression and all within it, but not those inside subqueries.
    pub fn parts(&self) -> Vec<&Expr> {
        std::iter::once(self).chain(self.arguments().iter().flat_map(Expr::parts)).collect()
    }

    /// Whether `test` holds of any of its [`Expr::parts`].
    pub fn has(&self, test: impl Fn(&Form) -> bool) -> bool {
        self.parts().iter().any(|part| test(&part.form))
    }

    pub fn subqueries(&self) -> impl Iterator<Item = &Query> {
        self.parts().into_iter().filter_map(|part| match &part.form {
            Form::Subquery { query, .. } => Some(&**query),
            _ => None,
        })
    }

    /// Calls `change` on every expression, those inside subqueries too, innermost first.
    pub fn rewrite(&mut self, change: &mut impl FnMut(&mut Expr)) {
        self.arguments_mut().iter_mut().for_each(|argument| argument.rewrite(change));
        if let Form::Subquery { query, .. } = &mut self.form {
            query.rewrite(change);
        }
        change(self);
    }

    /// Splits a template into each piece of text and the name of the hole after it, if there is one.
    pub fn pieces(template: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
        template.split('}').map(|piece| piece.split_once('{').map_or((piece, None), |(text, hole)| (text, Some(hole))))
    }
}

impl fmt::Display for Expr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (template, query) = match &self.form {
            Form::Column { relation, name } if relation.is_empty() => return f.write_str(name),
            Form::Column { relation, name } => return write!(f, "{relation}.{name}"),
            Form::Literal(sql) => return f.write_str(sql),
            Form::Parameter(name) => return write!(f, "${name}"),
            Form::Call { template, .. } | Form::Aggregate { template, .. } => (template, None),
            Form::Subquery { template, query, .. } => (template, Some(query)),
        };
        let mut arguments = self.arguments().iter();
        for (text, hole) in Expr::pieces(template) {
            f.write_str(text)?;
            match (hole, query) {
                (None, _) => {}
                (Some(QUERY_HOLE), Some(query)) => query.fmt(f)?,
                (Some(_), _) => arguments.next().expect("an argument for each hole").fmt(f)?,
            }
        }
        Ok(())
    }
}
