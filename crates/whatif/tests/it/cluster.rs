//! Clusters of real processes, with their real catalog, while nodes fail.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bench::{Connection, Service};

use crate::WHATIF;
use crate::asking::recover_on_request_unless;

const COPIES_TRIED_MAX: usize = 5;
const NODES: usize = 12;
const ROWS: i64 = 2000;
/// Only keeps a test that cannot pass from running for ever.
const GIVE_UP_AFTER: Duration = Duration::from_secs(180);

/// A cluster with a table of the numbers up to `ROWS`, and a capture of their sum whose terms stay in their shards.
pub fn start(program: &str, nodes: usize) -> Result<Service> {
    fill(Service::start(program, nodes)?)
}

pub fn fill(service: Service) -> Result<Service> {
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE numbers (id bigint, amount bigint) DISTRIBUTED BY (id)")?;
    let rows: String = (1..=ROWS).map(|number| format!("{number},{number}\n")).collect();
    ensure!(client.copy("numbers", rows.as_bytes())?.is_ok());
    client.execute("SET merge_limit_terms = 0")?;
    client.execute(&capture("total", 1))?;
    Ok(service)
}

pub fn capture(name: &str, factor: i64) -> String {
    let query = format!("SELECT sum(amount * {factor}) FROM numbers");
    format!("CREATE OR REPLACE CAPTURE {name} AS {query} ALLOW (UPDATE numbers SET amount)")
}

fn scenario(name: &str, raise: i64) -> String {
    format!("WHAT IF (UPDATE numbers SET amount = amount + {raise} * (id % 2)) SELECT * FROM {name}")
}

/// The factor that a capture was made with, from a scenario that needs every shard. `None` if it does not exist.
fn factor(client: &mut Connection, name: &str, raise: i64) -> Result<Option<i64>> {
    let answer = match client.run(&scenario(name, raise))? {
        Err(failure) if failure.code == "42P01" => return Ok(None),
        outcome => outcome.map_err(|failure| anyhow::anyhow!("refused: {failure:?}"))?,
    };
    let (sum, once) = (answer.scalar().context("no sum")?.parse::<i64>()?, ROWS * (ROWS + 1) / 2 + raise * ROWS / 2);
    ensure!(sum % once == 0, "{sum} is wrong");
    Ok(Some(sum / once))
}

pub fn factors(service: &Service, nodes: impl IntoIterator<Item = usize>, name: &str) -> Result<Vec<Option<i64>>> {
    let factors = nodes.into_iter().map(|node| factor(&mut service.connect(node)?, name, node as i64));
    let mut factors = factors.collect::<Result<Vec<_>>>()?;
    factors.dedup();
    Ok(factors)
}

