//! A capture, as its manifest holds it.

use std::collections::BTreeSet;

use algebra::{Plan, Source};
use dataflow::{Batches, Executor, Held, Input, Inputs};
use exact::{Code, Column, Error, Result, Type, Value, Vector};
use language::{
    Binder, CreateCapture, Declaration, Declared, Definition, Edit, Field, Name, Parameter, Relations, Scenario,
};
use provenance::{Admission, Polynomials, Rows, Variables};
use serde::{Deserialize, Serialize};
use statement::{Call, Scope};
use tables::{Body, Entry, Found, Kind, Origin};
use whynot::Relaxations;

use crate::build::Basis;
use crate::doubts::{Doubts, Rerun};

/// What a capture's manifest holds besides its relations.
#[derive(Serialize, Deserialize)]
pub struct Capture {
    pub query_text: String,
    /// The query, bound but not optimised, that the terms were made from. Reruns take [`Capture::query`].
    pub plan: Plan,
    pub fields: Vec<Field>,
    /// The limit that each field is declared with. Empty if that is not known.
    pub declared: Vec<Option<Declared>>,
    pub declaration: Declaration,
    pub polynomials: Artefact<Polynomials>,
    pub variables: Artefact<Variables>,
    /// Absent also where it is allowed, if its terms could not be computed.
    pub why_not: Option<WhyNot>,
    pub doubts: Doubts,
    /// Absent if it was migrated.
    pub basis: Option<Basis>,
}

/// A binder over these tables, for which all else is as it was for the capture of this origin.
pub fn binder_of<'a>(origin: &'a Origin, tables: &'a dyn Relations) -> Binder<'a> {
    let at = origin.captured_at.digits().expect("it is a timestamp") as i64;
    Binder::new(tables, &origin.arguments).at_time(at).with_dates(origin.dates)
}

/// Something that reads tables of terms, which are among a capture's relations.
#[derive(Serialize, Deserialize)]
pub struct Artefact<T> {
    pub content: T,
    /// The place of the relation that it calls `Source::Terms(0)`.
    pub first: usize,
}

impl<T> Artefact<T> {
    pub(crate) fn input(&self, found: &Found, terms: u32) -> Input {
        Input::Committed(found.clone(), self.first + terms as usize)
    }

    /// The inputs for those of the sources that are tables of terms.
    pub(crate) fn inputs(&self, found: &Found, sources: impl IntoIterator<Item = Source>) -> Inputs {
        terms_among(sources, |id| self.input(found, id))
    }

    /// Runs a plan over its tables of terms.
    pub(crate) async fn run(&self, call: &Call, found: &Found, plan: Plan, executor: Executor) -> Result<Batches> {
        let inputs = self.inputs(found, plan.sources());
        Ok(call.dataflow.run_or_gather(plan, inputs, executor).await?.batches)
    }
}

/// The `input` of each of the sources that is a table of terms.
pub(crate) fn terms_among(sources: impl IntoIterator<Item = Source>, input: impl Fn(u32) -> Input) -> Inputs {
    let input = |source| if let Source::Terms(id) = source { Some((source, input(id))) } else { None };
    sources.into_iter().filter_map(input).collect()
}

/// A plan's rows, which have these columns, as [`provenance`] takes them.
pub(crate) fn rows_of(held: &Held, columns: &[Column]) -> Rows {
    let column = |(place, column): (usize, &Column)| {
        Vector::concat(&Vec::from_iter(held.batches().iter().map(|batch| batch.columns[place].clone())), column.ty)
    };
    Rows { count: held.rows() as usize, columns: columns.iter().enumerate().map(column).collect() }
}

/// What a capture keeps for `WHY NOT`. It has at least one of the two.
#[derive(Serialize, Deserialize)]
pub struct WhyNot {
    /// Absent if only some scenario lets the query run.
    pub baseline: Option<Kept>,
    /// Absent if the capture declares nothing else.
    pub scenarios: Option<Kept>,
}

#[derive(Serialize, Deserialize)]
pub struct Kept {
    pub relaxations: Relaxations,
    pub polynomials: Artefact<Polynomials>,
}

impl Capture {
    /// Absent if the entry is no capture's.
    pub(crate) fn of(entry: &Entry) -> Result<Option<&Capture>> {
        let Body::Capture(_, encoded) = &entry.body else { return Ok(None) };
        let capture: &Capture = encoded.get()?;
        capture.doubts.compare_zones(|| capture.bound_again(entry, |binder| binder));
        Ok(Some(capture))
    }

