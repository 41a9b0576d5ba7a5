//! Loading another program's Parquet file.

use std::sync::Arc;

use dataflow::Batches;
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lake::files::{Content, File, NO_SUCH_FILE};
use lake::{ParquetFile, places_of};

use crate::paths::with_folder_values;
use crate::target::Target;

pub(super) async fn read(
    content: Arc<dyn Content>,
    file: &File,
    target: Arc<Target>,
    origin: String,
) -> Result<Batches> {
    let in_file = {
        let (target, origin) = (target.clone(), origin.clone());
        move |error: Error| if error.code == NO_SUCH_FILE { error } else { target.refusal(error, &origin) }
    };
    let parquet = ParquetFile::open(content, file.bytes).await.map_err(&in_file)?;
    let names = parquet.fields().iter().map(|field| field.name.as_str()).collect_vec();
    let mut target = with_folder_values(&target, &file.paths(), |column| !places_of(column, &names).is_empty())?;
    let places = target.find_among(&names).map_err(&in_file)?;
    for place in places.iter().filter(|_| target.rules.keeps_values) {
        parquet.check_nanoseconds(*place).await.map_err(&in_file)?;
    }
    let own_types = places.iter().map(|place| parquet.fields()[*place].ty.clone().ok().flatten()).collect();
    // Only these are fetched, and they come in the file's order.
    let wanted = places.iter().copied().sorted().collect_vec();
    let places = places.iter().map(|place| wanted.partition_point(|other| other < place)).collect();
    let groups = stream::iter(0..parquet.row_groups().len());
    let batches = groups.then(move |group| parquet.clone().fetch(group, wanted.clone())).map_ok(stream::iter);
    let mut adopt = target.adopter(places, own_types, origin);
    Ok(batches.try_flatten().map_err(in_file).map(move |stored| adopt(stored?)).boxed())
}
