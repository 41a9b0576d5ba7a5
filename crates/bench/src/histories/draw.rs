//! Draws a history from a seed: some tables and what is built on them, then events, each followed by questions.
//!
//! There are few names, so that each passes through several hands. They end in the seed, so that histories can share a
//! service. Every number is drawn afresh from a wide range, so that no two tables, columns or statements give the same.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::query::{COLUMNS, Tenths, bare};
use super::statement::{Alteration, Kind, Statement};
use super::world::{Column, Relation, Rows, Stop, World};

const EVENTS: std::ops::RangeInclusive<usize> = 6..=16;
const QUESTIONS_AN_EVENT: usize = 3;
const ROWS: usize = 4;

pub struct Draw {
    pub rng: StdRng,
    seed: u64,
    /// As it is if all that has been drawn is accepted.
    pub world: World,
    history: Vec<Statement>,
}

/// None stands for an event that the world has no room for.
type Event = fn(&mut Draw) -> Option<()>;

const TRANSACTIONAL: [(u32, Event); 11] = [
    (4, Draw::create_table),
    (7, Draw::rename),
    (5, Draw::swap),
    (10, Draw::reload),
    (9, Draw::alter_column),
    (5, Draw::swap_columns),
    (4, Draw::replace_column),
    (4, Draw::drop_relation),
    (4, Draw::write),
    (7, Draw::create_view),
    (2, Draw::shadow),
];
const OTHERS: [(u32, Event); 10] = [
    (7, Draw::create_capture),
    (6, Draw::create_scenario),
    (11, |it| it.with_name(Kind::Capture, Statement::RefreshCapture)),
    (3, |it| it.with_scenario(Statement::RefreshScenario)),
    (1, |it| it.with_scenario(Statement::DropScenario)),
    (4, |it| it.with_name(Kind::Table, Statement::Purge)),
    (3, Draw::allow),
    (3, Draw::set_path),
    (1, Draw::remake_schema),
    (5, Draw::transaction),
];

pub fn history(seed: u64) -> Vec<Statement> {
    let mut draw = Draw { rng: StdRng::seed_from_u64(seed), seed, world: World::default(), history: vec![] };
    draw.take(Statement::CreateSchema(draw.named("east")));
    let start: [(u32, Event); 9] = [
        (100, Draw::create_table),
        (80, Draw::create_table),
        (20, Draw::create_table),
        (30, Draw::create_view),
        (100, Draw::create_scenario),
        (100, Draw::create_capture),
        (30, Draw::create_capture),
        (40, Draw::create_scenario),
        (60, Draw::create_view),
    ];
    for (percent, event) in start {
        draw.chance(percent).then(|| event(&mut draw));
    }
    for _ in 0..draw.rng.random_range(EVENTS) {
        draw.event(&[&TRANSACTIONAL[..], &OTHERS].concat());
    }
    draw.history
}

impl Draw {
    pub fn chance(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    pub fn pick<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        options.into_iter().choose(&mut self.rng)
    }

    pub fn number(&mut self) -> Tenths {
        self.rng.random_range(10..100_000)
    }

    pub fn relation(&mut self, kinds: &[Kind]) -> Option<Relation> {
        self.world.relations.values().filter(|it| kinds.contains(&it.kind())).choose(&mut self.rng).cloned()
    }

    pub fn scenario(&mut self) -> Option<String> {
        self.world.scenarios.keys().choose(&mut self.rng).cloned()
    }

    /// A name as a user would write it. Now and then it lacks a schema that it needs.
    pub fn written(&mut self, whole: &str) -> String {
        let is_on_path = self.world.candidates(bare(whole)).iter().any(|it| it == whole);
        let is_found = is_on_path && self.world.find(bare(whole)).is_none_or(|(_, it)| it.name == whole);
        if self.chance(if is_found { 85 } else { 15 }) { bare(whole) } else { whole }.into()
    }

    fn event(&mut self, events: &[(u32, Event)]) {
        while events.choose_weighted(&mut self.rng, |it| it.0).expect("they have weights").1(self).is_none() {}
        let questions: Vec<_> =
            (0..QUESTIONS_AN_EVENT * 4).filter_map(|_| self.question()).take(QUESTIONS_AN_EVENT).collect();
        self.history.extend(questions);
    }

    /// Adds a statement that has an effect, and a few of those that must be refused.
    fn take(&mut self, statement: Statement) -> Option<()> {
        let mut after = self.world.clone();
        match after.perform(&statement) {
            Ok(None) => self.world = after,
            Ok(Some(_)) if self.chance(50) => {}
            Err(Stop::Refused(_)) if self.chance(15) => {}
            _ => return None,
        }
        self.history.push(statement);
        Some(())
    }

