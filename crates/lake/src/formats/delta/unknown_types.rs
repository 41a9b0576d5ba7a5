//! Columns of types that `delta_kernel` lacks, such as Spark's vectors.
//!
//! It decodes a schema whole or not at all. So it is shown such a column as `binary`, which we leave out too.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, StructArray};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::schema::{DataType, StructField};
use delta_kernel::{EngineData, FileDataReadResultIterator, KernelResult};
use serde_json::Value as Json;

/// Where a column's metadata has the name of its true type.
const TRUE_TYPE: &str = "whatif.type";

/// The name of a column's type in the log.
pub(super) fn as_written(field: &StructField) -> String {
    field.metadata.get(TRUE_TYPE).map_or_else(|| field.data_type().to_string(), ToString::to_string)
}

/// The actions of commits or of a checkpoint, as the kernel is to see them.
pub(super) fn disguised(batches: FileDataReadResultIterator) -> FileDataReadResultIterator {
    Box::new(batches.map(|batch| in_actions(batch?)))
}

fn in_actions(actions: Box<dyn EngineData>) -> KernelResult<Box<dyn EngineData>> {
    let actions = ArrowEngineData::try_from_engine_data(actions)?;
    let batch = actions.record_batch();
    let place = batch.schema().index_of("metaData").ok();
    let Some((place, metadata)) = place.and_then(|place| Some((place, in_metadata(batch.column(place))?))) else {
        return Ok(actions);
    };
    let mut columns = batch.columns().to_vec();
    columns[place] = metadata;
    Ok(Box::new(ArrowEngineData::new(RecordBatch::try_new(batch.schema(), columns)?)))
}

fn in_metadata(metadata: &ArrayRef) -> Option<ArrayRef> {
    let (fields, mut columns, nulls) = metadata.as_struct_opt()?.clone().into_parts();
    let schemas = &mut columns[fields.find("schemaString")?.0];
    let disguise = |text: &str| in_schema(text).unwrap_or_else(|| text.to_owned());
    *schemas = Arc::new(StringArray::from_iter(schemas.as_string_opt::<i32>()?.iter().map(|it| it.map(disguise))));
    Some(Arc::new(StructArray::try_new(fields, columns, nulls).ok()?))
}

/// Absent if it is malformed, which is for the kernel to report.
fn in_schema(text: &str) -> Option<String> {
    let mut schema: Json = serde_json::from_str(text).ok()?;
    for field in schema.get_mut("fields")?.as_array_mut()? {
        let ty = field.get_mut("type")?;
        if serde_json::from_str::<DataType>(&ty.to_string()).is_err() {
            let name = Json::from(ty.get("type").unwrap_or(ty).as_str()?);
            *ty = "binary".into();
            field.get_mut("metadata")?.as_object_mut()?.insert(TRUE_TYPE.into(), name);
        }
    }
    Some(schema.to_string())
}
