//! The fuzzer for `WHY NOT`: the full set of explanations against brute force on PostgreSQL.
//!
//! It also holds each answer to promise 5: `relaxed_sql` is run on PostgreSQL, and must return `row`.

mod brute;
mod operators;

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use itertools::Itertools;
use oracle::Oracle;
use parking_lot::Mutex;

use self::brute::Brute;
use crate::fuzz::{Case, REFUSING, Shapes};
use crate::random::Random;
use crate::sql::Statement;
use crate::{Answer, Campaign, Connection, Outcome, Service};

/// Further operators are pinned with `EXCEPT`.
const MAX_FREE_OPERATORS: usize = 6;
/// Those cannot be pinned, and each doubles the reruns.
const MAX_LAST_RESORTS: usize = 4;
const SCENARIOS_A_CASE: usize = 3;
/// How the message starts for the one kind of query that can be captured, but not with `WHY NOT`.
const KNOWN_REFUSAL: &str = "relaxing a group key's subquery";
const QUESTIONS_A_SCENARIO: usize = 8;
const SETTINGS: &str = "SET statement_timeout = '2s'; SET client_min_messages = error";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Present,
    NoSource,
    /// With the most operators in one explanation.
    Explained(usize),
    /// The two differ only over a set whose query fails under some plans and not under others.
    PlanDependent,
    /// The scenario or the query as it stands fails, or is refused. The other fuzzer judges those.
    Unjudged,
    Difference,
}

/// How many questions got each verdict, without a scenario and with one.
pub type Tally = BTreeMap<Verdict, [u64; 2]>;

/// Runs every seed, and passes each difference to `found` with its seed, as a script for psql.
pub fn run(campaign: &Campaign, shapes: Shapes, found: impl Fn(u64, String) -> Result<()> + Sync) -> Result<Tally> {
    let oracle = Oracle::start()?;
    let tally = Mutex::new(Tally::new());
    campaign.deal(|seeds| {
        let service = Service::start(&campaign.binary, campaign.nodes)?;
        let mut postgres = Connection::to_oracle(&oracle)?;
        postgres.execute(SETTINGS)?;
        for seed in seeds {
            let mut trial = Trial::new((shapes, seed), service.connect(seed as usize % campaign.nodes)?, &tally);
            let context = || format!("seed {seed}\n{}", service.log_tail());
            if let Some(difference) = trial.run(&mut postgres).with_context(context)? {
                found(seed, format!("-- {}\n{};\n", difference.replace('\n', "\n-- "), trial.script.join(";\n")))?;
            }
        }
        Ok(())
    })?;
    Ok(tally.into_inner())
}

struct Trial<'a> {
    case: Case,
    random: Random,
    ours: Connection,
    names: Vec<String>,
    /// The places of the operators that are relaxed only where the others explain nothing.
    last_resorts: Vec<usize>,
    /// What leads up to the latest question.
    script: Vec<String>,
    tally: &'a Mutex<Tally>,
}

