// A scenario is a list of steps, and each stands for at most one statement. By its `kind`, a step is:
//
// - a `lever` on a declared `class`, with new values (`to`) or changes (`percent`) by column, and `filters`;
// - a `sheet` for a class: `entries` that pair a value of the column `key` with a new value of `column`;
// - a `saved` scenario's `name`;
// - or `typed` SQL, of which `sql` has been applied and `typing` not yet.
import { fromDigits, scaleOf, toDigits } from "../decimal.js";
import { conditionsOf, isDecimal, isGiven, isNumber, isPadded, isText, literal, quote, string, where } from "../sql.js";

const NEW_LINE = "\n    ";

/** Whether something that came in a link has the parts of its kind. */
export function isStep(step) {
  const parts = { lever: ["to", "percent", "filters"], sheet: ["key", "column", "entries"], saved: ["name"], typed: [] };
  return Object.hasOwn(parts, step.kind) && parts[step.kind].every((part) => step[part]);
}

/** What a step notes of its class: its text, and what it is about, which stays when the class is made wider. */
export const noteOf = (line) => ({ class: line.text, about: aboutOf(line) });

const aboutOf = ({ action, table, scope, set }) => JSON.stringify([action, table ?? set[0].name, scope]);

const hasAll = (columns, names) => names.every((name) => columns.some((column) => column.name === name));

/** Whether the class has every column that the step gives a value or picks rows by. */
function admits(line, { kind, key, column, to, percent, filters }) {
  if (kind === "sheet") return hasAll(line.set, [column]) && hasAll(line.by, [key]);
  const moved = [to, percent].flatMap((values) => Object.keys(values).filter((name) => isGiven(values[name])));
  const picking = filters.filter(({ value }) => isGiven(value)).map(({ name }) => name);
  return hasAll(line.set, moved) && hasAll(line.by, picking);
}

export function classOf(step, { classes }) {
  const fitting = step.class ? classes.filter((line) => admits(line, step)) : [];
  return fitting.find(({ text }) => text === step.class) ?? fitting.find((line) => aboutOf(line) === step.about);
}

export const isQuantity = (column) => isNumber(column.type) && !column.isKey && !column.hasDomain;

/**
 * Whether a step's lever on a column is a percentage. One that has a value stays what it is, whatever becomes of the data.
 * Otherwise a price is best changed in proportion, and a key, a name or a fraction that is mostly zero set outright.
 */
export function isProportional({ to, percent }, column, { action }) {
  if (isGiven(to[column.name])) return false;
  return isGiven(percent[column.name]) || (action === "update" && isQuantity(column) && !isFraction(column));
}

const isFraction = ({ least, greatest }) =>
  least !== null && Number(least) === 0 && Number(greatest) <= 1 && scaleOf(greatest) <= 3;

/** The column that a person would most likely tell rows apart by. */
export const namingColumn = ({ by }) => by.find(({ values, type }) => values && isText(type));

export function newLever(line) {
  const naming = namingColumn(line);
  const filters = naming ? [{ name: naming.name }] : [];
  return { id: Math.random(), kind: "lever", ...noteOf(line), to: {}, percent: {}, filters };
}

export const firstSteps = ({ classes }) =>
  classes
    .filter(({ action }) => action === "update")
    .slice(0, 1)
    .map(newLever);

export const scopeOf = ({ scope }) => (scope ? [/\bor\b/i.test(scope) ? `(${scope})` : scope] : []);

/** Exactly 1 + `percent` / 100. */
export function factorOf(percent) {
  const scale = scaleOf(percent);
  return fromDigits(toDigits("100", scale) + toDigits(percent, scale), scale + 2);
}

