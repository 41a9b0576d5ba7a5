//! Random tables, views and functions over each other, under random grants and revocations.
//!
//! Each has a secret of its own, and gives that with the secrets of all that it reads. `RIGHTS_SEEDS=from..to` runs other seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use bench::{Connection, Service};
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::WHATIF;

const TABLES: usize = 3;
const OBJECTS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Table,
    View,
    Function,
}

/// The objects `o0`, `o1` and so on. Each reads only earlier ones.
struct Schema {
    kinds: Vec<Kind>,
    reads: Vec<Vec<usize>>,
    statements: Vec<String>,
}

impl Schema {
    fn random(random: &mut StdRng, functions_read_views: bool) -> Schema {
        let mut schema = Schema { kinds: vec![], reads: vec![], statements: vec![] };
        for own in 0..OBJECTS {
            let kind = if own < TABLES {
                Kind::Table
            } else {
                *[Kind::View, Kind::View, Kind::Function].choose(random).unwrap()
            };
            let fits =
                |other: &usize| functions_read_views || (kind, schema.kinds[*other]) != (Kind::Function, Kind::View);
            let count = if kind == Kind::Table { 0 } else { *[0, 1, 1, 2, 2, 2].choose(random).unwrap() };
            let reads = Vec::from_iter(Vec::from_iter((0..own).filter(fits)).choose_multiple(random, count).copied());
            let value =
                reads.iter().fold(format!("'secret{own}.'"), |value, it| format!("{value} || {}", schema.value(*it)));
            schema.statements.push(match kind {
                Kind::Table => format!("CREATE TABLE o{own} (v text); INSERT INTO o{own} VALUES ({value})"),
                Kind::View => format!("CREATE VIEW o{own} AS SELECT ({value})::text AS v"),
                Kind::Function => {
                    let body = if random.random() { format!("RETURN {value}") } else { format!("AS $$SELECT {value}$$") };
                    format!("CREATE FUNCTION o{own}() RETURNS text STABLE LANGUAGE sql {body}; REVOKE ALL ON FUNCTION o{own} FROM PUBLIC")
                }
            });
            schema.kinds.push(kind);
            schema.reads.push(reads);
        }
        schema
    }

    fn value(&self, object: usize) -> String {
        if self.kinds[object] == Kind::Function {
            format!("o{object}()")
        } else {
            format!("(SELECT min(v) FROM o{object})")
        }
    }

    fn grant(&self, object: usize, role: &str, is_given: bool) -> String {
        let (right, list) =
            if self.kinds[object] == Kind::Function { ("EXECUTE ON FUNCTION", "()") } else { ("SELECT ON", "") };
        if is_given {
            format!("GRANT {right} o{object}{list} TO {role}")
        } else {
            format!("REVOKE {right} o{object}{list} FROM {role}")
        }
    }

    /// The object, and all that it reads at any depth.
    fn below(&self, object: usize) -> BTreeSet<usize> {
        self.reads[object].iter().flat_map(|it| self.below(*it)).chain([object]).collect()
    }

    /// The manual's rules: what a reader of the object needs rights of her own to, under a scenario on the `changed` table.
    fn needed(&self, object: usize, changed: Option<usize>) -> BTreeSet<usize> {
        if self.kinds[object] != Kind::View {
            return self.below(object);
        }
        let lends = changed.is_none_or(|table| !self.below(object).contains(&table));
        let mut needed = BTreeSet::from([object]);
        for &input in &self.reads[object] {
            let is_lent = lends && self.kinds[input] != Kind::Function;
            needed.extend(self.needed(input, changed).into_iter().filter(|it| !is_lent || *it != input));
        }
        needed
    }
}