    fn named(&self, stem: &str) -> String {
        format!("{stem}{}", self.seed)
    }

    fn schema(&mut self) -> String {
        if self.chance(20) { self.named("east") } else { "public".into() }
    }

    /// Mostly one of the kind's own names.
    fn new_name(&mut self, kind: Kind) -> Option<String> {
        let stems = match kind {
            _ if self.chance(8) => "tuwvqmn",
            Kind::Table => "tuw",
            Kind::View => "vq",
            Kind::Capture => "mn",
        };
        let stem = self.pick(stems.chars())?;
        Some(format!("{}.{stem}{}", self.schema(), self.seed))
    }

    fn with_name(&mut self, kind: Kind, statement: fn(String) -> Statement) -> Option<()> {
        let name = self.relation(&[kind])?.name;
        let name = self.written(&name);
        self.take(statement(name))
    }

    fn with_scenario(&mut self, statement: fn(String) -> Statement) -> Option<()> {
        let name = self.scenario()?;
        self.take(statement(name))
    }

    fn alter(&mut self, kind: Kind, name: &str, alteration: Alteration) -> Option<()> {
        self.take(Statement::Alter(kind, name.into(), alteration))
    }

    fn new_column(&mut self, name: &str) -> Column {
        let default = self.chance(70).then(|| self.number() / 10 * 10);
        Column { name: name.into(), id: None, is_decimal: self.chance(30), default }
    }

    /// Makes a table with these columns, mostly in this order.
    fn table(&mut self, name: String, mut columns: Vec<&str>, is_temporary: bool) -> Option<()> {
        if self.chance(25) {
            columns.shuffle(&mut self.rng);
        }
        let columns: Vec<_> = columns.iter().map(|name| Column { default: None, ..self.new_column(name) }).collect();
        let cells = (0..ROWS).map(|_| columns.iter().map(|it| it.assigned(Some(self.number()))).collect()).collect();
        let is_replicated = self.chance(40);
        self.take(Statement::CreateTable { name, is_temporary, is_replicated, rows: Rows { columns, cells } })
    }

    fn create_table(&mut self) -> Option<()> {
        let (name, first) = (self.new_name(Kind::Table)?, if self.chance(75) { 0 } else { 2 });
        self.table(name, COLUMNS[first..first + 3].to_vec(), false)
    }

    fn shadow(&mut self) -> Option<()> {
        let name = self.relation(&[Kind::Table, Kind::View, Kind::Capture])?.name;
        self.table(bare(&name).into(), COLUMNS[..3].to_vec(), true)
    }

    fn rename(&mut self) -> Option<()> {
        let kinds = if self.chance(5) { &[Kind::Capture][..] } else { &[Kind::Table, Kind::View] };
        let relation = self.relation(kinds)?;
        let alteration = match self.chance(75) {
            true => Alteration::Rename(bare(&self.new_name(relation.kind())?).into()),
            false => Alteration::SetSchema(self.pick([self.named("east"), "public".into()])?),
        };
        let name = self.written(&relation.name);
        self.alter(relation.kind(), &name, alteration)
    }

    /// Gives a relation another name in its schema, and returns that whole.
    fn call(&mut self, kind: Kind, whole: &str, to: &str) -> Option<String> {
        self.alter(kind, whole, Alteration::Rename(to.into()))
            .map(|()| whole.replace(&format!(".{}", bare(whole)), &format!(".{to}")))
    }

    fn swap(&mut self) -> Option<()> {
        let kinds = if self.chance(75) { &[Kind::Table][..] } else { &[Kind::Table, Kind::View] };
        let one = self.relation(kinds)?;
        let other = self.relation(kinds).filter(|it| it.name != one.name)?;
        let aside = self.call(one.kind(), &one.name, &self.named("aside"))?;
        self.call(other.kind(), &other.name, bare(&one.name))?;
        self.call(one.kind(), &aside, bare(&other.name)).map(drop)
    }

    /// Puts a new table in an old one's place, in each of the ways that loaders have.
    fn reload(&mut self) -> Option<()> {
        let old = self.relation(&[Kind::Table]).filter(|it| !it.is_temporary())?;
        let (name, columns) = (&old.name, old.columns());
        let columns = columns.iter().map(|it| &*it.name).collect();
        let drop = |name: &str| Statement::Drop { kind: Kind::Table, name: name.into(), cascades: true };
        if self.chance(30) {
            self.take(drop(name))?;
            return self.table(name.clone(), columns, false);
        }
        let (new, aside) = (format!("{name}_new"), format!("{name}_old"));
        self.table(new.clone(), columns, false)?;
        if self.world.find(&aside).is_some() {
            self.take(drop(&aside))?;
        }
        self.call(Kind::Table, name, bare(&aside))?;
        self.call(Kind::Table, &new, bare(name))?;
        if self.chance(40) { self.take(drop(&aside)) } else { Some(()) }
    }