    /// The limits that a capture's columns are declared with, for a listing, which must not keep every capture in memory.
    pub fn declared_in(entry: &Entry) -> Result<Vec<Option<Declared>>> {
        #[derive(Deserialize)]
        struct Part {
            declared: Vec<Option<Declared>>,
        }
        let Body::Capture(_, encoded) = &entry.body else { return Ok(vec![]) };
        Ok(tables::decode::<Part>(encoded.bytes())?.declared)
    }

    /// Its query as this version binds it.
    pub(crate) fn query(&self) -> &Plan {
        if let Rerun::Rebound(plan) = self.doubts.rerun() { plan } else { &self.plan }
    }

    /// The parameters of that query.
    pub(crate) fn parameters(&self) -> &[Parameter] {
        self.doubts.parameters().unwrap_or(&self.declaration.parameters)
    }

    /// The capture of this name.
    pub(crate) fn named<'a>(scope: &'a Scope, name: &Name) -> Result<(&'a Found, &'a Capture)> {
        let found = scope.get(Kind::Capture, name)?;
        Ok((found, Capture::of(&found.entry)?.expect("it is a capture")))
    }

    /// The captures among these names.
    pub(crate) fn among<'a>(
        scope: &'a Scope,
        names: &BTreeSet<String>,
    ) -> Result<Vec<(&'a String, &'a Found, &'a Capture)>> {
        let mut captures = vec![];
        for (name, found) in names.iter().filter_map(|name| scope.stored.get_key_value(name)) {
            captures.extend(Capture::of(&found.entry)?.map(|capture| (name, found, capture)));
        }
        Ok(captures)
    }

    /// A binder for the tables as they were captured, and for that time.
    pub(crate) fn binder<'a>(&'a self, entry: &'a Entry) -> Binder<'a> {
        binder_of(entry.origin().expect("it is a capture"), &self.declaration.tables)
    }

    /// Its definition, bound again over the tables as they were captured, by a binder that `adjust` has prepared.
    pub(crate) fn bound_again(
        &self,
        entry: &Entry,
        adjust: for<'b> fn(Binder<'b>) -> Binder<'b>,
    ) -> Result<Definition> {
        let origin = entry.origin().expect("it is a capture");
        let mut binder = adjust(self.binder(entry));
        let definition = CreateCapture::parse(&origin.over_tables).and_then(|create| binder.capture(&create));
        // A position in the stored definition means nothing in the client's statement.
        definition.map_err(|error| Error { position: None, ..error })
    }

    /// As [`Capture::fit`], if the user may ask the scenario of this capture, whose entry it is.
    pub(crate) async fn admission<'a>(
        &'a self,
        call: &Call,
        entry: &Entry,
        scenario: &'a Scenario,
    ) -> Result<Admission<'a>> {
        crate::exposure::check(call, entry, self, &scenario.changes).await?;
        let admission = self.fit(scenario)?;
        if call.dates.is_day_first()
            && brings_a_text(scenario)
            && self.polynomials.content.residual_for(admission.presumed()).reads_month_first()
        {
            let message =
                "under DateStyle DMY, the scenario has texts, and the capture reads dates with the month first";
            return Err(
                Error::new(Code::UNDECLARED, message).with_hint("Make the capture under DMY too, or RESET DateStyle.")
            );
        }
        Ok(admission)
    }

    /// Why the scenario's text fits no class, if it does not.
    pub(crate) fn refusal(&self, scenario: &Scenario) -> Option<Error> {
        self.fit(scenario).err()
    }

    /// The classes that the scenario's text fits, or `WI001`, which is also what terms that are in doubt give.
    fn fit<'a>(&'a self, scenario: &'a Scenario) -> Result<Admission<'a>> {
        let admission = Admission::new(scenario, &self.declaration, &self.variables.content)?;
        self.doubts.check(scenario)?;
        self.check_one_edition(scenario, admission.presumed()).map(|()| admission)
    }
}

fn brings_a_text(scenario: &Scenario) -> bool {
    let is_text = |value: &Value| matches!(value, Value::Text(_));
    scenario.parameters.iter().any(|(_, value)| is_text(value))
        || scenario.changes.iter().any(|change| match &change.edit {
            Edit::Update { set, .. } => set.iter().any(|(_, value)| value.ty() == Type::Text),
            Edit::Insert { rows } => rows.iter().flatten().any(is_text),
            Edit::Delete { .. } => false,
        })
}