pub fn seeds(default: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("RIGHTS_SEEDS") else { return default };
    let (from, to) = range.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

fn start_in_own_schema(connection: &mut Connection, seed: u64, schema: &Schema) {
    connection
        .execute(&format!("CREATE SCHEMA s{seed}; GRANT ALL ON SCHEMA s{seed} TO ann; SET search_path = s{seed}"))
        .unwrap();
    connection.execute(&schema.statements.join("; ")).unwrap();
}

/// So adding a view to a refused statement never gets it allowed, and no secret shows in its error or its description.
#[test]
fn a_statement_is_allowed_just_if_each_of_its_uses_is() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut db = service.connect(0).unwrap();
    db.execute("CREATE ROLE ann").unwrap();
    let mut outcomes = [0, 0];
    for seed in seeds(0..4) {
        let random = &mut StdRng::seed_from_u64(seed);
        let schema = Schema::random(random, true);
        start_in_own_schema(&mut db, seed, &schema);
        db.execute("CREATE TABLE own AS SELECT 'x'::text AS v; GRANT ALL ON own TO ann").unwrap();
        db.execute(&Vec::from_iter((0..OBJECTS).map(|it| schema.grant(it, "ann", true))).join("; ")).unwrap();
        // She makes these while she has all rights.
        db.execute("SET ROLE ann; DISCARD TEMP").unwrap();
        let captured = random.random_range(TABLES..OBJECTS);
        db.execute(&format!("CREATE CAPTURE hers AS SELECT {} FROM own", schema.value(captured))).unwrap();
        for object in TABLES..OBJECTS {
            let value = schema.value(object);
            db.execute(&format!("CREATE TEMP VIEW temporary{object} AS SELECT {value} AS v")).unwrap();
            db.execute(&format!("CREATE OR REPLACE SCENARIO named{object} AS (UPDATE own SET v = {value})")).unwrap();
        }
        for _ in 0..2 {
            let granted = BTreeSet::from_iter((0..OBJECTS).filter(|_| random.random_bool(0.75)));
            let grants = Vec::from_iter((0..OBJECTS).map(|it| schema.grant(it, "ann", granted.contains(&it))));
            db.execute(&format!("RESET ROLE; {}; SET ROLE ann", grants.join("; "))).unwrap();
            let context = format!("seed {seed}, with rights to {granted:?} of {:#?}", schema.statements);
            let mut cases = vec![("REFRESH CAPTURE hers".to_owned(), schema.below(captured))];
            for object in TABLES..OBJECTS {
                cases.extend(cases_for(&schema, object, random));
                let described = db.describe(&format!("SELECT {}::integer", schema.value(object))).err();
                let needed = schema.needed(object, None).into_iter().filter(|it| schema.kinds[*it] != Kind::Table);
                let is_refused = format!("{described:?}").contains("permission denied");
                assert_eq!(
                    is_refused,
                    !BTreeSet::from_iter(needed).is_subset(&granted),
                    "o{object}: {described:?}, {context}"
                );
            }
            for (sql, needed) in cases {
                let (failure, is_allowed) = (db.run(&sql).unwrap().err(), needed.is_subset(&granted));
                assert_eq!(
                    failure.as_ref().map(|it| &*it.code),
                    (!is_allowed).then_some("42501"),
                    "{sql}: {failure:?}, {context}"
                );
                assert!(!format!("{failure:?}").contains("secret"), "{sql}: {failure:?}");
                outcomes[usize::from(is_allowed)] += 1;
            }
        }
        db.execute("RESET ROLE").unwrap();
    }
    assert!(outcomes.iter().all(|count| count * 5 > outcomes[0] + outcomes[1]), "refused and allowed: {outcomes:?}");
}

