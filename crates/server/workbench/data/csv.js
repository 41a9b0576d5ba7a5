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
/** Where all are as long, they number parts or accounts. */
const CODE = /^\d{1,3}(\.\d{3}){2,}$/;
const UNLESS_A_ROW = "If it is a row, take HEADER out.";
const LINES_A_PART = 10_000;

function see(column, value) {
  if (!value) return;
  const fits = (type) => PATTERNS[type].test(value);
  column.values += 1;
  column.figures += /^[^\p{L}]*\d[^\p{L}]*$/u.test(value);
  column.codeLength = CODE.test(value) && (column.codeLength ?? value.length) === value.length && value.length;
  if (column.types?.length === 0) return;
  column.types = (column.types ?? Object.keys(PATTERNS)).filter(fits);
  if (column.types.length === 0) column.culprit = value;
  if (EITHER.test(value)) column.doubtful ??= value;
  else column.showsItsMark ||= /[.,]/.test(value);
}

const marksOf = ({ types = [] }) => (types[0] in MARKS ? types.filter((type) => type in MARKS) : []);

/** A column that could have either mark has the one that the file's other columns show. */
function markOf(column, columns, delimiter) {
  const shown = new Set(columns.filter(({ showsItsMark, codeLength }) => showsItsMark && !codeLength).flatMap(marksOf));
  // Where commas part the fields, one inside a field is as likely to part a list.
  const possible = marksOf(column).filter((mark) => mark === "point" || delimiter !== ",");
  if (column.showsItsMark || !column.doubtful) return possible[0];
  if (delimiter === "," && shown.size === 0) shown.add("point");
  return possible.find((mark) => shown.has(mark) && (shown.size === 1 || delimiter === ","));
}

/** A fraction gets no scale, which would round what a scenario makes of it: 10% off 0.5 would be 0.5. */
function typed(column, columns, delimiter) {
  const { name, types: [type = "text"] = [], doubtful, culprit, figures, values, codeLength } = column;
  if (codeLength) return { name, type: "text", caution: `The column ${name} is text, because it may hold codes.` };
  const mark = type in MARKS && markOf(column, columns, delimiter);
  if (mark) return { name, type: "numeric", spelt: (value) => (PATTERNS[mark].test(value) ? MARKS[mark](value) : value) };
  if (type in MARKS) {
    const cause = doubtful ? `${doubtful} may be a fraction or thousands` : "a comma may part a list";
    return { name, type: "text", caution: `The column ${name} is text, because ${cause}.` };
  }
  const isMisread = culprit && 2 * figures >= values;
  return { name, type, caution: isMisread && `The column ${name} is text because of the value “${culprit}”.` };
}

/** `columns` have the names and the types that they are loaded under. The names take the place of a header. */
async function plainly(records, columns, hasHeader) {
  const quoted = (text) => `"${text.replaceAll('"', '""')}"`;
  function field(value, index) {
    const { type, spelt = String } = columns[index];
    if (value === null || (value === "" && type !== "text")) return "";
    return quoted(type === "text" ? value : spelt(value));
  }
  const [parts, lines] = [[], []];
  function visit(cells) {
    const isHeader = hasHeader && !parts.length && !lines.length;
    lines.push(`${isHeader ? columns.map(({ name }) => quoted(name)) : cells.map(field)}\n`);
    if (lines.length === LINES_A_PART) parts.push(new Blob(lines.splice(0)));
  }
  await records.each(visit, { tellsNull: true });
  return new Blob([...parts, ...lines]);
}

function doubtOfHeader(columns) {
  const unnamed = columns.slice(1).filter(({ name, values }) => !name.trim() && values > 0);
  if (unnamed.length && columns.filter(({ name }) => name.trim()).length <= 1) {
    throw new Error("The first line is a title, or names no columns. Remove what stands above the header.");
  }
  const value = columns.find(({ name, types = [] }) => types.some((type) => PATTERNS[type].test(name)))?.name;
  if (value) return `The first line has the value ${value}, and is taken for the header. ${UNLESS_A_ROW}`;
  if (unnamed.length) return "The first line has no name for some columns. If it is a title, remove it from the file.";
  // Only a word above numbers or dates shows that it is one.
  const isShown = columns.some(({ name, types = [] }) => types.length > 0 && /\p{L}/u.test(name));
  return !isShown && `The first line, which begins with “${columns[0].name}”, is taken for the header. ${UNLESS_A_ROW}`;
}

export async function readCsv(file) {
  const records = await recordsOf(file);
  let seen;
  await records.each((cells) => {
    if (seen) seen.forEach((column, index) => see(column, cells[index]));
    else seen = cells.map((name) => ({ name, values: 0, figures: 0 }));
  });
  if (!seen) throw new Error("The file is empty.");
  const all = structuredClone(seen);
  all.forEach((column) => see(column, column.name));
  const [columns, withFirstLine] = [seen, all].map((own) => own.map((column) => typed(column, own, records.delimiter)));
  const cautions = [doubtOfHeader(seen), ...columns.map(({ caution }) => caution)].filter(Boolean);
  const dataFor = (...how) => plainly(records, ...how);
  return { columns, withFirstLine, cautions, options: "FORMAT csv, HEADER, INFER", dataFor };
}
