//! `CREATE CAPTURE … CLONE`: a second capture with the same files and the same versions pinned. It copies no terms.

use exact::{Code, Error, Result};
use language::{CloneCapture, CreateCapture};
use statement::{Call, Scope};
use tables::{Body, Entry, Format, Kind, Origin, Publication, Relation};

use super::{announce, share};
use crate::commit::{self, Intent, Making};

pub async fn clone(call: &Call, scope: &Scope, clone: &CloneCapture) -> Result<()> {
    let name = &clone.name.text;
    let source = scope.get(Kind::Capture, &clone.source)?;
    let Body::Capture(origin, polynomials) = &source.entry.body else { unreachable!("it is a capture") };
    let annotations = call.admit_new(Kind::Capture, name).await?;
    let from = Making::Clone { source: source.entry.clone() };
    let current = call.transaction.find(name).await?.map(|found| found.entry);
    let intent = Intent::Create { or_replace: clone.or_replace, annotations, from, old: current.clone() };
    intent.check(call, current.as_deref(), &origin.tables).await?;
    // A purge that has listed its captures would miss this one, and report success.
    if call.transaction.is_unpurged(origin).await? {
        let message = format!("capture \"{}\" may hold rows that were purged", clone.source.text);
        return Err(Error::new(Code::new(b"55000"), message).with_hint("Refresh it first."));
    }
    let mut tables = call.transaction.linked_versions(&source.entry).await?;
    for table in &origin.tables {
        match call.pinned(&source.entry, &table.name).await {
            Err(gone) if gone.code == Code::UNDECLARED => {}
            version => tables.push(version?),
        }
    }
    // It keeps the terms on the disks when its source moves on.
    let terms = source.entry.relations.iter().filter(|relation| relation.format == Format::Terms);
    let bytes = Relation::bytes_of(terms);
    if let Some(budget_bytes) = call.settings.capture_budget().filter(|budget_bytes| bytes > *budget_bytes) {
        let message = format!("the terms take {bytes} bytes, and capture_budget is {budget_bytes}");
        return Err(Error::new(Code::OVER_BUDGET, message).with_hint("A clone keeps them when its source moves on."));
    }
    Box::pin(share::check(call, name, bytes)).await?;

    let renamed = |definition: &str| {
        let mut create = CreateCapture::parse(definition)?;
        create.name = clone.name.clone();
        Result::<_>::Ok(create.definition())
    };
    let origin = Origin {
        definition: renamed(&origin.definition)?,
        over_tables: renamed(&origin.over_tables)?,
        ..origin.clone()
    };
    let Entry { table, relations, .. } = Entry::clone(&source.entry).renamed(name);
    let entry = Entry::new(call.user.reference(), table, relations, Body::Capture(origin, polynomials.clone()));
    let publication = Publication { tables, source: Some(source.clone()), ..Publication::of(entry) };
    let write = call.begin(Kind::Capture, name).await?;
    commit::publish(call, write, vec![(publication, intent)]).await?;
    announce(call, std::slice::from_ref(name));
    Ok(())
}