/// Statements that read the object, each with what it takes rights to. Most also read another object.
fn cases_for(schema: &Schema, object: usize, random: &mut StdRng) -> Vec<(String, BTreeSet<usize>)> {
    let (other, changed) = (random.random_range(TABLES..OBJECTS), random.random_range(0..TABLES));
    let (value, beside) = (schema.value(object), schema.value(other));
    let (as_it_is, all_own) = (schema.needed(object, None), schema.below(object));
    let question = |select: &str| format!("(WHAT IF (DELETE FROM own WHERE false) {select}) q");
    let in_question = question(&format!("SELECT {value} AS v"));
    let beside_another = [
        (value.clone(), &as_it_is),
        (format!("* FROM temporary{object}"), &as_it_is),
        (format!("* FROM {in_question}"), &all_own),
        (format!("* FROM {}", question(&format!("TABLE temporary{object}"))), &all_own),
        (format!("* FROM {}", question(&format!("SELECT * FROM {in_question}"))), &all_own),
    ];
    let with_other = |needed: &BTreeSet<usize>| needed | &schema.needed(other, None);
    let mut cases =
        Vec::from_iter(beside_another.map(|(rest, needed)| (format!("SELECT {beside}, {rest}"), with_other(needed))));
    cases.extend([
        (format!("SELECT {value}"), as_it_is.clone()),
        (format!("COPY (SELECT {value}) TO STDOUT"), as_it_is.clone()),
        (format!("DELETE FROM own WHERE v = {value}"), as_it_is),
        (format!("WHAT IF (UPDATE own SET v = {value}) SELECT v, {beside} FROM own"), with_other(&all_own)),
        (format!("WHAT IF (SCENARIO named{object}) SELECT v, {beside} FROM own"), with_other(&all_own)),
        (
            format!("WHAT IF (UPDATE o{changed} SET v = 'x') SELECT {value}"),
            &schema.needed(object, Some(changed)) | &[changed].into(),
        ),
    ]);
    cases
}

/// The manual's differences are left out: no function reads a view, and the views' owner has all of the reader's rights.
#[test]
fn random_grants_and_revocations_give_the_rows_and_refusals_that_postgresql_does() {
    let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
    let mut both = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
    both.iter_mut().for_each(|db| drop(db.execute("CREATE ROLE ann; CREATE ROLE bob IN ROLE ann").unwrap()));
    for seed in seeds(0..6) {
        let random = &mut StdRng::seed_from_u64(seed);
        let schema = Schema::random(random, false);
        let bobs = BTreeSet::from_iter((0..OBJECTS).filter(|it| schema.kinds[*it] == Kind::View && random.random()));
        let mut history = Vec::from_iter(bobs.iter().map(|view| format!("ALTER VIEW o{view} OWNER TO bob")));
        history.extend((0..OBJECTS).filter(|_| random.random_bool(0.7)).map(|it| schema.grant(it, "ann", true)));
        // An overload that nobody calls, or may.
        for function in (0..OBJECTS).filter(|it| schema.kinds[*it] == Kind::Function) {
            for (ty, body) in [("integer", schema.value(function)), ("date", "(SELECT min(v) FROM o0)".into())] {
                history.push(format!("CREATE FUNCTION o{function}(x {ty}) RETURNS text RETURN {body}"));
            }
            history.push(format!("REVOKE ALL ON FUNCTION o{function}(date) FROM PUBLIC"));
        }
        for db in &mut both {
            start_in_own_schema(db, seed, &schema);
            db.execute(&history.join("; ")).unwrap();
        }
        for _ in 0..40 {
            let [granted, one, other] = [0, TABLES, TABLES].map(|first| random.random_range(first..OBJECTS));
            let grantee = if bobs.contains(&granted) { "ann" } else { ["ann", "bob"].choose(random).unwrap() };
            let change = schema.grant(granted, grantee, random.random_bool(0.65));
            let mut call = |object| schema.value(object).replace("()", ["()", "(1)"].choose(random).unwrap());
            let query = format!("SELECT {}, {}", call(one), call(other));
            history.push(format!("RESET ROLE; {change}; SET ROLE {}", ["ann", "bob"].choose(random).unwrap()));
            let [ours, theirs] = both.each_mut().map(|db| {
                db.execute(history.last().unwrap()).unwrap();
                db.run(&query).unwrap().map(|answer| answer.rows).map_err(|failure| failure.code)
            });
            assert_eq!(ours, theirs, "seed {seed}: {query} after {:#?} {history:#?}", schema.statements);
        }
        both.iter_mut().for_each(|db| drop(db.execute("RESET ROLE").unwrap()));
    }
}
