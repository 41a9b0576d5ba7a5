//! The load driver, briefly and on little data.

use std::time::Duration;

use bench::load::{self, Options, Pattern, Target};
use bench::{Login, Service};
use larkspur::{Generator, Workload};

use crate::WHATIF;

fn set_up(service: &Service, pattern: Pattern) -> (Target, Options) {
    let target = Target::new(service.addresses(), Login::default()).unwrap();
    let options = Options {
        workload: Workload::larkspur(),
        generator: Generator::new(50_000, 1),
        copies: 2,
        pattern,
        duration: Duration::from_secs(3),
        only: Vec::new(),
        capturing: true,
        checks_a_class: 2,
        seed: 1,
    };
    load::fill_tables(&target, &options.generator, drop).unwrap();
    load::capture_all(&target, &options.workload, options.copies, &[], drop).unwrap();
    (target, options)
}

#[test]
fn a_working_day_is_answered_as_reruns_are() {
    let service = Service::start(WHATIF, 1).unwrap();
    let (mean_gap, burst_gap) = (Duration::from_millis(100), Duration::from_secs(1));
    let (target, options) = set_up(&service, Pattern::WorkingDay { analysts: 4, mean_gap, burst: 10, burst_gap });
    let run = load::run(&target, &options).unwrap();
    assert!(run.samples.len() > 100 && run.samples.iter().all(|sample| sample.miss.is_none()));
    assert!(run.cpu.0 > Duration::ZERO);
    assert!(run.check(&target).unwrap() > 10);
}

#[test]
fn analysts_leave_a_dead_node_and_a_frozen_one() {
    let mut service = Service::start(WHATIF, 5).unwrap();
    let (target, options) = set_up(&service, Pattern::FlatOut { analysts: 5 });
    let faults = || {
        std::thread::sleep(options.duration / 2);
        // A kill waits for the process to be gone, which on a busy machine can outlast the load.
        service.pause(3).unwrap();
        service.kill(1).unwrap();
    };
    let run = load::run_beside(&target, &options, faults).unwrap();
    assert!(run.samples.iter().all(|sample| sample.miss.is_none()));
    assert!(run.samples.iter().filter(|sample| sample.failovers > 0).count() >= 2);
    assert!(run.check(&target).unwrap() > 10);
}