pub fn await_answer(service: &Service, node: usize, query: &str, expected: &str) -> Result<()> {
    let (mut client, began) = (service.connect(node)?, Instant::now());
    loop {
        let outcome = client.run(query)?;
        if outcome.as_ref().is_ok_and(|answer| answer.scalar() == Some(expected)) {
            return Ok(());
        }
        ensure!(began.elapsed() < GIVE_UP_AFTER, "{query} stays {outcome:?}\n{}", service.log_tail());
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub fn await_health(service: &Service, node: usize) -> Result<()> {
    await_answer(service, node, "SELECT under_replicated FROM whatif.health", "0")
}

/// Returns once the first node gives work to all. Health alone does not tell: a node that was lost comes back without shards.
pub fn await_all_at_work(service: &Service) -> Result<()> {
    let at_work = "SELECT count(*) FROM whatif.nodes WHERE state = 'up' AND shards > 0";
    await_answer(service, 0, at_work, &service.node_count().to_string())?;
    await_health(service, 0)
}

/// The voters, by their place in cluster.json.
fn voters(service: &Service, node: usize) -> Result<Vec<usize>> {
    let rows = service.connect(node)?.execute("SELECT sql FROM whatif.nodes WHERE voter")?.rows;
    let addresses = service.addresses();
    Ok((0..addresses.len()).filter(|&node| rows.contains(&vec![Some(addresses[node].clone())])).collect())
}

/// The same from a look at which all five were heard, since one that is late to answer is not listed as a voter.
fn five_voters(service: &Service) -> Result<Vec<usize>> {
    let began = Instant::now();
    loop {
        match voters(service, 0) {
            Ok(voters) if voters.len() == 5 => return Ok(voters),
            other => ensure!(began.elapsed() < GIVE_UP_AFTER, "the voters stay {other:?}\n{}", service.log_tail()),
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub fn peer_address(service: &Service, node: usize) -> Result<String> {
    let query = format!("SELECT address FROM whatif.nodes WHERE sql = '{}'", service.addresses()[node]);
    Ok(service.connect(node)?.execute(&query)?.scalar().context("no such node")?.to_owned())
}

fn retire(service: &Service, arguments: &[&str]) -> Result<()> {
    let mut command = Command::new(WHATIF);
    command.args(["cluster", "retire", "--credentials"]).arg(service.data(0).with_file_name("credentials"));
    ensure!(command.args(arguments).status()?.success());
    Ok(())
}

/// Does something while clients of these nodes ask scenarios, none of which may be refused or wrong.
pub fn under_load(service: &mut Service, nodes: &[usize], act: impl FnOnce(&mut Service) -> Result<()>) -> Result<()> {
    let clients = nodes.iter().map(|&node| service.connect(node)).collect::<Result<Vec<_>>>()?;
    let is_done = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let ask = |mut client| {
            scope.spawn(move || {
                let (mut asked, mut longest) = (0, Duration::ZERO);
                while !is_done.load(Ordering::Relaxed) {
                    let began = Instant::now();
                    ensure!(factor(&mut client, "total", asked)? == Some(1));
                    (asked, longest) = (asked + 1, longest.max(began.elapsed()));
                    std::thread::sleep(Duration::from_millis(50));
                }
                println!("{asked} scenarios, of which the longest took {longest:?}");
                Ok(())
            })
        };
        let askers: Vec<_> = clients.into_iter().map(ask).collect();
        let acted = act(service);
        is_done.store(true, Ordering::Relaxed);
        askers.into_iter().try_for_each(|asker| asker.join().unwrap()).and(acted)
    })
}

/// That of a node which has just been paused. A rename that it had begun may still take a file from under `cp`.
fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    for _ in 0..COPIES_TRIED_MAX {
        if Command::new("cp").arg("-a").args([from, to]).status()?.success() {
            return Ok(());
        }
        fs::remove_dir_all(to)?;
    }
    anyhow::bail!("{} cannot be copied", from.display())
}

#[test]
fn any_two_nodes_may_pause() -> Result<()> {
    let service = start(WHATIF, NODES)?;
    for (first, second) in (0..NODES).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let asked = (1..NODES).map(|step| (first + step) % NODES).find(|&node| node != second).unwrap();
        let mut client = service.connect(asked)?;
        [first, second].into_iter().try_for_each(|node| service.pause(node))?;
        assert_eq!(factor(&mut client, "total", first as i64)?, Some(1), "with {first} and {second} paused");
        [first, second].into_iter().try_for_each(|node| service.resume(node))?;
    }
    await_health(&service, 0)
}

#[test]
fn two_voters_at_a_time_are_lost_for_good_and_replaced() -> Result<()> {
    let mut service = start(WHATIF, NODES)?;
    under_load(&mut service, &[10, 11], |service| {
        for round in 0..3 {
            // The founder leads at first. The second pair is paused for good, which looks different from dead.
            for node in voters(service, 11)?.into_iter().filter(|&node| node < 10).take(2) {
                if round == 1 { service.pause(node)? } else { service.wipe(node)? }
            }
            service.connect(10)?.execute(&capture("later", round + 2))?;
            assert_eq!(factors(service, [10, 11], "later")?, [Some(round + 2)]);
            await_health(service, 11)?;
        }
        Ok(())
    })
}

#[test]
fn every_node_is_wiped_in_turn_two_at_a_time() -> Result<()> {
    let mut service = start(WHATIF, NODES)?;
    for pair in (0..NODES).step_by(2).map(|node| [node, node + 1]) {
        let other = (pair[1] + 1) % NODES;
        under_load(&mut service, &[other], |service| {
            pair.into_iter().try_for_each(|node| service.wipe(node))?;
            pair.into_iter().try_for_each(|node| service.restart(node))?;
            assert_eq!(factors(service, pair, "total")?, [Some(1)]);
            await_health(service, other)
        })?;
    }
    Ok(())
}

#[test]
fn a_paused_node_never_answers_from_a_capture_that_was_replaced_or_dropped() -> Result<()> {
    let service = start(WHATIF, 5)?;
    let (mut writer, mut sleeper) = (service.connect(0)?, service.connect(4)?);
    for (statement, expected) in [(capture("total", 2), Some(2)), ("DROP CAPTURE total".into(), None)] {
        await_health(&service, 0)?;
        assert!(factor(&mut sleeper, "total", 0)?.is_some());
        service.pause(4)?;
        writer.execute(&statement)?;
        service.resume(4)?;
        assert_eq!(factor(&mut sleeper, "total", 0)?, expected);
    }
    Ok(())
}

#[test]
fn a_capture_that_is_listed_as_interrupted_never_commits() -> Result<()> {
    let service = start(WHATIF, 5)?;
    await_health(&service, 0)?;
    let (mut watcher, mut sleeper) = (service.connect(0)?, service.connect(4)?);
    let slow = "CREATE CAPTURE slow AS SELECT max(md5(repeat((a.id + b.id)::text, 200))) FROM numbers a, numbers b";
    let capturing = std::thread::spawn(move || sleeper.run(slow));
    let mut is_listed_as = |state: &str| {
        let listed = format!("SELECT count(*) > 0 FROM whatif.captures WHERE name = 'slow' AND state = '{state}'");
        watcher.execute(&listed).is_ok_and(|rows| rows.scalar() == Some("t"))
    };
    crate::governing::eventually("it runs", || is_listed_as("running"));
    service.pause(4)?;
    crate::governing::eventually("it is given up", || is_listed_as("failed"));
    service.resume(4)?;
    assert_eq!(capturing.join().unwrap()?.err().map(|refusal| refusal.code).as_deref(), Some("40001"));
    assert!(!is_listed_as("committed"));
    Ok(())
}

#[test]
fn a_scenario_is_refused_while_all_copies_of_a_shard_are_away() -> Result<()> {
    let mut service = start(WHATIF, NODES)?;
    let staying = five_voters(&service)?;
    let away: Vec<_> = (0..NODES).filter(|node| !staying.contains(node)).collect();
    away.iter().try_for_each(|&node| service.kill(node))?;
    let refusal = service.connect(staying[0])?.run(&scenario("total", 1))?.unwrap_err();
    assert_eq!(refusal.code, "WI002", "{refusal:?}");
    away.iter().try_for_each(|&node| service.restart(node))?;
    // A shard's copies are away until one of its nodes has started, which may be long after the first of all has.
    away.iter().try_for_each(|&node| service.connect(node).map(drop))?;
    assert_eq!(factors(&service, away, "total")?, [Some(1)]);
    Ok(())
}

#[test]
fn a_crash_at_any_step_of_a_commit_leaves_the_capture_whole_everywhere_or_nowhere() -> Result<()> {
    let mut service = start(WHATIF, 6)?;
    let steps = [("staged", false), ("secured", false), ("manifest", false), ("swapped", true), ("announced", true)];
    for (step, is_committed) in steps {
        service.restart_with(5, &[("FAILPOINTS", &format!("commit::{step}=return"))])?;
        let name = format!("at_{step}");
        assert!(service.connect(5)?.run(&capture(&name, 3)).is_err(), "the node did not crash at {step}");
        let expected = [is_committed.then_some(3)];
        assert_eq!(factors(&service, 0..5, &name)?, expected, "after a crash at {step}");
        service.restart(5)?;
        let state = format!("SELECT state FROM whatif.captures WHERE name = '{name}'");
        await_answer(&service, 5, &state, if is_committed { "committed" } else { "failed" })?;
        assert_eq!(factors(&service, 0..6, &name)?, expected, "after a restart at {step}");
    }
    Ok(())
}

/// Two voters come back with old disks, and the other three with logs that end at different places.
#[test]
fn everything_returns_after_a_power_cut_with_two_disks_old_or_wiped() -> Result<()> {
    let mut service = start(WHATIF, 7)?;
    for (round, is_wiped) in [[false, false], [false, true], [true, true]].into_iter().enumerate() {
        let (voters, factor) = (voters(&service, 6)?, round as i64 + 2);
        let via = peer_address(&service, voters[2])?;
        let backups = [0, 1].map(|voter| service.folder().join(format!("backup-{round}-{voter}")));
        for (&voter, backup) in voters.iter().zip(&backups) {
            service.pause(voter)?;
            copy_folder(service.data(voter), backup)?;
            service.resume(voter)?;
        }
        // This one misses the write, so with the two old disks it makes a quorum that has never heard of it.
        service.pause(voters[4])?;
        let mut writer = service.connect(voters[2])?;
        writer.send(&capture("total", factor))?;
        let mut watcher = service.connect(voters[3])?;
        watcher.execute("SET unreachable_timeout = '60s'")?;
        while self::factor(&mut watcher, "total", 0)? != Some(factor) {}
        (0..7).try_for_each(|node| service.kill(node))?;
        for ((&voter, backup), is_wiped) in voters.iter().zip(&backups).zip(is_wiped) {
            service.wipe(voter)?;
            if !is_wiped {
                fs::rename(backup, service.data(voter))?;
            }
        }
        let resumptions = |service: &Service| service.log().matches(r#"resumes from its disk","voters":6"#).count();
        let earlier = resumptions(&service);
        [voters[0], voters[1], voters[4]].into_iter().try_for_each(|node| service.restart(node))?;
        std::thread::sleep(Duration::from_secs(4));
        let later = (0..7).filter(|node| ![voters[0], voters[1], voters[4]].contains(node));
        later.into_iter().try_for_each(|node| service.restart(node))?;
        if is_wiped.contains(&true) {
            // The paused voter's successor may have just got its vote. Four of six voters can prove that one lost disk hides nothing.
            let has_proof = || !is_wiped[0] && resumptions(&service) >= earlier + 4;
            recover_on_request_unless(&service, &via, has_proof)?;
        }
        assert_eq!(factors(&service, 0..7, "total")?, [Some(factor)]);
        await_health(&service, 6)?;
    }
    Ok(())
}

/// Nodes 0 to 4 are the seeds and the first voters. Three of them come back, and none knows of the voters on 5 and 6.
#[test]
fn replaced_voters_and_an_old_disk_do_not_bring_back_an_old_catalog() -> Result<()> {
    let mut service = start(WHATIF, 7)?;
    await_health(&service, 5)?;
    ensure!(voters(&service, 5)? == [0, 1, 2, 3, 4]);
    let backup = service.folder().join("backup");
    service.pause(1)?;
    copy_folder(service.data(1), &backup)?;
    service.resume(1)?;
    [2, 4].into_iter().try_for_each(|node| service.kill(node))?;
    await_answer(&service, 5, "SELECT count(*) FROM whatif.nodes WHERE voter", "5")?;
    service.connect(5)?.execute(&capture("total", 2))?;

    [0, 3].into_iter().try_for_each(|node| service.kill(node))?;
    service.wipe(1)?;
    fs::rename(backup, service.data(1))?;
    [1, 2, 4].into_iter().try_for_each(|node| service.restart(node))?;
    // Longer than silent voters are waited for.
    std::thread::sleep(Duration::from_secs(25));
    // Were all three to resume, it would be a race whether they or the new voters elect a leader first.
    assert!(service.log().matches("resumes from its disk").count() <= 1, "{}", service.log_tail());
    [0, 3].into_iter().try_for_each(|node| service.restart(node))?;
    await_health(&service, 2)?;
    assert_eq!(factors(&service, 0..7, "total")?, [Some(2)]);
    Ok(())
}

/// The voters on 5, 6 and 7 have a leader, so they have nothing to ask of the three that return, who have never heard of them.
#[test]
fn former_voters_that_return_together_do_not_resume_beside_their_successors() -> Result<()> {
    let mut service = start(WHATIF, 8)?;
    await_health(&service, 5)?;
    ensure!(voters(&service, 5)? == [0, 1, 2, 3, 4]);
    let backup = service.folder().join("backup");
    service.pause(1)?;
    copy_folder(service.data(1), &backup)?;
    service.resume(1)?;
    for (lost, successors) in [(&[2, 4][..], "2"), (&[1], "3")] {
        lost.iter().try_for_each(|node| service.kill(*node))?;
        let new = service.addresses()[5..].join("', '");
        let query = format!("SELECT count(*) FROM whatif.nodes WHERE voter AND sql IN ('{new}')");
        await_answer(&service, 5, &query, successors)?;
    }
    service.connect(5)?.execute("CREATE TABLE later (n bigint)")?;

    [0, 3].into_iter().try_for_each(|node| service.kill(node))?;
    // Until they have elected a leader, the successors ask the seeds anyway.
    std::thread::sleep(Duration::from_secs(10));
    service.wipe(1)?;
    fs::rename(backup, service.data(1))?;
    [1, 2, 4].into_iter().try_for_each(|node| service.restart(node))?;
    // Longer than silent voters are waited for.
    std::thread::sleep(Duration::from_secs(30));
    assert!(!service.log().contains("resumes from its disk"), "{}", service.log_tail());
    [0, 3].into_iter().try_for_each(|node| service.restart(node))?;
    await_health(&service, 2)?;
    (0..8).try_for_each(|node| service.connect(node)?.execute("SELECT * FROM later").map(drop))
}

#[test]
fn damaged_copies_are_never_read_and_are_made_again() -> Result<()> {
    let service = start(WHATIF, 5)?;
    for (node, is_cut) in [(1, false), (2, true)] {
        let mut damaged = 0;
        for file in fs::read_dir(service.data(node).join("store/segments"))? {
            let path = file?.path();
            let mut content = match fs::read(&path) {
                // The node is running, and collects the segments that no manifest lists.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => continue,
                content => content?,
            };
            let middle = content.len() / 2;
            if is_cut {
                content.truncate(middle)
            } else {
                content[middle] ^= 1
            }
            fs::write(path, content)?;
            damaged += 1;
        }
        assert!(damaged > 0);
    }
    assert_eq!(factors(&service, 0..5, "total")?, [Some(1)]);
    await_health(&service, 0)?;
    [3, 4].into_iter().try_for_each(|node| service.pause(node))?;
    assert_eq!(factors(&service, 0..3, "total")?, [Some(1)]);
    Ok(())
}

/// A store through a mapping changes a file's times only when it is the first to its page, so the later ones leave no trace.
#[test]
fn rot_under_a_running_node_is_never_read() -> Result<()> {
    const ROT_FROM_BYTES: u64 = 64 << 10;
    let service = Service::start(WHATIF, 5)?;
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE noisy (home integer, id bigint, amount bigint) DISTRIBUTED BY (home)")?;
    let noise = |number: i64| (number * number).wrapping_mul(0x61c8_8646_80b5_83eb) >> 24;
    let rows = String::from_iter((0..1_000_000).map(|n| format!("{},{},{}\n", n % 20, noise(n + 1), noise(n))));
    ensure!(client.copy("noisy", rows.as_bytes())?.is_ok());
    client.execute("SET merge_limit_terms = 0")?;
    client.execute("CREATE CAPTURE sums AS SELECT sum(amount) FROM noisy ALLOW (UPDATE noisy SET amount)")?;
    let expected = (0..1_000_000).map(|n| noise(n) + noise(n + 1)).sum::<i64>().to_string();
    let ask_all = || -> Result<()> {
        let scenario = "WHAT IF (UPDATE noisy SET amount = amount + id) SELECT * FROM sums";
        for (node, query) in itertools::iproduct!(0..5, [scenario, "SELECT sum(amount + id) FROM noisy"]) {
            assert_eq!(service.connect(node)?.execute(query)?.scalar(), Some(&*expected));
        }
        await_health(&service, 0)
    };

    let mut mappings = vec![];
    for node in [1, 2] {
        for file in fs::read_dir(service.data(node).join("store/segments"))? {
            let Ok(file) = fs::File::options().read(true).write(true).open(file?.path()) else { continue };
            if file.metadata()?.len() >= ROT_FROM_BYTES {
                // SAFETY: nodes never write to or shorten a segment.
                mappings.push(unsafe { memmap2::MmapMut::map_mut(&file)? });
            }
        }
    }
    assert!(!mappings.is_empty());
    for flipped in [0, 1] {
        for mapping in &mut mappings {
            let middle = mapping.len() / 2;
            mapping[middle] ^= std::hint::black_box(flipped);
        }
        ask_all()?;
    }
    let found = |node| fs::read_dir(service.data(node).join("store/quarantine")).map_or(0, Iterator::count);
    assert!(found(1) + found(2) > 0, "no read met the rot");
    Ok(())
}

#[test]
fn damage_to_a_wide_table_while_its_node_is_down_is_never_read() -> Result<()> {
    let mut service = Service::start(WHATIF, 5)?;
    let mut client = service.connect(0)?;
    client.execute("CREATE TABLE wide (home integer, amount bigint, padding text) DISTRIBUTED BY (home)")?;
    let noise = |number: i64| (number * number).wrapping_mul(0x61c8_8646_80b5_83eb) >> 24;
    let padding = |number| String::from_iter((0..400).map(|at| format!("{:x}", noise(number * 400 + at) as u32)));
    let rows = String::from_iter((0..8 * ROWS).map(|n| format!("{},{},{}\n", n % 10, noise(n), padding(n))));
    ensure!(client.copy("wide", rows.as_bytes())?.is_ok());
    let sum = (0..8 * ROWS).map(noise).sum::<i64>().to_string();

    // In the column that is read, in the padding, and in the footer.
    let places: [fn(usize) -> usize; 3] = [|_| 1000, |bytes| bytes / 2, |bytes| bytes - 100];
    for place in places {
        await_health(&service, 0)?;
        let mut damaged = 0;
        for node in [1, 2] {
            service.kill(node)?;
            for checks in fs::read_dir(service.data(node).join("store/checks"))? {
                let path = service.data(node).join("store/segments").join(checks?.file_name());
                let Ok(mut content) = fs::read(&path) else { continue };
                let at = place(content.len());
                content[at] ^= 1;
                fs::write(path, content)?;
                damaged += 1;
            }
        }
        assert!(damaged > 0);
        [1, 2].into_iter().try_for_each(|node| service.restart(node))?;
        for node in [1, 2, 0] {
            assert_eq!(service.connect(node)?.execute("SELECT sum(amount) FROM wide")?.scalar(), Some(&*sum));
        }
    }
    Ok(())
}

#[test]
fn a_node_that_hardly_runs_is_put_aside_until_it_is_well() -> Result<()> {
    let service = start(WHATIF, 5)?;
    let is_well = AtomicBool::new(false);
    let state = format!("SELECT state FROM whatif.nodes WHERE sql = '{}'", service.addresses()[4]);
    let answers = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_well.load(Ordering::Relaxed) {
                service.pause(4).unwrap();
                std::thread::sleep(Duration::from_millis(485));
                service.resume(4).unwrap();
                std::thread::sleep(Duration::from_millis(15));
            }
        });
        let answers = await_answer(&service, 0, &state, "limping").and_then(|()| {
            await_answer(&service, 0, "SELECT nodes_up FROM whatif.health", "4")?;
            service.connect(0)?.execute(&capture("total", 2))?;
            factors(&service, 0..4, "total")
        });
        is_well.store(true, Ordering::Relaxed);
        answers
    })?;
    assert_eq!(answers, [Some(2)]);
    assert_eq!(factors(&service, [4], "total")?, [Some(2)]);
    await_answer(&service, 0, &state, "up")?;
    await_health(&service, 0)
}

