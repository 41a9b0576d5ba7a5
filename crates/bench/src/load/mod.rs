//! The load driver: Larkspur's analysts, against any list of addresses.
//!
//! A wait counts from the moment when a request was *due*, so a service that stalls cannot thin out the load that
//! measures it. Requests are dealt to a pool of connections, each on its own thread, large enough that none waits for
//! a free one while the service keeps up. A few answers of each class are kept, the slowest always among them, and
//! afterwards compared with reruns that use no provenance.

mod analyst;
mod costs;
mod mix;
mod report;
mod schedule;
mod setup;

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use analyst::Analyst;
pub use analyst::Target;
use anyhow::{Result, bail};
pub use costs::time_captures;
use larkspur::{Generator, Workload};
use mix::{Mix, Request};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
pub use report::{Sample, Summary, read_csv, write_csv};
pub use schedule::Pattern;
use schedule::Schedule;
pub use setup::{capture_all, fill_tables};

use crate::Answer;

/// The name under which one more capture is made throughout a working day.
const SPARE_CAPTURE: &str = "being_made";
const CAPTURE_POLL: Duration = Duration::from_millis(500);

pub struct Options {
    pub workload: Workload,
    /// The data that the tables were filled with.
    pub generator: Generator,
    /// How many copies of each of Larkspur's own captures are stored. An added one has a single copy.
    pub copies: usize,
    pub pattern: Pattern,
    pub duration: Duration,
    /// Only the classes whose name or group contains one of these, or all if there are none.
    pub only: Vec<String>,
    /// Whether one more capture is being made throughout.
    pub capturing: bool,
    /// How many answers of each class are compared with a rerun.
    pub checks_a_class: usize,
    pub seed: u64,
}

pub struct Run {
    pub samples: Vec<Sample>,
    /// Of the nodes that could be asked both before and after, and how many those are.
    pub cpu: (Duration, usize),
    pub captures_made: usize,
    workload: Workload,
    kept: Vec<Kept>,
}

/// An answer to be checked. Of each class, those of the highest rank are kept.
struct Kept {
    request: Request,
    answer: Answer,
    rank: u64,
}

pub fn run(target: &Target, options: &Options) -> Result<Run> {
    run_beside(target, options, || ())
}

/// The same, calling `meanwhile` once every analyst is connected and has begun.
pub fn run_beside(target: &Target, options: &Options, meanwhile: impl FnOnce()) -> Result<Run> {
    let workload = &options.workload;
    let mix = Mix::new(workload, options)?;
    let pool = (0..options.pattern.connections()).map(|number| Analyst::connect(target, options.seed, number));
    let pool = pool.collect::<Result<Vec<_>>>()?;
    let cpu_before = target.cpu_times();

    let (start, start_time) = (Instant::now(), SystemTime::now());
    let schedule = Mutex::new(Schedule::new(options, start, start_time));
    let (samples, kept) = (Mutex::new(Vec::new()), Mutex::new(BTreeMap::new()));
    let work = |mut analyst: Analyst| {
        while let Some((due, seed)) = { schedule.lock().next() } {
            let mut rng = StdRng::seed_from_u64(seed);
            let request = mix.draw(&mut rng);
            let due = due.unwrap_or_else(Instant::now);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let (reply, failovers) = analyst.ask(&request.sql);
            let wait = due.elapsed();
            samples.lock().push(Sample {
                due: start_time + (due - start),
                class: request.class.clone(),
                group: request.group.into(),
                wait,
                miss: reply.as_ref().err().map(|failure| failure.code.clone()),
                address: analyst.address().into(),
                failovers,
            });
            match reply {
                Ok(answer) => keep(&kept, options.checks_a_class, request, answer, wait, rng.random()),
                Err(failure) => eprintln!("{}: {failure}", request.class),
            }
        }
    };
    let captures_made = std::thread::scope(|scope| {
        pool.into_iter().for_each(|analyst| drop(scope.spawn(|| work(analyst))));
        let capture = || keep_capturing(target, workload, options.seed, start + options.duration);
        let capturing = options.capturing.then(|| scope.spawn(capture));
        meanwhile();
        capturing.map_or(Ok(0), |capturing| capturing.join().expect("capturing does not panic"))
    })?;

    let spent =
        cpu_before.into_iter().zip(target.cpu_times()).filter_map(|(before, after)| after?.checked_sub(before?));
    let cpu = spent.fold((Duration::ZERO, 0), |(sum, nodes), spent| (sum + spent, nodes + 1));
    let kept = kept.into_inner().into_values().flatten().collect();
    Ok(Run { samples: samples.into_inner(), cpu, captures_made, workload: workload.clone(), kept })
}

impl Run {
    /// Compares the kept answers with reruns, and returns how many they were. One wrong answer is an error.
    pub fn check(&self, target: &Target) -> Result<usize> {
        let mut connection = target.connect_any()?;
        for Kept { request, answer, .. } in &self.kept {
            if let Some(expected) = request.contradiction(answer, &self.workload, &mut connection)? {
                bail!("a wrong answer to {}\n{answer}\nexpected:\n{expected}", request.sql);
            }
        }
        Ok(self.kept.len())
    }
}

/// The first place of a class goes to its slowest answer, the likeliest to have met a fault. The rest go by lot.
fn keep(
    kept: &Mutex<BTreeMap<String, Vec<Kept>>>,
    places: usize,
    request: Request,
    answer: Answer,
    wait: Duration,
    lot: u64,
) {
    // Released before an answer that is not kept is freed, which takes long enough to hold up the other analysts.
    let mut kept = kept.lock();
    let of_class = kept.entry(request.class.clone()).or_default();
    let rank_at = |place: usize| if place == 0 { wait.as_micros() as u64 } else { lot };
    let place = (0..places).find(|&place| of_class.get(place).is_none_or(|held| held.rank < rank_at(place)));
    match place {
        Some(place) if place < of_class.len() => of_class[place] = Kept { request, answer, rank: rank_at(place) },
        Some(place) => of_class.push(Kept { request, answer, rank: rank_at(place) }),
        None => {}
    }
}

/// Makes each capture in turn until `end`, and returns how many were committed. The last is abandoned.
fn keep_capturing(target: &Target, workload: &Workload, seed: u64, end: Instant) -> Result<usize> {
    let mut made = 0;
    let mut analyst = Analyst::connect(target, seed, usize::MAX)?;
    for capture in
        workload.captures.iter().filter(|capture| !capture.is_added).cycle().take_while(|_| Instant::now() < end)
    {
        let sql = capture.create(SPARE_CAPTURE).replacen("CREATE", "CREATE OR REPLACE", 1);
        match analyst.ask_until(&sql, end).0 {
            Ok(_) => made += 1,
            Err(_) if Instant::now() >= end => {}
            Err(failure) => {
                eprintln!("capturing {}: {failure}", capture.name);
                std::thread::sleep(CAPTURE_POLL);
            }
        }
    }
    Ok(made)
}

/// The first copy of a capture has its own name, and the others are numbered.
fn copy_name(capture: &str, copy: usize) -> String {
    if copy == 0 { capture.into() } else { format!("{capture}_{}", copy + 1) }
}