impl<'a> Trial<'a> {
    fn new((shapes, seed): (Shapes, u64), ours: Connection, tally: &'a Mutex<Tally>) -> Trial<'a> {
        let mut case = Case::of(shapes, seed);
        // WHY NOT has no rerun.
        case.settings.push(REFUSING);
        for (place, item) in case.capture.query.selects[0].items.iter_mut().enumerate() {
            item.alias.get_or_insert(format!("output{place}"));
        }
        let (names, are_last): (Vec<_>, Vec<_>) = operators::operators(&case.capture.query).into_iter().unzip();
        let last_resorts = are_last.into_iter().positions(|is_last| is_last).collect();
        Trial { case, random: Random::new(!seed), ours, names, last_resorts, script: Vec::new(), tally }
    }

    /// The first difference, if there is one.
    fn run(&mut self, postgres: &mut Connection) -> Result<Option<String>> {
        let tables = &self.case.tables;
        let load = tables.iter().flat_map(|table| {
            let create = format!("CREATE TEMP TABLE {}", table.definition());
            std::iter::once(create).chain(table.inserts()).chain([format!("ANALYZE {}", table.name)])
        });
        if self.names.is_empty()
            || self.last_resorts.len() > MAX_LAST_RESORTS
            || postgres.run(&format!("DISCARD TEMP; {}", load.format("; ")))?.is_err()
        {
            return Ok(None);
        }
        let drop = format!(
            "DROP CAPTURE IF EXISTS {}; DROP TABLE {}",
            self.case.capture.name,
            tables.iter().map(|t| &t.name).format(", ")
        );
        self.script.extend(self.case.settings.iter().map(|setting| setting.to_string()).chain(self.case.load()));
        self.ours.execute(&self.script.join("; "))?;
        let difference = self.capture_and_ask(postgres)?;
        self.ours.execute(&drop)?;
        Ok(difference)
    }

    fn capture_and_ask(&mut self, postgres: &mut Connection) -> Result<Option<String>> {
        let (mut free, mut pins) = (Vec::from_iter(0..self.names.len()), Vec::new());
        free.retain(|place| !self.last_resorts.contains(place));
        while free.len() > MAX_FREE_OPERATORS || (free.len() > 1 && self.random.chance(5)) {
            pins.push(self.names[*self.random.pick(&free)].clone());
            free.retain(|place| !pins.contains(&self.names[*place]));
        }
        // A pin also holds all that is in its subqueries, and in the `WITH` queries that those read.
        let mut held = pins.join(" ");
        for (name, query) in self.case.capture.query.with.iter().rev() {
            if held.contains(&format!(" {name} ")) {
                held += &format!(" {query}");
            }
        }
        let counts = self.names.iter().counts();
        let times_held = |name: &String| match name.strip_prefix("JOIN ").filter(|_| !pins.contains(name)) {
            // A join without keys is named after its item's alias.
            Some(alias) => held.split([' ', ')', ',']).filter(|word| *word == alias).count(),
            None => held.matches(name).count(),
        };
        free = free.into_iter().merge(self.last_resorts.iter().copied()).collect();
        free.retain(|place| times_held(&self.names[*place]) < counts[&self.names[*place]]);
        let line = if pins.is_empty() { "WHY NOT".into() } else { format!("WHY NOT EXCEPT ({})", pins.join("; ")) };
        let capture = self.case.capture.clone();
        let allow = capture.allow().into_iter().chain([line]).join("; ");
        let create = format!("CREATE CAPTURE {} AS {}\nALLOW ({allow})", capture.name, capture.query);
        self.script.push(create.clone());
        if let Err(failure) = self.ours.run(&create)? {
            let is_excused = failure.is_about_data() || failure.message.starts_with(KNOWN_REFUSAL);
            let is_its_own = self.ours.run(&capture.create())?.is_ok() && !is_excused;
            self.count(if is_its_own { Verdict::Difference } else { Verdict::Unjudged }, &[]);
            return Ok(is_its_own.then(|| format!("the capture fails only with WHY NOT: {failure}")));
        }
        let requests = self.case.requests.iter().map(|request| request.statements().to_vec());
        let scenarios = requests.filter(|statements| !statements.is_empty()).take(SCENARIOS_A_CASE);
        for statements in std::iter::once(Vec::new()).chain(scenarios).collect_vec() {
            let changes = statements.iter().filter(|statement| statement.table().is_some()).format("; ");
            let mut difference = None;
            if postgres.run(&format!("BEGIN; {changes}"))?.is_ok() {
                let sets = free.iter().copied().powerset().collect();
                difference = self.ask_all(Brute { postgres, capture: &capture, statements: &statements, sets })?;
            }
            postgres.execute("ROLLBACK")?;
            if difference.is_some() {
                return Ok(difference);
            }
        }
        Ok(None)
    }

    fn count(&self, verdict: Verdict, statements: &[Statement]) {
        self.tally.lock().entry(verdict).or_default()[usize::from(!statements.is_empty())] += 1;
    }

    fn ask_all(&mut self, mut brute: Brute) -> Result<Option<String>> {
        let questions = brute.questions(&mut self.random, QUESTIONS_A_SCENARIO)?;
        if questions.is_empty() {
            return Ok(None);
        }
        let reruns = brute.rerun_all(&questions)?;
        if reruns[0].is_err()
            || reruns.iter().any(|rerun| rerun.as_ref().is_err_and(|failure| !failure.is_about_data()))
        {
            self.count(Verdict::Unjudged, brute.statements);
            return Ok(None);
        }
        let what_if = format!("WHAT IF ({})", brute.statements.iter().format("; "));
        for (number, question) in questions.iter().enumerate() {
            let mut minimal: Vec<Vec<usize>> = Vec::new();
            for (set, rerun) in brute.sets.iter().zip(&reruns) {
                let holds_one = minimal.iter().any(|found| found.iter().all(|place| set.contains(place)));
                if !holds_one && rerun.as_ref().is_ok_and(|has_row| has_row[number]) {
                    minimal.push(set.clone());
                }
            }
            let is_usual = |set: &Vec<usize>| set.iter().all(|place| !self.last_resorts.contains(place));
            if minimal.iter().any(is_usual) {
                minimal.retain(is_usual);
            }
            let sql = format!("{what_if} WHY NOT {} WHERE {question}", brute.capture.name);
            let got = self.ours.run(&sql)?;
            if got.is_err() && self.ours.run(&format!("{what_if} SELECT * FROM {}", brute.capture.name))?.is_err() {
                self.count(Verdict::Unjudged, brute.statements);
                break;
            }
            let (verdict, problem) = self.judge(&mut brute, question, &minimal, got)?;
            self.count(verdict, brute.statements);
            if verdict == Verdict::Difference {
                self.script.push(sql);
                return Ok(Some(problem));
            }
            // Its counts are held to PostgreSQL on simpler queries. Here it has to run on any.
            let (name, statements) = (&brute.capture.name, brute.statements.iter().format("; "));
            let sql = format!("SELECT * FROM trace('{name}', $row${question}$row$, $if${statements}$if$)");
            if number == 0
                && let Some(failure) = self.ours.run(&sql)?.err().filter(|failure| !failure.is_about_data())
            {
                self.count(Verdict::Difference, brute.statements);
                self.script.push(sql);
                return Ok(Some(failure.to_string()));
            }
        }
        Ok(None)
    }

    fn judge(
        &mut self,
        brute: &mut Brute,
        question: &str,
        minimal: &[Vec<usize>],
        got: Outcome,
    ) -> Result<(Verdict, String)> {
        let answer = match got {
            Err(failure) if failure.is_about_data() && brute.could_fail(&[])? => {
                return Ok((Verdict::PlanDependent, String::new()));
            }
            Err(failure) => return Ok((Verdict::Difference, failure.to_string())),
            Ok(answer) => answer,
        };
        let (verdict, word) = match minimal.last().map(Vec::len) {
            None => (Verdict::NoSource, "no_source"),
            Some(0) => (Verdict::Present, "present"),
            Some(most) => (Verdict::Explained(most), "explained"),
        };
        let spelled = |set: &Vec<usize>| spelling(set.iter().map(|place| &self.names[*place]));
        let (ours, theirs) = (explanations(&answer)?, minimal.iter().map(spelled).collect_vec());
        if !ours.iter().sorted().eq(theirs.iter().sorted()) {
            for set in
                brute.sets.clone().iter().filter(|set| ours.contains(&spelled(set)) != theirs.contains(&spelled(set)))
            {
                if brute.could_fail(set)? {
                    return Ok((Verdict::PlanDependent, String::new()));
                }
            }
            return Ok((Verdict::Difference, format!("explanations {ours:?}\nbrute force  {theirs:?}")));
        }
        if !ours.is_sorted_by_key(Vec::len) || answer.rows.iter().any(|row| row[0].as_deref() != Some(word)) {
            return Ok((Verdict::Difference, format!("not {word}, smallest first:\n{answer}")));
        }
        for cells in &answer.rows {
            let [_, _, Some(sql), Some(row), _] = &cells[..] else { continue };
            let check = format!(
                "WITH r AS MATERIALIZED ({sql}) SELECT 1 FROM r WHERE ({question}) AND to_jsonb(r) = $row${row}$row$::jsonb"
            );
            match brute.attempt(&check)? {
                Ok(found) if !found.rows.is_empty() => {}
                Err(failure) if failure.is_about_data() => return Ok((Verdict::PlanDependent, String::new())),
                other => return Ok((Verdict::Difference, format!("{row} is no row of {sql}: {other:?}"))),
            }
            if let Some(failure) = self.ours.run(sql)?.err().filter(|failure| !failure.is_about_data()) {
                return Ok((Verdict::Difference, format!("{sql} does not run here: {failure}")));
            }
        }
        Ok((verdict, String::new()))
    }
}

/// The sets that an answer names, of which `present` names the empty one.
fn explanations(answer: &Answer) -> Result<Vec<Vec<String>>> {
    let named = answer.rows.iter().filter(|row| row[0].as_deref() != Some("no_source"));
    named
        .map(|row| Ok(spelling(serde_json::from_str::<Vec<String>>(row[1].as_deref().unwrap_or_default())?.iter())))
        .collect()
}

fn spelling<'n>(names: impl Iterator<Item = &'n String>) -> Vec<String> {
    let unnumbered = |name: &'n String| match name.rsplit_once(" #") {
        Some((text, number)) if number.parse::<u32>().is_ok() => text.to_owned(),
        _ => name.clone(),
    };
    names.map(unnumbered).sorted().collect()
}
