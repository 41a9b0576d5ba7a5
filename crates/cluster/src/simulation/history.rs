//! What the clients sent and saw, held to the promises.

use std::collections::BTreeSet;

use tokio::time::Instant;

use super::client::NAMES;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Append,
    Replace,
    Drop,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Acknowledged(Instant),
    Refused,
    Unknown,
}

#[derive(Debug)]
struct Write {
    name: &'static str,
    kind: Kind,
    began: Instant,
    ending: Ending,
}

#[derive(Debug)]
pub struct Read {
    pub name: &'static str,
    pub began: Instant,
    pub ended: Instant,
    /// Those of the writes that it saw; none if the name did not exist.
    pub numbers: Vec<u64>,
}

#[derive(Default)]
pub struct History {
    /// A write's number is its place here.
    writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// If present, a read that is too slow is noted here and does not end the run.
    pub slow_reads: Option<Vec<std::time::Duration>>,
}

impl Write {
    fn was_acknowledged_before(&self, instant: Instant) -> bool {
        matches!(self.ending, Ending::Acknowledged(at) if at < instant)
    }
}

impl History {
    pub fn begin(&mut self, name: &'static str, kind: Kind) -> u64 {
        self.writes.push(Write { name, kind, began: Instant::now(), ending: Ending::Unknown });
        self.writes.len() as u64 - 1
    }

    pub fn end(&mut self, number: u64, ending: Ending) {
        self.writes[number as usize].ending = ending;
    }

    pub fn check(&self) {
        for read in &self.reads {
            let seen: Vec<_> = read.numbers.iter().map(|&number| &self.writes[number as usize]).collect();
            assert!(seen.iter().all(|write| write.ending != Ending::Refused), "{read:?} saw a refused write");
            assert_eq!(read.numbers.iter().collect::<BTreeSet<_>>().len(), seen.len(), "{read:?} saw a write twice");
            let of_name = || (0..).zip(&self.writes).filter(|(_, write)| write.name == read.name);
            let due = || of_name().filter(|(_, write)| write.was_acknowledged_before(read.began));
            if read.name == NAMES[0] {
                let mut earlier = self.reads.iter().filter(|it| it.name == read.name && it.ended < read.began);
                let vanished = earlier.find(|earlier| earlier.numbers.len() > read.numbers.len());
                assert!(vanished.is_none(), "{read:?} lacks an append that {vanished:?} saw");
                assert!(due().all(|(number, _)| read.numbers.contains(&number)), "{read:?} lacks an append");
                continue;
            }
            let is_current = |write: &Write| !due().any(|(_, later)| write.was_acknowledged_before(later.began));
            let explains_absence = |write: &Write| write.kind == Kind::Drop && write.ending != Ending::Refused;
            let is_right = match seen[..] {
                [] => due().next().is_none() || of_name().any(|(_, it)| explains_absence(it) && is_current(it)),
                [write] => is_current(write),
                _ => false,
            };
            assert!(is_right, "{read:?} is as if an acknowledged write had not happened");
        }
    }
}
