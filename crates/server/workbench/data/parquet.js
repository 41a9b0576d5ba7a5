// The columns of a Parquet file, from its footer. The file itself goes to the server as it is.
import { parquetMetadataAsync } from "../vendor/libraries.js";

const PLAIN = { BOOLEAN: "boolean", INT32: "integer", INT64: "bigint", FLOAT: "real", DOUBLE: "double precision" };
const UNSIGNED = { 8: "integer", 16: "integer", 32: "bigint", 64: "numeric(20,0)" };

function typeOf(element) {
  const { name, type: stored, converted_type: converted = "", logical_type: logical } = element;
  const kind = logical?.type ?? converted.replace(/_.*/, "");
  if (element.num_children || element.repetition_type === "REPEATED") throw new Error(`The column ${name} is nested.`);
  if (kind === "DECIMAL") return `numeric(${(logical ?? element).precision},${(logical ?? element).scale ?? 0})`;
  if (kind === "DATE") return "date";
  if (kind === "TIMESTAMP" || stored === "INT96") return logical?.isAdjustedToUTC ? "timestamptz" : "timestamp";
  if (kind === "UINT" || logical?.isSigned === false) return UNSIGNED[logical?.bitWidth ?? converted.slice(5)];
  return (["", "INT", "INTEGER"].includes(kind) && PLAIN[stored]) || "text";
}

export async function readParquet(blob) {
  const file = { byteLength: blob.size, slice: (start, end) => blob.slice(start, end).arrayBuffer() };
  const [, ...elements] = (await parquetMetadataAsync(file)).schema;
  return { columns: elements.map((own) => ({ name: own.name, type: typeOf(own) })), options: "FORMAT parquet" };
}
