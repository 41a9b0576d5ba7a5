//! What a statement has come to use while it was [written out](crate::write_out).
//!
//! Written out, a statement names only tables and captures, and no longer tells how it came to each. Rights depend on just that: a table
//! may be read through a view and not through a function beside it. So a right belongs to one use, and never to a name.
//!
//! ```text
//! SELECT top() FROM staff        0 view staff
//!                                1   table salaries       within 0
//!                                2 function top()
//!                                3   view pays            within 2
//!                                4     table salaries     within 3
//! ```
//!
//! The tables and captures that the statement itself names are no uses: they are in its scope.

use std::sync::Arc;

use exact::{Dates, Result};
use futures::future::BoxFuture;
use language::{Kind, Privilege, Qualifier, Report, Rewritten, function_name};

use crate::annotations::RoleRef;
use crate::entry::Entry;

/// A text with definitions in the places of their names, and all that went into it.
#[must_use = "the uses have to be judged"]
pub struct WrittenOut<Text = Rewritten> {
    pub text: Text,
    pub uses: Uses,
}

/// One place where a relation is read, a function is called, or a named scenario is applied.
#[derive(Clone)]
pub struct Use {
    pub entry: Arc<Entry>,
    /// The place among the [`Uses`] of the view or the function whose definition has this use. It is an earlier place.
    pub within: Option<usize>,
    /// Whether it is in a scenario or a question, at any depth.
    pub is_asked: bool,
}

impl Use {
    /// What it takes.
    pub fn privilege(&self) -> Privilege {
        match self.entry.kind() {
            Kind::Scenario | Kind::Schema => Privilege::Usage,
            Kind::Function => Privilege::Execute,
            Kind::Table | Kind::View | Kind::Capture => Privilege::Select,
        }
    }

    /// Whether it puts a stored text into the statement.
    pub fn is_of_a_definition(&self) -> bool {
        matches!(self.entry.kind(), Kind::View | Kind::Function | Kind::Scenario)
    }
}

/// A forest, in which each use comes before those within it.
#[derive(Clone, Default)]
pub struct Uses(pub(crate) Vec<Use>);

impl Uses {
    /// Adds the use of a named scenario.
    pub fn add_scenario(&mut self, entry: Arc<Entry>) {
        self.0.push(Use { entry, within: None, is_asked: true });
    }

    /// Whether they account for all that the binder has taken from a text which was written out, beyond the relations that are `named` in it as it was typed.
    pub fn account_for(&self, report: &Report, is_named: impl Fn(&str) -> bool) -> bool {
        let names =
            |kind: fn(Kind) -> bool| self.iter().filter(move |it| kind(it.entry.kind())).map(|it| &it.entry.table.name);
        let is_called = |bare: &String| {
            names(|kind| kind == Kind::Function).any(|it| function_name(it).rsplit('.').next() == Some(bare))
        };
        report.relations().all(|name| is_named(name) || names(|kind| kind != Kind::Function).any(|it| it == name))
            && report.functions.iter().all(is_called)
    }

    /// Adds the uses of another part of the statement, and gives that part's text.
    pub fn take_in<Text>(&mut self, part: WrittenOut<Text>) -> Text {
        let first = self.0.len();
        self.0.extend(part.uses.0.into_iter().map(|it| Use { within: it.within.map(|place| first + place), ..it }));
        part.text
    }
}

impl std::ops::Deref for Uses {
    type Target = [Use];

    fn deref(&self) -> &[Use] {
        &self.0
    }
}

/// For whom a text is written out.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    /// The settings of the binder.
    pub dates: Dates,
    /// Absent if nobody is to run the text, or to see it.
    pub rights: Option<&'a dyn Rights>,
    /// Gives the names in strings their schemas.
    pub qualifier: Option<Qualifier<'a>>,
}

impl Reader<'_> {
    /// For a text that is only compared, or whose columns are wanted.
    pub fn nobody(dates: Dates) -> Reader<'static> {
        Reader { dates, rights: None, qualifier: None }
    }
}

/// What writing out has to know of roles. It grants nothing: the uses are judged afterwards.
pub trait Rights: Sync {
    /// Fails unless the reader has the right to a use that no view lends.
    fn check<'a>(&'a self, used: &'a Use) -> BoxFuture<'a, Result<()>>;

    /// Whether the role is the reader, or one of her groups.
    fn is_own(&self, role: &RoleRef) -> bool;

    /// Whether what the role `maker` has made may decide what the texts of the role `owner` mean.
    fn trusts<'a>(&'a self, owner: &'a RoleRef, maker: &'a RoleRef) -> BoxFuture<'a, Result<bool>>;
}
