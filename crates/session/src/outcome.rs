//! What a statement gives back.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use exact::{Result, Type};
use futures::stream::BoxStream;
use language::Field;
use load::CopyIn;
use statement::Rows;

/// What is left for the client to do or to read, once a statement has been run.
pub enum Outcome {
    Rows(Rows),
    /// A command tag, such as `INSERT 0 3`.
    Done(String),
    /// The statement goes on when the client sends its data.
    CopyIn(Box<CopyIn>),
    CopyOut(CopyOut),
}

impl Outcome {
    /// Whether it has rows for the client.
    pub fn has_rows(&self) -> bool {
        matches!(self, Outcome::Rows(_) | Outcome::CopyOut(_))
    }
}

/// The command tag is `COPY` and the count of lines, less the header.
pub struct CopyOut {
    pub columns: usize,
    /// The protocol then adds that format's header and trailer.
    pub is_binary: bool,
    pub header: Option<Bytes>,
    /// One row each, with its line end.
    pub lines: BoxStream<'static, Result<Bytes>>,
}

/// What a client may know of a statement before it runs.
#[derive(Clone, Debug, Default)]
pub struct Description {
    pub parameters: Vec<Type>,
    /// The places of those that got their type from the statement. Any other that was not declared is text for want of one.
    pub inferred: BTreeSet<usize>,
    /// Those to which the statements of its scenario give different types, each with one that holds all their values.
    pub shared: BTreeMap<usize, Type>,
    /// The places of those to which the points of a sweep would give different types.
    pub widened: BTreeSet<usize>,
    /// Absent if the statement returns no rows.
    pub fields: Option<Vec<Field>>,
}

impl Description {
    /// Without fields.
    pub(crate) fn of_parameters(binder: &language::Binder) -> Description {
        Description {
            parameters: binder.argument_types(),
            inferred: binder.inferred_arguments(),
            shared: binder.shared_arguments(),
            widened: BTreeSet::new(),
            fields: None,
        }
    }

    /// Gives each parameter a type that also holds the one which it gets at another point of a sweep.
    pub(crate) fn widen_parameters(&mut self, there: &Description) {
        let widen = |own: &mut Type, other: Type| *own = own.common(other).unwrap_or(*own);
        for &place in &there.inferred {
            let [own, other] = [&*self, there].map(|it| it.parameters[place]);
            self.widened.extend((own != other && own.common(other).is_some()).then_some(place));
            widen(&mut self.parameters[place], there.parameters[place]);
            if let Some(own) = self.shared.get_mut(&place) {
                widen(own, *there.shared.get(&place).unwrap_or(&there.parameters[place]));
            }
        }
    }
}
