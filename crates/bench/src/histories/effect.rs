//! What each statement that is no question does to the world.

use super::query::{Change, Id, Name, Select, Source, bare, changes};
use super::reader::Reader;
use super::statement::{Alteration, Class, Kind, Statement};
use super::world::{Body, Capture, Relation, Relations, Rows, Stop, TEMPORARY, World, tables};

/// The reason for which the rules let a statement be refused, if they do.
pub type Excuse = Option<&'static str>;

const TAKEN: Stop = Stop::Refused("the name is taken");
/// A new capture may have such a class. After a refresh it would leave a declared scenario without effect.
const UNREAD: Stop = Stop::Refused("a class's table is not read");
const MISSING: Stop = Stop::Refused("nothing of the kind has the name");

impl World {
    /// After an error the world is to be thrown away.
    pub fn perform(&mut self, statement: &Statement) -> Result<Excuse, Stop> {
        let commits_itself = matches!(
            statement,
            Statement::CreateCapture { .. }
                | Statement::CreateScenario { .. }
                | Statement::Allow(..)
                | Statement::RefreshCapture(_)
                | Statement::RefreshScenario(_)
                | Statement::Purge(_)
                | Statement::Drop { kind: Kind::Capture, .. }
                | Statement::DropScenario(_)
                | Statement::DropSchema(_)
                | Statement::SetPath(_)
                | Statement::Begin
        );
        if commits_itself && self.before_transaction.is_some() {
            return Err(Stop::Unknown);
        }
        match statement.clone() {
            Statement::Ask(_) | Statement::WhyNot { .. } | Statement::Sources { .. } => {}
            Statement::Write(mut change) => {
                let id = self.id_of(Kind::Table, &change.table.text)?;
                let is_plain = self.bind_change(&mut change);
                self.relation(id).body = Body::Table(Reader::new(self).written(&change)?);
                return Ok((!is_plain).then_some("it names what is no lasting table"));
            }
            Statement::CreateTable { name, is_temporary, mut rows, .. } => {
                let name = if is_temporary { format!("{TEMPORARY}.{name}") } else { self.place(&name)? };
                if self.find(&name).is_some() {
                    return Err(TAKEN);
                }
                rows.columns.iter_mut().for_each(|column| column.id = Some(self.new_id()));
                self.put(name, Body::Table(rows))?;
            }
            Statement::CreateView { name, select } => return self.create_view(self.place(&name)?, select),
            Statement::CreateCapture { name, select, classes } => {
                let effect = self.capture(self.place(&name)?, select, classes);
                return effect.map_err(|stop| if stop == UNREAD { Stop::Unknown } else { stop });
            }
            Statement::CreateScenario { name, mut lines } => {
                let (id, is_whole) = (self.new_id(), self.bind_lines(&mut lines));
                changes(&mut lines).flat_map(Change::relations).for_each(Name::qualify);
                self.vague.extend((!is_whole).then_some(id));
                self.scenarios.insert(name, (id, lines.clone()));
                let excuse = Reader::new(self).excuse_for(|reader| reader.applied(&lines));
                return Ok(excuse.or((!is_whole).then_some("it names what is no lasting table")));
            }
            Statement::RefreshScenario(name) => {
                let lines = self.scenarios.get(&name).ok_or(MISSING)?.1.clone();
                return self.perform(&Statement::CreateScenario { name, lines });
            }
            Statement::RefreshCapture(name) => {
                let relation = self.find(&name).ok_or(MISSING)?.1;
                let Capture { select, classes, .. } = relation.capture().ok_or(MISSING)?.clone();
                return self.capture(relation.name.clone(), select, classes);
            }
            Statement::Allow(name, mut class) => {
                let id = self.id_of(Kind::Capture, &name)?;
                let mut capture = self.relations[&id].capture().ok_or(MISSING)?.clone();
                let written = names(&mut class).map(|(it, _)| it.text.clone()).unwrap_or_default();
                self.bind_class(&mut class, &capture.pinned).map_err(|_| Stop::Unknown)?;
                let today = names(&mut class).and_then(|(it, _)| Some((it.id?, self.find(&written)?.0)));
                let has_passed =
                    today.is_some_and(|(then, now)| then != now).then_some("the name has passed to another");
                let lacks_schema = (today.is_none() && self.candidates(&written).len() > 2)
                    .then_some("a former name lacks its schema");
                capture.classes.push(class);
                let excuse = (!self.has_versions(&capture) || self.vague.contains(&id))
                    .then_some("the pinned versions are gone");
                self.relation(id).body = Body::Capture(capture);
                return Ok(excuse.or(has_passed).or(lacks_schema));
            }
            Statement::Purge(name) => return Ok(self.purge(self.id_of(Kind::Table, &name)?)),
            Statement::Alter(kind, name, alteration) => {
                return self.alter(self.id_of(kind, &name).map_err(|_| Stop::Unknown)?, alteration);
            }
            Statement::Drop { kind, name, cascades } => {
                let id = self.id_of(kind, &name)?;
                if !cascades && !self.views_of(id).is_empty() {
                    return Err(Stop::Refused("a view depends on it"));
                }
                self.remove(id);
            }
            Statement::DropScenario(name) => drop(self.scenarios.remove(&name).ok_or(MISSING)?),
            Statement::CreateSchema(name) => self.schemas.insert(name).then_some(()).ok_or(TAKEN)?,
            Statement::DropSchema(name) => {
                self.schemas.take(&name).ok_or(MISSING)?;
                self.empty_schema(&name);
            }
            Statement::SetPath(path) => self.path = path,
            Statement::Begin => self.before_transaction = Some(Box::new(self.clone())),
            Statement::Commit => self.before_transaction = None,
            Statement::Rollback => self.before_transaction.take().into_iter().for_each(|before| *self = *before),
        }
        Ok(None)
    }

