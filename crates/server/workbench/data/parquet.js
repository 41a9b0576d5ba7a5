// The columns of a Parquet file, from its footer. The file itself goes to the server as it is.
import { parquetMetadataAsync } from "../vendor/libraries.js";

const PLAIN = { BOOLEAN: "boolean", INT32: "integer", INT64: "bigint", FLOAT: "real", DOUBLE: "double precision" };
const UNSIGNED = { 8: "integer", 16: "integer", 32: "bigint", 64: "numeric(20,0)" };

function typeOf(element, notes) {
  const { name, type: stored, converted_type: converted = "", logical_type: logical } = element;
  const kind = logical?.type ?? converted.replace(/_.*/, "");
  if (element.num_children || element.repetition_type === "REPEATED") throw new Error(`The column ${name} is nested.`);
  if (kind === "DECIMAL") return `numeric(${(logical ?? element).precision},${(logical ?? element).scale ?? 0})`;
  if (kind === "DATE") return "date";
  // Arrow's notes may give it a zone, and a `timestamp` would then get that zone's clocks.
  if (stored === "INT96") return notes.has("ARROW:schema") ? "timestamptz" : "timestamp";
  if (kind === "TIMESTAMP") return logical?.isAdjustedToUTC ? "timestamptz" : "timestamp";
  if (kind === "UINT" || logical?.isSigned === false) return UNSIGNED[logical?.bitWidth ?? converted.slice(5)];
  return (["", "INT", "INTEGER"].includes(kind) && PLAIN[stored]) || "text";
}

/** A named index of evenly spaced integers, which pandas keeps only in its notes. It is void once rows or columns are gone. */
function rangeIndexOf(notes, columns, rows) {
  let written;
  try {
    written = JSON.parse(notes.get("pandas") ?? "{}");
  } catch {
    // Python writes a bare NaN. The server does without such notes too.
    return [];
  }
  const { name, start, stop, step } = written.index_columns?.[0] ?? {};
  const isWhole = Math.ceil((stop - start) / step) === rows && written.columns?.length <= columns.length;
  const isNew = typeof name === "string" && columns.every((column) => column.name !== name);
  return isWhole && isNew ? [{ name, type: "bigint" }] : [];
}

export async function readParquet(blob) {
  const file = { byteLength: blob.size, slice: (start, end) => blob.slice(start, end).arrayBuffer() };
  const { schema, num_rows: rows, key_value_metadata: pairs = [] } = await parquetMetadataAsync(file);
  const notes = new Map(pairs.map(({ key, value }) => [key, value]));
  const columns = schema.slice(1).map((own) => ({ name: own.name, type: typeOf(own, notes) }));
  return { columns: [...columns, ...rangeIndexOf(notes, columns, Number(rows))], options: "FORMAT parquet" };
}