#[test]
fn a_full_disk_costs_no_copy_and_no_answer() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    service.restart_with(4, &[("FAILPOINTS", "store::write=return")])?;
    service.connect(4)?;
    let mut client = service.connect(0)?;
    client.execute("SET merge_limit_terms = 0")?;
    client.execute(&capture("later", 2))?;
    assert_eq!(factors(&service, 0..5, "later")?, [Some(2)]);
    service.connect(4)?.execute("CREATE TABLE sent_there AS SELECT 7")?;
    assert_eq!(client.execute("SELECT * FROM sent_there")?.golden_rows(), [["7"]]);
    service.restart(4)?;
    await_health(&service, 0)
}

#[test]
fn five_nodes_with_two_lost_only_answer_until_one_returns_or_is_retired() -> Result<()> {
    let mut service = start(WHATIF, 5)?;
    let mut client = service.connect(0)?;
    let (via, lost) = (peer_address(&service, 0)?, peer_address(&service, 4)?);
    under_load(&mut service, &[1], |service| {
        [3, 4].into_iter().try_for_each(|node| service.wipe(node))?;
        assert_eq!(client.run(&capture("later", 2))?.unwrap_err().code, "WI002");

        service.restart(3)?;
        await_answer(service, 0, "SELECT count(*) FROM whatif.nodes WHERE voter", "4")?;
        client.execute(&capture("later", 3))?;

        service.wipe(3)?;
        retire(service, &[&lost, "--via", &via])?;
        await_health(service, 0)?;
        client.execute(&capture("later", 4))?;
        assert_eq!(factors(service, 0..3, "later")?, [Some(4)]);
        Ok(())
    })
}