    pub fn empty_schema(&mut self, schema: &str) {
        while let Some((id, _)) = self.relations.iter().find(|(_, it)| it.name.starts_with(&format!("{schema}."))) {
            self.remove(*id);
        }
    }

    pub fn has_versions(&self, capture: &Capture) -> bool {
        !capture.is_unpurged && tables(&capture.pinned).all(|(id, ..)| self.relations.contains_key(&id))
    }

    fn relation(&mut self, id: Id) -> &mut Relation {
        self.relations.get_mut(&id).expect("it was just found")
    }

    fn id_of(&self, kind: Kind, name: &str) -> Result<Id, Stop> {
        self.find(name).filter(|(_, it)| it.kind() == kind).map(|(id, _)| id).ok_or(MISSING)
    }

    /// The whole name that a new relation gets.
    fn place(&self, name: &str) -> Result<String, Stop> {
        let has_schema = |whole: &String| whole.split_once('.').is_some_and(|(it, _)| self.schemas.contains(it));
        self.candidates(name).into_iter().find(has_schema).ok_or(MISSING)
    }

    /// Makes a relation, or replaces one of its kind.
    fn put(&mut self, name: String, body: Body) -> Result<Id, Stop> {
        let new = Relation { name, body };
        let id = match self.find(&new.name) {
            Some((id, old)) if old.kind() == new.kind() => id,
            Some(_) => return Err(TAKEN),
            None => self.new_id(),
        };
        self.vague.remove(&id);
        self.relations.insert(id, new);
        Ok(id)
    }

    /// The views that read this relation under no scenario.
    fn views_of(&self, id: Id) -> Vec<Id> {
        let is_it = |source: &Source| matches!(source, Source::Relation(it) if it.id == Some(id));
        let reads = |it: &Relation| matches!(&it.body, Body::View(select) if select.from.iter().any(is_it));
        self.relations.iter().filter(|(view, it)| **view != id && reads(it)).map(|(id, _)| *id).collect()
    }

    fn remove(&mut self, id: Id) {
        self.relations.remove(&id);
        self.views_of(id).into_iter().for_each(|view| self.remove(view));
    }

