// The columns of a CSV file that has a header. All of it is read, since a type that was guessed from a sample would round
// the digits that come later. The file itself goes to the server as it is.
import { string } from "../sql.js";
import { Papa } from "../vendor/libraries.js";

/** A column has the first of these types that fits all its values. A postcode would lose its zeros as a number. */
const PATTERNS = {
  bigint: /^-?(0|[1-9]\d{0,17})$/,
  numeric: /^-?(0|[1-9]\d*)(\.\d+)?$/,
  date: /^\d{4}-\d\d-\d\d$/,
  timestamp: /^\d{4}-\d\d-\d\d([ T]\d\d:\d\d(:\d\d(\.\d{1,6})?)?)?$/,
  timestamptz: /^\d{4}-\d\d-\d\d[ T]\d\d:\d\d(:\d\d(\.\d{1,6})?)?(Z|[+-]\d\d(:?\d\d)?)$/,
  boolean: /^(true|false)$/i,
};
/** The most digits of the two sizes of `numeric(p,s)` that are kept differently. */
const PRECISIONS = [18, 38];

function see(column, value) {
  if (!value || column.types?.length === 0) return;
  column.types = (column.types ?? Object.keys(PATTERNS)).filter((type) => PATTERNS[type].test(value));
  const [whole, places = ""] = value.replace("-", "").split(".");
  column.whole = Math.max(column.whole, whole.length);
  column.scale = Math.max(column.scale, places.length);
}

function typeOf({ types: [type = "text"] = [], whole, scale }) {
  if (type !== "numeric") return type;
  const precision = PRECISIONS.find((digits) => whole + scale <= digits);
  return precision ? `numeric(${precision},${scale})` : "text";
}

export async function readCsv(file) {
  let columns, delimiter;
  function chunk({ data, meta }) {
    delimiter ??= meta.delimiter;
    for (const cells of data) {
      if (columns) columns.forEach((column, index) => see(column, cells[index]));
      else columns = cells.map((name) => ({ name, whole: 0, scale: 0 }));
    }
  }
  await new Promise((complete, error) => Papa.parse(file, { skipEmptyLines: true, chunk, complete, error }));
  if (!columns) throw new Error("The file is empty.");
  const parting = delimiter === "," ? "" : `, DELIMITER ${delimiter === "\t" ? "E'\\t'" : string(delimiter)}`;
  return {
    columns: columns.map((own) => ({ name: own.name, type: typeOf(own) })),
    options: `FORMAT csv, HEADER${parting}`,
  };
}
