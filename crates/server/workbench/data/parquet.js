// A Parquet file as the CSV that `COPY … FROM STDIN` takes. The library would make floats of decimals and drop
// microseconds, so it is asked for the stored integers, and they are written out here.
import { fromDigits } from "../decimal.js";
import { parquetMetadataAsync, parquetReadObjects, unzstd } from "../vendor/libraries.js";

const PLAIN = { BOOLEAN: "boolean", INT32: "integer", INT64: "bigint", FLOAT: "real", DOUBLE: "double precision" };
const UNSIGNED = { 8: "integer", 16: "integer", 32: "bigint", 64: "numeric(20,0)" };

/** Big-endian, in two's complement. */
const integerOf = (bytes) =>
  BigInt.asIntN(
    8 * bytes.length,
    bytes.reduce((sum, byte) => (sum << 8n) + BigInt(byte), 0n),
  );

function timestampOf(microseconds) {
  const fraction = ((microseconds % 1_000_000n) + 1_000_000n) % 1_000_000n;
  const seconds = new Date(Number((microseconds - fraction) / 1000n)).toISOString().slice(0, -5);
  return `${seconds}.${String(fraction).padStart(6, "0")}`;
}

const parsers = {
  timestampFromMilliseconds: (count) => timestampOf(count * 1000n),
  timestampFromMicroseconds: timestampOf,
  timestampFromNanoseconds: (count) => timestampOf((count + (count < 0n ? -500n : 500n)) / 1000n),
  dateFromDays: (days) => new Date(days * 86_400_000).toISOString().slice(0, -14),
};

/** The column's type here, how to `write` a value, and what the library is to take its `element` for. */
function columnOf(element) {
  const { name, type: stored, converted_type: converted = "", logical_type: logical } = element;
  const kind = logical?.type ?? converted.replace(/_.*/, "");
  const as = (type, write = String, own = element) => ({ name, type, write, element: own });
  if (element.num_children || element.repetition_type === "REPEATED") throw new Error(`The column ${name} is nested.`);
  if (kind === "DECIMAL") {
    const { precision, scale = 0 } = logical ?? element;
    const write = (value) => fromDigits(value instanceof Uint8Array ? integerOf(value) : BigInt(value), scale);
    return as(`numeric(${precision},${scale})`, write, {
      ...element,
      converted_type: undefined,
      logical_type: undefined,
    });
  }
  if (kind === "STRING" || kind === "UTF8") return as("text", (value) => `"${value.replaceAll('"', '""')}"`);
  if (kind === "DATE") return as("date", String, { ...element, converted_type: "DATE" });
  if (kind === "UUID") return as("uuid");
  if (kind === "TIMESTAMP" || stored === "INT96") return as(logical?.isAdjustedToUTC ? "timestamptz" : "timestamp");
  if (kind === "UINT" || logical?.isSigned === false) return as(UNSIGNED[logical?.bitWidth ?? converted.slice(5)]);
  if (["", "INT", "INTEGER"].includes(kind) && PLAIN[stored]) return as(PLAIN[stored]);
  throw new Error(`The column ${name} has the type ${kind || stored}, which cannot be loaded from here.`);
}

export async function readParquet(blob) {
  const file = { byteLength: blob.size, slice: (start, end) => blob.slice(start, end).arrayBuffer() };
  const stored = await parquetMetadataAsync(file);
  const [root, ...elements] = stored.schema;
  const columns = elements.map(columnOf);
  const metadata = { ...stored, schema: [root, ...columns.map(({ element }) => element)] };
  const compressors = { ZSTD: (bytes) => unzstd(bytes) };
  const line = (row) =>
    `${columns.map(({ name, write }) => ((row[name] ?? null) === null ? "" : write(row[name]))).join(",")}\n`;
  const parts = [];
  let rowStart = 0;
  for (const group of metadata.row_groups) {
    const rowEnd = rowStart + Number(group.num_rows);
    const rows = await parquetReadObjects({ file, metadata, parsers, compressors, utf8: false, rowStart, rowEnd });
    parts.push(new Blob([rows.map(line).join("")]));
    rowStart = rowEnd;
  }
  return { columns, options: "FORMAT csv", data: new Blob(parts) };
}