    fn create_view(&mut self, name: String, mut select: Select) -> Result<Excuse, Stop> {
        let is_whole = self.bind_select(&mut select)?;
        // It would be temporary itself.
        if format!("{select:?}").contains(TEMPORARY) {
            return Err(Stop::Unknown);
        }
        let is_starred =
            |it: &Relation| matches!(&it.body, Body::View(old) if old.items.is_empty() || select.items.is_empty());
        let may_differ = self.find(&name).is_some_and(|(_, old)| is_starred(old));
        let id = self.put(name, Body::View(select.clone()))?;
        self.vague.extend((!is_whole).then_some(id));
        let excuse = Reader::new(self).excuse_for(|reader| reader.read(&select));
        Ok(excuse
            .or((!is_whole).then_some("it names what is no lasting table"))
            .or(may_differ.then_some("a view's columns would change")))
    }

    fn capture(&mut self, name: String, mut select: Select, mut classes: Vec<Class>) -> Result<Excuse, Stop> {
        self.bind_select(&mut select)?;
        let pinned = self.inputs(&select)?;
        classes.iter_mut().try_for_each(|class| self.bind_class(class, &self.relations))?;
        if classes.iter_mut().filter_map(names).any(|(table, _)| table.id.is_none_or(|id| !pinned.contains_key(&id))) {
            return Err(UNREAD);
        }
        // A refresh looks for whole names, whatever the search path is by then.
        for source in &mut select.from {
            if let Source::Relation(name) = source {
                name.qualify();
            }
        }
        let old = self.find(&name).and_then(|(_, old)| old.capture());
        let mut superseded = old.map(|old| old.superseded.clone()).unwrap_or_default();
        let mut before = old.map(|old| old.pinned.clone()).unwrap_or_default();
        before.retain(|_, old| pinned.values().any(|new| new.name == old.name));
        // A name that none of a table's columns has any longer means nothing to the capture from here on.
        for (id, _, now) in tables(&pinned) {
            if let Some(Relation { name, body: Body::Table(then) }) = before.get_mut(&id)
                && *name == pinned[&id].name
            {
                then.columns.retain(|old| now.columns.iter().any(|new| new.name == old.name));
            }
        }
        superseded.extend(meanings(&before));
        meanings(&pinned).iter().for_each(|meaning| _ = superseded.remove(meaning));
        let id = self.put(name, Body::Capture(Capture { select, classes, pinned, superseded, is_unpurged: false }))?;
        Ok((!self.views_of(id).is_empty()).then_some("a view depends on it"))
    }

    fn bind_class(&self, class: &mut Class, relations: &Relations) -> Result<(), Stop> {
        let Some((table, columns)) = names(class) else { return Ok(()) };
        let among = World { relations: relations.clone(), path: self.path.clone(), ..World::default() };
        let is_whole = among.bind(table, columns);
        table.qualify();
        if is_whole { Ok(()) } else { Err(MISSING) }
    }

    fn purge(&mut self, table: Id) -> Excuse {
        let (before, mut excuse) = (self.clone(), None);
        for (id, relation) in &mut self.relations {
            if let Body::Capture(capture) = &mut relation.body
                && capture.pinned.contains_key(&table)
            {
                let remade = before.remade(capture);
                capture.is_unpurged = remade.is_none();
                if capture.is_unpurged || before.vague.contains(id) {
                    excuse = Some("a capture names what is gone");
                }
                capture.pinned = remade.unwrap_or_else(|| capture.pinned.clone());
            }
        }
        excuse
    }

    /// Today's rows of a capture's tables, under the names that it knows. None if it names what is gone.
    fn remade(&self, capture: &Capture) -> Option<Relations> {
        let mut pinned = capture.pinned.clone();
        for (id, relation) in &mut pinned {
            let Body::Table(then) = &mut relation.body else { continue };
            let Body::Table(mut now) = self.relations.get(id)?.body.clone() else { return None };
            for column in &mut now.columns {
                column.name =
                    then.columns.iter().find(|it| it.id == column.id).map(|it| it.name.clone()).unwrap_or_default();
            }
            *then = now;
        }
        let (known, mut classes) = (meanings(&pinned), capture.classes.clone());
        let is_there = |name: &mut Name| known.iter().any(|(_, id)| name.id == Some(*id));
        classes.iter_mut().filter_map(names).flat_map(|(_, columns)| columns).all(is_there).then_some(())?;
        Reader::new(&World { relations: pinned.clone(), ..World::default() }).read(&capture.select).ok().map(|_| pinned)
    }

