// The records of a CSV file. They are read as spreadsheets read them: a quote inside a field is part of it, and any line
// may end in any way.
import { csvParser } from "../vendor/libraries.js";

const DELIMITERS = { ",": "commas", ";": "semicolons", "\t": "tabs", "|": "bars" };
const TRIED_RECORDS = 100;
const ENOUGH = new Error("enough");
const BYTE_ORDER_MARKS = { "255,254": "utf-16le", "254,255": "utf-16be" };

async function parse(file, options, visit) {
  const encoding = BYTE_ORDER_MARKS[new Uint8Array(await file.slice(0, 2).arrayBuffer())] ?? "utf-8";
  const parser = csvParser({
    relax_quotes: true,
    record_delimiter: ["\r\n", "\n", "\r"],
    on_record: (found, place) => void visit(options.raw ? withoutMergedLines(found, place) : found),
    ...options,
  });
  const ended = new Promise((resolve, reject) => parser.on("end", resolve).on("error", reject).resume());
  const write = (text) =>
    new Promise((resolve, reject) => parser.write(text, (error) => (error ? reject(error) : resolve())));
  const text = file.stream().pipeThrough(new TextDecoderStream(encoding, { fatal: true }));
  await Promise.all([ended, text.pipeTo(new WritableStream({ write, close: () => parser.end() }))]).catch((error) => {
    throw inPlainWords(error);
  });
}

function inPlainWords(error) {
  if (error instanceof TypeError) return new Error("The file is not in UTF-8. Save it as CSV UTF-8.");
  if (error.code === "CSV_RECORD_INCONSISTENT_FIELDS_LENGTH") {
    const remedy = "Remove any title above the header, and quote each value that has the delimiter.";
    return new Error(`The number of fields in line ${error.lines} is not that of the first line. ${remedy}`);
  }
  return error.code ? new Error(error.message) : error;
}

/** How many columns a delimiter gives the header, and whether it gives the first records as many. */
async function tried(file, delimiter) {
  let [width, count] = [0, 0];
  function visit(cells) {
    width ||= cells.length;
    if (++count === TRIED_RECORDS) throw ENOUGH;
  }
  const error = await parse(file, { delimiter, skip_empty_lines: true }, visit).catch((failure) => failure);
  return { delimiter, width, fits: width > 1 && (!error || error === ENOUGH) };
}

/** If no delimiter fits, it is the one that parts the header most, and reading the file tells which line is at fault. */
async function dialectOf(file) {
  const [, stated] = (await file.slice(0, 16).text()).match(/^"?sep=(.)"?[\r\n]/) ?? [];
  if (stated) return { delimiter: stated, from_line: 2 };
  const all = await Promise.all(Object.keys(DELIMITERS).map((delimiter) => tried(file, delimiter)));
  const fitting = all.filter(({ fits }) => fits);
  if (fitting.length > 1) {
    const names = fitting.map(({ delimiter }) => DELIMITERS[delimiter]).join(" or by ");
    throw new Error(`The fields may be parted by ${names}. Say which in a first line, such as sep=;`);
  }
  const { delimiter, width } = fitting[0] ?? all.toSorted((a, b) => b.width - a.width)[0];
  return { delimiter, isOneColumn: width === 1 };
}

/** A quoted field that goes on after a lone quote may have taken in the next lines. */
function withoutMergedLines({ record, raw }, { lines }) {
  const broken = record.filter((cell) => cell.startsWith('"') && !raw.includes(`"${cell.replaceAll('"', '""')}"`));
  if (broken.some((cell) => cell.includes('\\"'))) {
    const remedy = "Save it with doubled quotes, or load it by COPY with ESCAPE '\\'.";
    throw new Error(`Line ${lines} has a backslash before a quote, as Spark's files do. ${remedy}`);
  }
  if (broken.some((cell) => /[\r\n]/.test(cell))) {
    throw new Error(`A field that ends in line ${lines} has a quote that is not doubled, so it may be several rows.`);
  }
  return record;
}

/**
 * `each` visits all records, the header first. With `tellsNull`, which is slow, an empty field is null unless it is
 * quoted. Empty rows are passed over, but in a single column they are values.
 */
export async function recordsOf(file) {
  // The parser cannot end before it has had some text. A byte order mark has two bytes or three.
  if (file.size <= 3 && !/[^\s\ufffd]/.test(await file.text())) throw new Error("The file is empty.");
  const { isOneColumn, ...dialect } = await dialectOf(file);
  function each(visit, { tellsNull } = {}) {
    const cast = tellsNull && ((value, { quoting }) => (value || quoting ? value : null));
    let hasBegun = false;
    const isEmpty = (cells) => cells.every((cell) => cell === "" || cell === null);
    const options = { ...dialect, skip_empty_lines: !isOneColumn, ...(cast ? { cast } : { raw: true }) };
    return parse(file, options, (cells) => {
      if (isEmpty(cells) && !(isOneColumn && hasBegun)) return;
      hasBegun = true;
      visit(cells);
    });
  }
  return { delimiter: dialect.delimiter, each };
}
