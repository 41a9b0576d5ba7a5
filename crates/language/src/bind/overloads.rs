//! Which of several functions a call means: PostgreSQL's rules, in the order of "Type Conversion: Functions" in its manual.

use std::collections::BTreeSet;
use std::sync::Mutex;

use exact::{Coercion, Type};
use itertools::Itertools;

use super::Binder;

/// The type of an argument or of a parameter.
#[derive(Clone, Copy)]
pub(super) struct Spelled {
    /// Without any limit.
    pub ty: Type,
    /// As [`crate::FunctionParameter::is_varchar`].
    pub is_varchar: Option<bool>,
}

/// A function that can take a call's arguments.
pub(super) struct Candidate<T> {
    pub function: T,
    /// The place of its schema in the search path.
    pub rank: usize,
    /// Of the parameters that the arguments are for, in the arguments' order.
    pub types: Vec<Spelled>,
}

#[derive(Clone, Copy, PartialEq)]
enum Category {
    Boolean,
    Number,
    String,
    Moment,
    Timespan,
    Array,
    Range,
    Other,
}

impl Spelled {
    fn may_be(self, other: Spelled) -> bool {
        self.ty == other.ty && self.is_varchar.zip(other.is_varchar).is_none_or(|(own, other)| own == other)
    }

    fn category(self) -> Category {
        match self.ty {
            Type::Bool => Category::Boolean,
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Decimal { .. } | Type::Numeric => Category::Number,
            Type::Float4 | Type::Float8 => Category::Number,
            Type::Text | Type::Character(_) => Category::String,
            Type::Date | Type::Time | Type::Timestamp | Type::Timestamptz => Category::Moment,
            Type::Interval => Category::Timespan,
            Type::Array(_) => Category::Array,
            Type::Range(_) => Category::Range,
            Type::Json | Type::Jsonb | Type::Uuid => Category::Other,
        }
    }

    /// Within its category.
    fn is_preferred(self) -> bool {
        matches!(self.ty, Type::Bool | Type::Float8 | Type::Text | Type::Timestamptz | Type::Interval)
            && self.is_varchar != Some(true)
    }
}

/// The candidates that fit best. A call is ambiguous if there are several. An argument has no type if it is a quoted literal.
pub(super) fn best<T>(mut candidates: Vec<Candidate<T>>, arguments: &[Option<Spelled>]) -> Vec<Candidate<T>> {
    let hides = |one: &Candidate<T>, other: &Candidate<T>| {
        one.rank < other.rank && one.types.iter().zip(&other.types).all(|(one, other)| one.may_be(*other))
    };
    let mut are_hidden =
        Vec::from_iter(candidates.iter().map(|own| candidates.iter().any(|it| hides(it, own)))).into_iter();
    candidates.retain(|_| are_hidden.next() == Some(false));

    let mut candidates = candidates.into_iter().max_set_by_key(|candidate| {
        let typed = || arguments.iter().zip(&candidate.types).filter_map(|(own, ty)| Some(((*own)?, *ty)));
        let is_good =
            |(own, ty): &(Spelled, Spelled)| own.may_be(*ty) || (ty.is_preferred() && ty.category() == own.category());
        (typed().filter(|(own, ty)| own.may_be(*ty)).count(), typed().filter(is_good).count())
    });
    let untyped = Vec::from_iter(arguments.iter().positions(Option::is_none));
    if let Some(wanted) = untyped.iter().map(|at| wanted_at(&candidates, *at)).collect::<Option<Vec<_>>>() {
        keep_if_any(&mut candidates, |candidate| {
            let types = untyped.iter().map(|at| candidate.types[*at]);
            types.zip(&wanted).all(|(ty, (category, has_preferred))| {
                ty.category() == *category && (ty.is_preferred() || !has_preferred)
            })
        });
    }
    // The literals are taken to be of the one type that all the other arguments have.
    let mut typed = arguments.iter().flatten();
    if let Some(first) = typed.next().filter(|first| typed.all(|other| first.may_be(*other))) {
        let takes = |ty: &Spelled| first.ty.coercion(ty.ty) == Some(Coercion::Implicit);
        keep_if_any(&mut candidates, |candidate| candidate.types.iter().all(takes));
    }
    candidates
}

/// The category for a literal at this place, and whether some candidate has its preferred type there.
fn wanted_at<T>(candidates: &[Candidate<T>], at: usize) -> Option<(Category, bool)> {
    let types = || candidates.iter().map(|candidate| candidate.types[at]);
    let string = types().map(Spelled::category).find(|category| *category == Category::String);
    let category = string.or_else(|| types().map(Spelled::category).all_equal_value().ok())?;
    Some((category, types().any(|ty| ty.category() == category && ty.is_preferred())))
}

fn keep_if_any<T>(candidates: &mut Vec<T>, keeps: impl Fn(&T) -> bool) {
    if candidates.iter().any(&keeps) {
        candidates.retain(keeps);
    }
}

/// The numbers of the definitions that binders have chosen, in a text whose calls were given a [`trial`](crate::trial).
///
/// The numbers travel in the text. So they reach the binder of a question or of a scenario's statement too, where positions mean nothing.
#[derive(Default)]
pub struct Choices(Mutex<BTreeSet<usize>>);

impl Choices {
    pub(super) fn note(&self, number: usize) {
        self.0.lock().expect("nothing panics under it").insert(number);
    }

    pub fn has(&self, number: usize) -> bool {
        self.0.lock().expect("nothing panics under it").contains(&number)
    }
}

impl<'a> Binder<'a> {
    /// Has it note its choices there.
    pub fn noting(self, choices: Option<&'a Choices>) -> Binder<'a> {
        Binder { choices, ..self }
    }
}