    fn alter(&mut self, id: Id, alteration: Alteration) -> Result<Excuse, Stop> {
        let name = &self.relations[&id].name;
        let new_name = match alteration {
            Alteration::Rename(to) => format!("{}{to}", name.strip_suffix(bare(name)).unwrap_or_default()),
            Alteration::SetSchema(_) if name.starts_with(TEMPORARY) => return Err(Stop::Refused("it is temporary")),
            Alteration::SetSchema(to) => self.place(&format!("{to}.{}", bare(name)))?,
            _ => return self.alter_columns(id, alteration),
        };
        if let Some((holder, _)) = self.find(&new_name) {
            return Err(if holder == id { Stop::Unknown } else { TAKEN });
        }
        self.relation(id).name = new_name;
        Ok((self.relations[&id].kind() == Kind::Capture).then_some("a capture cannot be renamed"))
    }

    fn alter_columns(&mut self, id: Id, alteration: Alteration) -> Result<Excuse, Stop> {
        let (new_id, is_viewed) = (self.new_id(), !self.views_of(id).is_empty());
        let rewrites = matches!(alteration, Alteration::DropColumn(_) | Alteration::Retype { .. });
        let mut note = |name: &str, is_left: bool, is_dropped: bool| {
            self.moved
                .entry((id, name.into()))
                .and_modify(|is_lost| *is_lost |= is_dropped || !is_left)
                .or_insert(is_dropped);
        };
        match &alteration {
            Alteration::RenameColumn(from, to) => {
                [(from, true), (to, false)].into_iter().for_each(|(name, is_left)| note(name, is_left, false))
            }
            Alteration::AddColumn(column) => note(&column.name, false, false),
            Alteration::DropColumn(name) => note(name, true, true),
            _ => {}
        }
        let Body::Table(Rows { columns, cells }) = &mut self.relation(id).body else { return Err(Stop::Unknown) };
        let place = |name: &str| columns.iter().position(|it| it.name == name).ok_or(MISSING);
        match alteration {
            Alteration::RenameColumn(_, to) if place(&to).is_ok() => return Err(TAKEN),
            Alteration::AddColumn(column) if place(&column.name).is_ok() => return Err(TAKEN),
            Alteration::RenameColumn(from, to) => place(&from).map(|place| columns[place].name = to)?,
            Alteration::AddColumn(mut column) => {
                column.id = Some(new_id);
                cells.iter_mut().for_each(|row| row.push(column.default));
                columns.push(column);
            }
            Alteration::DropColumn(name) if columns.len() > 1 => {
                let place = place(&name)?;
                columns.remove(place);
                cells.iter_mut().for_each(|row| _ = row.remove(place));
            }
            Alteration::Retype { column, is_decimal } => {
                let place = place(&column)?;
                columns[place].is_decimal = is_decimal;
                cells.iter_mut().for_each(|row| row[place] = columns[place].assigned(row[place]));
            }
            _ => return Err(Stop::Unknown),
        }
        Ok((rewrites && is_viewed).then_some("a view depends on it"))
    }
}

fn names(class: &mut Class) -> Option<(&mut Name, &mut [Name])> {
    match class {
        Class::Update(table, columns) => Some((table, columns)),
        Class::Delete(table) | Class::Insert(table) => Some((table, &mut [])),
        Class::WhyNot => None,
    }
}

/// Each table and column with its name.
fn meanings(relations: &Relations) -> Vec<(String, Id)> {
    let columns =
        tables(relations).flat_map(|(.., rows)| &rows.columns).filter_map(|it| Some((it.name.clone(), it.id?)));
    tables(relations).map(|(id, name, _)| (name.to_owned(), id)).chain(columns).collect()
}
