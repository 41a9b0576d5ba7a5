// The columns of a CSV file that has a header. All of it is read, since a type that was guessed from a sample would round
// the digits that come later. The server is sent the very fields that were typed here, each in quotes, so that it cannot
// part them otherwise.
import { recordsOf } from "./records.js";

/** A column has the first of these types that fits all its values. A postcode would lose its zeros as a number. */
const PATTERNS = {
  bigint: /^-?(0|[1-9]\d{0,17})$/,
  point: /^-?(0|[1-9]\d*)(\.\d+)?$/,
  comma: /^-?(0|[1-9]\d*|[1-9]\d{0,2}(\.\d{3})+)(,\d+)?$/,
  date: /^\d{4}-\d\d-\d\d$/,
  timestamp: /^\d{4}-\d\d-\d\d([ T]\d\d:\d\d(:\d\d(\.\d{1,6})?)?)?$/,
  // `10:00-11:00` is more often a slot than a time with its offset.
  timestamptz: /^\d{4}-\d\d-\d\d(?! \d\d:\d\d-\d\d:)[ T]\d\d:\d\d(:\d\d(\.\d{1,6})?)?(Z|[+-]\d\d(:?\d\d)?)$/,
  boolean: /^(true|false)$/i,
};
/** A number with a decimal mark, as SQL writes it. */
const MARKS = { point: (value) => value, comma: (value) => value.replaceAll(".", "").replace(",", ".") };
/** Whether its mark parts thousands or places, only other values can tell. */
const EITHER = /^-?[1-9]\d{0,2}[.,]\d{3}$/;
/** The most digits of the two sizes of `numeric(p,s)` that are kept differently. */
const PRECISIONS = [18, 38];
const LINES_A_PART = 10_000;

function see(column, value) {
  if (!value || column.types?.length === 0) return;
  column.types = (column.types ?? Object.keys(PATTERNS)).filter((type) => PATTERNS[type].test(value));
  if (EITHER.test(value)) column.doubtful ??= value;
  else column.showsItsMark ||= /[.,]/.test(value);
  for (const mark of column.types.filter((type) => type in MARKS)) {
    const [whole, places = ""] = MARKS[mark](value).replace("-", "").split(".");
    const most = (column.digits[mark] ??= { whole: 0, scale: 0 });
    [most.whole, most.scale] = [Math.max(most.whole, whole.length), Math.max(most.scale, places.length)];
  }
}

const marksOf = ({ types = [] }) => (types[0] in MARKS ? types.filter((type) => type in MARKS) : []);

/** A column that could have either mark has the one that the file's other columns show. */
function markOf(column, columns, delimiter) {
  const shown = new Set(columns.filter(({ showsItsMark }) => showsItsMark).flatMap(marksOf));
  // Where commas part the fields, one inside a field is as likely to part a list.
  const possible = marksOf(column).filter((mark) => mark === "point" || delimiter !== ",");
  if (column.showsItsMark || !column.doubtful) return possible[0];
  if (delimiter === "," && shown.size === 0) shown.add("point");
  return possible.find((mark) => shown.has(mark) && (shown.size === 1 || delimiter === ","));
}

function typed(column, columns, delimiter) {
  const { name, types: [type = "text"] = [], doubtful } = column;
  if (!(type in MARKS)) return { name, type };
  const mark = markOf(column, columns, delimiter);
  if (!mark) return { name, type: "text", remark: doubtful && `${doubtful} may be a fraction or thousands` };
  const { whole, scale } = column.digits[mark];
  const precision = PRECISIONS.find((digits) => whole + scale <= digits);
  return precision ? { name, type: `numeric(${precision},${scale})`, spelt: MARKS[mark] } : { name, type: "text" };
}

/** `columns` have the names and the types that they are loaded under. */
async function plainly(records, columns) {
  const quoted = (text) => `"${text.replaceAll('"', '""')}"`;
  function field(value, index) {
    const { type, spelt = String } = columns[index];
    if (value === null || (value === "" && type !== "text")) return "";
    return quoted(type === "text" ? value : spelt(value));
  }
  const [parts, lines] = [[], []];
  function visit(cells) {
    const isHeader = !parts.length && !lines.length;
    lines.push(`${isHeader ? columns.map(({ name }) => quoted(name)) : cells.map(field)}\n`);
    if (lines.length === LINES_A_PART) parts.push(new Blob(lines.splice(0)));
  }
  await records.each(visit, { tellsNull: true });
  return new Blob([...parts, ...lines]);
}

export async function readCsv(file) {
  const records = await recordsOf(file);
  let seen;
  await records.each((cells) => {
    if (seen) seen.forEach((column, index) => see(column, cells[index]));
    else seen = cells.map((name) => ({ name, digits: {} }));
  });
  if (!seen) throw new Error("The file is empty.");
  const columns = seen.map((column) => typed(column, seen, records.delimiter));
  return { columns, options: "FORMAT csv, HEADER", dataFor: (loaded) => plainly(records, loaded) };
}
