//! What Larkspur's captures cost against their plain queries, and what `WHY NOT` adds.

use anyhow::{Result, ensure};
use larkspur::{Capture, Workload};

use super::Target;
use super::setup::{connect, timed};

const NAME: &str = "timed";

/// Runs the plain query and the capture without and with `WHY NOT`, in turn, and tells the medians and the extremes.
pub fn time_captures(
    target: &Target,
    workload: &Workload,
    runs: usize,
    only: &[String],
    mut say: impl FnMut(String),
) -> Result<()> {
    let mut connection = connect(target)?;
    let drop = format!("DROP CAPTURE IF EXISTS {NAME}");
    for capture in workload.captures.iter().filter(|c| only.is_empty() || only.contains(&c.name)) {
        let without = Capture { questions: vec![], ..capture.clone() };
        let mut statements = vec![capture.rerun(&[]).query, without.create(NAME)];
        statements.extend((!capture.questions.is_empty()).then(|| capture.create(NAME)));
        let mut times_s = vec![vec![]; statements.len()];
        for _ in 0..runs {
            for (statement, times_s) in statements.iter().zip(&mut times_s) {
                connection.execute(&drop)?;
                times_s.push(timed(&mut connection, statement)?.1);
            }
        }
        let spreads: Vec<Spread> = times_s.into_iter().map(Spread::of).collect();
        let (name, plain, alone) = (&capture.name, &spreads[0], &spreads[1]);
        say(format!("{name:<14}plain    {plain} s"));
        say(format!("{name:<14}capture  {alone} s  {:.2} times the plain query", alone.median / plain.median));
        if let Some(with) = spreads.get(2) {
            say(format!("{name:<14}WHY NOT  {with} s  adds {:.2} times", (with.median - alone.median) / plain.median));
        }
        for question in &capture.questions {
            let mut times_ms = vec![];
            for _ in 0..runs {
                let (answer, took_s) = timed(&mut connection, &format!("WHY NOT {NAME} WHERE {}", question.row))?;
                times_ms.push(took_s * 1e3);
                ensure!(answer.to_string().contains(&question.expect), "{} is answered:\n{answer}", question.name);
            }
            say(format!("{name:<14}question {} ms {}", Spread::of(times_ms), question.name));
        }
    }
    connection.execute(&drop).map(|_| ())
}

struct Spread {
    least: f64,
    median: f64,
    most: f64,
}

impl Spread {
    fn of(mut values: Vec<f64>) -> Spread {
        values.sort_by(f64::total_cmp);
        Spread { least: values[0], median: values[values.len() / 2], most: values[values.len() - 1] }
    }
}

impl std::fmt::Display for Spread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:>6.2} ({:.2} to {:.2})", self.median, self.least, self.most)
    }
}