#[test]
fn a_node_that_has_retired_can_join_again_the_moment_that_it_exits() -> Result<()> {
    let mut service = start(WHATIF, 4)?;
    service.restart(3)?;
    let peer = peer_address(&service, 3)?;
    retire(&service, &[&peer])?;
    assert!(service.wait_for_exit(3)?.success());
    service.wipe(3)?;
    service.restart(3)?;
    await_answer(&service, 3, "SELECT count(*) FROM whatif.nodes WHERE state = 'up' AND shards > 0", "4")
}

#[test]
fn a_node_that_retires_leaves_no_file_of_any_table() -> Result<()> {
    let mut service = start(WHATIF, 4)?;
    service.restart(3)?;
    let set_up = "CREATE TABLE people (name text) DISTRIBUTED REPLICATED; INSERT INTO people VALUES ('Jane Roe')";
    service.connect(3)?.execute(set_up)?;
    retire(&service, &[&peer_address(&service, 3)?])?;
    assert!(service.wait_for_exit(3)?.success());
    let left = fs::read_dir(service.data(3).join("store/segments"))?.count();
    ensure!(left == 0, "{left} files are left\n{}", service.log_tail());
    await_answer(&service, 0, "TABLE people", "Jane Roe")
}

#[test]
fn a_node_retires_beside_temporary_tables_and_stays_away_at_its_next_start() -> Result<()> {
    let mut service = start(WHATIF, 4)?;
    service.restart(3)?;
    let mut sessions = [service.connect(0)?, service.connect(3)?];
    for session in &mut sessions {
        session.execute("CREATE TEMP TABLE list AS SELECT id FROM numbers")?;
    }
    retire(&service, &[&peer_address(&service, 3)?])?;
    assert!(service.wait_for_exit(3)?.success());
    assert_eq!(sessions[0].execute("SELECT count(*) FROM list")?.scalar(), Some(&*ROWS.to_string()));

    service.restart(3)?;
    assert!(service.wait_for_exit(3)?.success());
    await_answer(&service, 0, "SELECT count(*) FROM whatif.nodes", "3")
}

