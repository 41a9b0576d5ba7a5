//! `whatif demo`, and Larkspur's generator as a source for `COPY`.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use bench::{Connection, Login, Service};
use larkspur::{Capture, Generator, Workload};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::prelude::*;

use crate::WHATIF;
use crate::raw::TIMEOUT;

/// Runs the demo until it has answered a statement after its tour. Gives what it has shown, and that answer.
fn demo(flags: &[&str], sql: &str) -> (Vec<String>, Option<String>) {
    let mut demo = Command::new(WHATIF).arg("demo").args(flags).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let shown: Vec<_> = lines.by_ref().take_while(|line| !line.contains("In a browser")).collect();
    let port = shown.last().and_then(|line| line.split_once("-p ")?.1.split(' ').next());
    let connection = Connection::open(&format!("127.0.0.1:{}", port.unwrap_or("")), &Login::default(), TIMEOUT);
    let answer = connection.and_then(|mut connection| connection.execute(sql));
    kill(Pid::from_raw(demo.id() as i32), Signal::SIGINT).unwrap();
    assert!(demo.wait().unwrap().success(), "{}", shown.join("\n"));
    (shown, answer.unwrap().scalar().map(str::to_owned))
}

#[test]
fn the_demo_shows_its_answers_keeps_serving_and_keeps_what_was_added() {
    let folder = tempfile::tempdir().unwrap();
    let flags = ["--calls", "100000", "--data", folder.path().to_str().unwrap()];
    let if_bills_add_up = "WHERE (SELECT sum(bill) FROM yearly_bills) = (SELECT sum(revenue) FROM revenue)";
    let count = format!("SELECT count(*) FROM calls {if_bills_add_up}");
    let (shown, after_adding) = demo(&flags, &format!("INSERT INTO calls SELECT * FROM calls LIMIT 1; {count}"));
    assert_eq!(after_adding.as_deref(), Some("100001"));
    assert_eq!(demo(&flags, &count).1, after_adding);
    assert_eq!(demo(&flags[..2], &count).1.as_deref(), Some("100000"));
    assert_eq!(shown.iter().filter(|line| line.contains("digit for digit")).count(), 3);
    assert!(shown.iter().any(|line| line.contains("[\"c.billable\"]")));
}

#[test]
fn generated_tables_are_whole_and_every_scenario_equals_its_rerun() {
    let (service, workload) = (Service::start(WHATIF, 1).unwrap(), Workload::larkspur());
    let generator = Generator { hot_key: true, padding_bytes: 10, ..Generator::new(50_000, 2) };
    let mut connection = service.connect(0).unwrap();
    crate::hostile::load_larkspur(&mut connection, &workload, &generator);
    let counts = connection.execute("SELECT count(*), count(DISTINCT call_id), max(call_id) + 1 FROM calls").unwrap();
    assert_eq!(counts.rows, [vec![Some("50000".to_owned()); 3]]);

    let mut rng = StdRng::seed_from_u64(1);
    for (capture, scenario) in workload.traffic() {
        let statements = scenario.draw(&generator, &mut rng);
        let answer = connection.execute(&Capture::what_if(&capture.name, &statements)).unwrap();
        let rerun = connection.execute(&capture.rerun(&statements).as_query(&workload)).unwrap();
        assert!(answer.equals(&rerun, false), "{}", scenario.name);
    }
}
