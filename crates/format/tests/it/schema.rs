//! Holds `schema.txt` to the code.
//!
//! The schema is read off the source, so no record has to be registered and none can be forgotten. It has each type that
//! derives both `Serialize` and `Deserialize`, the aliases that those use, and the constants that name stored things.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Item, Visibility};

/// Their records are not of this format: workloads, the previous format's, and what the command line tells other programs.
const OTHER_CRATES: [&str; 5] = ["bench", "larkspur", "migrate", "oracle", "whatif"];
/// The kinds of task, and the magic numbers of files.
const CONSTANTS: [&str; 2] = ["KIND", "MAGIC"];
/// All its constants are keys of the catalog.
const KEYS_FILE: &str = "catalog/record.rs";

/// What one crate adds to the schema, by name.
#[derive(Default)]
struct Found {
    items: BTreeSet<(String, String)>,
    aliases: BTreeMap<String, String>,
    has_keys: bool,
}

impl VisitMut for Found {
    fn visit_item_mut(&mut self, item: &mut Item) {
        let name = match item {
            Item::Struct(record) if is_record(&record.attrs) => record.ident.to_string(),
            Item::Enum(record) if is_record(&record.attrs) => record.ident.to_string(),
            Item::Const(key) if self.has_keys || CONSTANTS.iter().any(|name| key.ident == name) => {
                key.ident.to_string()
            }
            Item::Type(alias) => return drop(self.aliases.insert(alias.ident.to_string(), print(item))),
            Item::Mod(module) if module.ident == "tests" => return,
            Item::Impl(block) => {
                let is_kind = |it: &syn::ImplItem| matches!(it, syn::ImplItem::Const(it) if it.ident == CONSTANTS[0]);
                let implemented = block.trait_.as_ref().and_then(|(_, path, _)| path.segments.last());
                if implemented.is_none_or(|name| name.ident != "Serialize") {
                    block.items.retain(is_kind);
                }
                if block.items.is_empty() {
                    return;
                }
                String::new()
            }
            _ => return visit_mut::visit_item_mut(self, item),
        };
        self.items.insert((name, print(item)));
    }
}

fn is_record(attributes: &[Attribute]) -> bool {
    let lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    let derived: String = lists.filter(|list| list.path.is_ident("derive")).map(|it| it.tokens.to_string()).collect();
    derived.contains("Serialize") && derived.contains("Deserialize")
}

/// Removes what has no bearing on the bytes.
struct Bare;

impl VisitMut for Bare {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|attribute| attribute.path().is_ident("serde"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

fn print(item: &Item) -> String {
    let mut file = syn::File { shebang: None, attrs: vec![], items: vec![item.clone()] };
    Bare.visit_file_mut(&mut file);
    prettyplease::unparse(&file)
}

fn entries(folder: &Path) -> BTreeSet<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

fn search(path: &Path, found: &mut Found) {
    if path.extension().is_some_and(|extension| extension == "rs") {
        found.has_keys = path.ends_with(KEYS_FILE);
        found.visit_file_mut(&mut syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap());
    } else if !path.ends_with("simulation") {
        entries(path).iter().for_each(|entry| search(entry, found));
    }
}

fn schema() -> String {
    let mut schema = format!("// Format {}. Made from the code: see src/lib.rs.\n", format::VERSION);
    for folder in entries(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..")) {
        let name = folder.file_name().unwrap().to_string_lossy();
        let mut found = Found::default();
        search(&folder.join("src"), &mut found);
        if found.items.is_empty() || OTHER_CRATES.contains(&&*name) {
            continue;
        }
        let mut items = String::from_iter(found.items.iter().map(|(_, item)| format!("\n{item}")));
        let mentions = |text: &str, name: &str| text.split(|c: char| !c.is_alphanumeric()).any(|word| word == name);
        while let Some(used) = found.aliases.keys().find(|alias| mentions(&items, alias)).cloned() {
            items += &format!("\n{}", found.aliases.remove(&used).unwrap());
        }
        schema += &format!("\n// ---- {name}\n{items}");
    }
    schema
}

#[test]
fn the_schema_is_that_of_the_code() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("schema.txt");
    // Saves writing the schema by hand. Off, since the test then checks nothing. Set it after a change to a record, and
    // read the diff. The gain was not measured. See journal/format.md.
    if std::env::var_os("UPDATE_SCHEMA").is_some() {
        fs::write(&file, schema()).unwrap();
    }
    let is_current = fs::read_to_string(file).unwrap() == schema();
    assert!(
        is_current,
        "a record has changed: see crates/format/src/lib.rs for what may, and how to update the schema"
    );
}

/// MessagePack has one `nil`, so `Some(None)` would come back as `None`.
#[test]
fn no_record_has_an_option_of_nothing() {
    let schema = schema();
    assert!(schema.contains("struct Manifest"));
    assert!(!schema.contains("Option<Option<") && !schema.contains("Option<()>"));
}