#[test]
fn health_misses_the_files_of_a_temporary_table_for_as_long_as_it_has_them() -> Result<()> {
    let service = Service::start(WHATIF, 1)?;
    let mut session = service.connect(0)?;
    session.execute("CREATE TEMP TABLE list AS SELECT 1 AS id")?;
    await_health(&service, 0)?;
    fs::read_dir(service.data(0).join("store/segments"))?.try_for_each(|file| fs::remove_file(file?.path()))?;
    assert_ne!(session.execute("SELECT under_replicated FROM whatif.health")?.scalar(), Some("0"));
    session.execute("TRUNCATE list")?;
    await_health(&service, 0)
}

#[test]
fn a_start_clears_only_the_spills_from_the_scratch_folder() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    let scratch = service.data(0).join("scratch");
    let spills = Vec::from_iter(fs::read_dir(&scratch)?.flatten().map(|entry| entry.path()));
    fs::write(scratch.join("notes.txt"), "mine")?;
    service.restart(0)?;
    service.connect(0)?;
    assert!(scratch.join("notes.txt").try_exists().unwrap());
    assert!(!spills.is_empty() && spills.iter().all(|spill| !spill.try_exists().unwrap()));
    Ok(())
}

#[test]
fn a_voter_retires_and_joins_again_and_a_stranger_is_turned_away() -> Result<()> {
    let mut service = start(WHATIF, 6)?;
    let peer = service.connect(5)?.execute("SELECT min(address) FROM whatif.nodes")?.scalar().unwrap().to_owned();
    let whatif = |words: &[&str], folder: &Path| Command::new(WHATIF).args(words).arg(folder).output();
    let retire = ["cluster", "retire", &peer, "--credentials"];
    let strangers = service.folder().join("strangers");
    assert!(whatif(&["cluster", "credentials"], &strangers)?.status.success());
    assert!(!whatif(&retire, &strangers)?.status.success());
    assert!(!Command::new(WHATIF).args(&retire[..3]).output()?.status.success());

    under_load(&mut service, &[5], |service| {
        assert!(whatif(&retire, &service.data(0).with_file_name("credentials"))?.status.success());
        await_answer(service, 5, "SELECT count(*) FROM whatif.nodes", "5")?;
        await_health(service, 5)?;
        service.wipe(0)?;
        service.restart(0)?;
        await_answer(service, 5, "SELECT count(*) FROM whatif.nodes WHERE shards >= 10", "6")?;
        await_health(service, 5)
    })
}