/** `swept` is a column's name and an expression that takes the place of its lever. */
function leverStatement({ to, percent, filters }, line, swept) {
  const given = line.set.flatMap(({ name, type }) => {
    const column = quote(name);
    if (swept?.name === name) return [[column, swept.expression]];
    if (isGiven(to[name])) return [[column, literal(to[name], type)]];
    const isMoved = isDecimal(percent[name]) && Number(percent[name]) !== 0;
    return isMoved ? [[column, `${column} * ${factorOf(String(percent[name]))}`]] : [];
  });
  const filter = where([...conditionsOf(filters, line.by), ...scopeOf(line)], NEW_LINE);
  if (line.action === "delete") return `DELETE FROM ${line.relation}${filter}`;
  if (!given.length) return null;
  if (line.action === "set") return `SET $${line.set[0].name} = ${given[0][1]}`;
  if (line.action === "update")
    return `UPDATE ${line.relation} SET ${given.map((pair) => pair.join(" = ")).join(", ")}${filter}`;
  const [columns, values] = [0, 1].map((part) => given.map((pair) => pair[part]).join(", "));
  return `INSERT INTO ${line.relation} (${columns})${NEW_LINE}VALUES (${values})`;
}

function sheetStatement(step, line) {
  const key = line.by.find(({ name }) => name === step.key);
  const column = line.set.find(({ name }) => name === step.column);
  const entries = step.entries.filter(([, value]) => isGiven(value));
  if (!key || !column || !entries.length) return null;
  // From another country's spreadsheet, 1,500 is one and a half. As a string it is refused.
  const plain = (value, type) => (/^[-−]?\d+,\d{3}$/.test(value) ? string(value) : literal(value, type));
  // A text would count its spaces beside a `character`, and a cast to the column's own length would cut it.
  const cast = (type) => (isPadded(type) ? "::bpchar" : isText(type) || isNumber(type) ? "" : `::${type}`);
  const typed = (value, { type }) => plain(value, type) + cast(type);
  const rows = entries.map(([own, value]) => `(${typed(own, key)}, ${typed(value, column)})`);
  const filter = where([`${quote(key.name)} = sheet_key`, ...scopeOf(line)], NEW_LINE);
  const sheet = `(VALUES ${rows.join(", ")}) AS sheet (sheet_key, sheet_value)`;
  return `UPDATE ${line.relation} SET ${quote(column.name)} = sheet_value${NEW_LINE}FROM ${sheet}${filter}`;
}

/** Nothing if the step is off, or changes nothing yet. */
export function statementOf(step, capture, swept) {
  if (step.isOff) return null;
  if (step.kind === "saved") return `SCENARIO ${quote(step.name)}`;
  if (step.kind === "typed") return step.sql?.trim().replace(/[\s;]+$/, "") || null;
  const line = classOf(step, capture);
  if (!line) return null;
  return step.kind === "sheet"
    ? sheetStatement(step, line)
    : leverStatement(step, line, swept?.step === step ? swept : null);
}

export const statementsOf = (steps, capture, swept) =>
  steps.map((step) => statementOf(step, capture, swept)).filter(Boolean);

/** The values that these steps insert into a key's home. */
export const insertedBy = (steps, capture) => (column) =>
  steps.flatMap((step) => {
    const line = !step.isOff && classOf(step, capture);
    return line?.action === "insert" && line.relation === column.home.relation ? (step.to[column.homeName] ?? []) : [];
  });

/** Says so if the screen shows something that is not in the statements. There is then nothing to answer or to save. */
export function unfinished(steps, capture) {
  for (const [index, step] of steps.entries()) {
    const { isOff, typing, sql = "", percent = {} } = step;
    if (isOff) continue;
    if (step.class && !classOf(step, capture)) return `Statement ${index + 1} is no longer declared. Switch it off.`;
    if (typing !== undefined && typing !== sql) return `Apply statement ${index + 1} first, or switch it off.`;
    const wrong = Object.values(percent).find((value) => isGiven(value) && !isDecimal(value));
    if (wrong) return `“${wrong}” in statement ${index + 1} is no percentage. Write one such as -2.5.`;
  }
  return null;
}