    /// A table, one of its columns, and a name that none of them has.
    fn column(&mut self) -> Option<(Relation, String, String)> {
        let table = self.relation(&[Kind::Table])?;
        let columns = table.columns();
        let free = self.pick(COLUMNS.iter().filter(|name| columns.iter().all(|it| it.name != **name))).unwrap_or(&"f");
        Some((table, self.pick(columns)?.name, free.to_string()))
    }

    fn alter_column(&mut self) -> Option<()> {
        let (table, column, free) = self.column()?;
        let alteration = match self.rng.random_range(0..10) {
            0..4 => Alteration::RenameColumn(column, free),
            4..6 => Alteration::AddColumn(self.new_column(&free)),
            6..8 => Alteration::DropColumn(column),
            _ => Alteration::Retype { column, is_decimal: self.chance(60) },
        };
        self.alter(Kind::Table, &table.name, alteration)
    }

    fn swap_columns(&mut self) -> Option<()> {
        let (table, one, free) = self.column()?;
        let other = self.pick(table.columns().into_iter().filter(|it| it.name != one))?.name;
        let renames = [(&one, &free), (&other, &one), (&free, &other)];
        renames.into_iter().try_for_each(|(from, to)| {
            self.alter(Kind::Table, &table.name, Alteration::RenameColumn(from.clone(), to.clone()))
        })
    }

    /// Gives a column's name to a new column, or to another of the table.
    fn replace_column(&mut self) -> Option<()> {
        let (table, name, free) = self.column()?;
        let other = self.pick(table.columns().into_iter().filter(|it| it.name != name))?.name;
        let away = self.pick([Alteration::DropColumn(name.clone()), Alteration::RenameColumn(name.clone(), free)])?;
        let new = Alteration::AddColumn(self.new_column(&name));
        let instead = self.pick([new, Alteration::RenameColumn(other, name)])?;
        [away, instead].into_iter().try_for_each(|it| self.alter(Kind::Table, &table.name, it))
    }

    fn drop_relation(&mut self) -> Option<()> {
        let relation = self.relation(&[Kind::Table, Kind::View, Kind::Capture])?;
        let (kind, name) = (relation.kind(), self.written(&relation.name));
        let cascades = kind != Kind::Capture && self.chance(60);
        self.take(Statement::Drop { kind, name, cascades })
    }

    fn write(&mut self) -> Option<()> {
        let table = self.relation(&[Kind::Table])?;
        let change = self.change(&table)?;
        self.take(Statement::Write(change))
    }

    fn create_view(&mut self) -> Option<()> {
        let select =
            if self.chance(35) { self.plain_select() } else { self.asking_select().or_else(|| self.plain_select()) }?;
        let name = self.new_name(Kind::View)?;
        self.take(Statement::CreateView { name, select })
    }

    fn create_capture(&mut self) -> Option<()> {
        let mut select = self.plain_select()?;
        self.world.bind_select(&mut select).ok()?;
        let classes = self.classes(&self.world.inputs(&select).ok()?);
        let name = self.new_name(Kind::Capture)?;
        self.take(Statement::CreateCapture { name, select, classes })
    }

    fn allow(&mut self) -> Option<()> {
        let relation = self.relation(&[Kind::Capture])?;
        let classes = self.classes(&relation.capture()?.pinned);
        let class = self.pick(classes)?;
        self.take(Statement::Allow(relation.name, class))
    }

    fn create_scenario(&mut self) -> Option<()> {
        let (stem, lines) = (self.pick(["rise", "cut"])?, self.lines(None, 12)?);
        self.take(Statement::CreateScenario { name: self.named(stem), lines })
    }

    fn set_path(&mut self) -> Option<()> {
        let (east, public) = (self.named("east"), String::from("public"));
        let path = self.pick([vec![east.clone(), public.clone()], vec![public.clone(), east], vec![public]])?;
        self.take(Statement::SetPath(path))
    }

    fn remake_schema(&mut self) -> Option<()> {
        self.take(Statement::DropSchema(self.named("east")))?;
        self.take(Statement::CreateSchema(self.named("east")))
    }

    fn transaction(&mut self) -> Option<()> {
        self.take(Statement::Begin)?;
        (0..self.rng.random_range(1..=2)).for_each(|_| self.event(&TRANSACTIONAL));
        let end = self.pick([Statement::Commit, Statement::Rollback])?;
        self.take(end)
    }
}
