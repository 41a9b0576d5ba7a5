// Pairs a scenario's rows with the baseline's.
import { isFloat, isNumber, literal, quote } from "./api.js";
import { canonical, sign, subtract, sum, withoutExponent } from "./decimal.js";

/** The columns that name a row: all that are no numbers, and then as many numbers as it takes to tell rows apart. */
function findKeys(columns, ...results) {
  const positions = columns.map((_, position) => position);
  const keys = positions.filter((position) => ![isNumber, isFloat].some((is) => is(columns[position].type)));
  const numbers = positions.filter((position) => !keys.includes(position));
  const tellApart = (names) =>
    results.every(({ rows }) => new Set(rows.map((row) => nameOf(columns, row, names))).size === rows.length);
  // From the first fraction on, numbers are likely figures. But no sum or count is an `integer`, and a year may be.
  const hasFraction = (position) => results.some(({ rows }) => rows.some((row) => /\./.test(row[position])));
  const figures = numbers.find(hasFraction) ?? columns.length;
  const likely = numbers.filter((position) => position < figures || /^(smallint|integer)/.test(columns[position].type));
  const keysFrom = (candidates) => {
    const chosen = [...keys];
    for (const candidate of candidates) if (!tellApart(chosen)) chosen.push(candidate);
    return chosen.sort((a, b) => a - b);
  };
  const matches = (names) => {
    const [before, after] = results.map(({ rows }) => rows.map((row) => nameOf(columns, row, names)));
    return before.length + after.length - new Set([...before, ...after]).size;
  };
  const [guessed, leftmost] = [keysFrom(likely), keysFrom(numbers)];
  const withKeys = (chosen) => ({ keys: chosen, measures: numbers.filter((position) => !chosen.includes(position)) });
  if (!tellApart(guessed) || `${guessed}` === `${leftmost}`) return withKeys(leftmost);
  // A scenario changes figures sooner than keys. If that does not decide, and anything differs, nothing is measured.
  const lead = matches(guessed) - matches(leftmost);
  const isUnchanged = results.every(({ rows }) => rows.length === matches(positions));
  return withKeys(lead < 0 ? leftmost : lead > 0 || isUnchanged ? guessed : positions);
}

/** 2.5 and 2.50 are one key. */
const keyOf = (columns, row, key) => (isNumber(columns[key].type) ? canonical(row[key]) : row[key]);

const nameOf = (columns, row, keys) => JSON.stringify(keys.map((key) => keyOf(columns, row, key)));

/** Null if the two cannot be compared: their columns differ, none is left to measure by, or a measure is not finite. */
export function compare(baseline, scenario) {
  const { columns } = baseline;
  if (JSON.stringify(columns) !== JSON.stringify(scenario.columns)) return null;
  const { keys, measures } = findKeys(columns, baseline, scenario);
  if (!measures.length) return null;
  const floats = measures.filter((measure) => isFloat(columns[measure].type));
  const isFinite = (row) => floats.every((measure) => Number.isFinite(Number(row[measure])));
  if (![baseline, scenario].every(({ rows }) => rows.every(isFinite))) return null;
  const plain = (value, position) => (value !== null && floats.includes(position) ? withoutExponent(value) : value);
  const pairs = new Map();
  for (const [side, { rows }] of Object.entries({ before: baseline, after: scenario })) {
    for (const row of rows.map((written) => written.map(plain))) {
      const name = nameOf(columns, row, keys);
      pairs.set(name, { ...pairs.get(name), row, [side]: row });
    }
  }
  const byKeys = (a, b) => keys.reduce((found, key) => found || order(columns[key].type)(a.row[key], b.row[key]), 0);
  return { columns, keys, measures, pairs: [...pairs.values()].sort(byKeys) };
}

export const status = ({ before, after }) => (!before ? "appears" : !after ? "vanishes" : "");

/** One measure's sums over some pairs. */
export function totals(pairs, measure) {
  const [before, after] = ["before", "after"].map((side) => sum(pairs.map((pair) => pair[side]?.[measure])));
  return { before, after, difference: subtract(after, before) };
}

const collator = new Intl.Collator("en", { numeric: true });

export const order = (type) => (a, b) =>
  a === null || b === null
    ? (a === null) - (b === null)
    : isNumber(type)
      ? sign(subtract(a, b))
      : isFloat(type)
        ? (a === "NaN") - (b === "NaN") || (Number(a) > Number(b)) - (Number(a) < Number(b))
        : collator.compare(a, b);

/** `[value, pairs]` for each value of a key, in order. */
export function groups({ columns }, pairs, key) {
  const found = Map.groupBy(pairs, (pair) => keyOf(columns, pair.row, key));
  return [...found].sort(([a], [b]) => order(columns[key].type)(a, b));
}

/** Dates that are all the first of a month are months. */
export function labels(values) {
  const areMonths = values.every((value) => /^\d{4}-\d\d-01( 00:00:00)?$/.test(value));
  return values.map((value) => (areMonths ? value.slice(0, 7) : (value ?? "NULL")));
}

export const equals = ({ name, type }, value) =>
  `${quote(name)} ${value === null ? "IS NULL" : `= ${literal(value, type)}`}`;

/** The comparison as a result like any other, with every digit. */
export function flatten({ columns, keys, measures, pairs }) {
  const triple = (name) => [`${name} baseline`, `${name} scenario`, `${name} difference`];
  const names = measures.flatMap((measure) => triple(columns[measure].name));
  const values = ({ before, after }, measure) => {
    const [was, is] = [before?.[measure] ?? null, after?.[measure] ?? null];
    return [was, is, subtract(is, was)];
  };
  return {
    columns: [
      ...keys.map((key) => columns[key]),
      ...names.map((name) => ({ name, type: "numeric" })),
      { name: "change", type: "text" },
    ],
    rows: pairs.map((pair) => [
      ...keys.map((key) => pair.row[key]),
      ...measures.flatMap((measure) => values(pair, measure)),
      status(pair),
    ]),
  };
}

export function csv({ columns, rows }) {
  const field = (text) => (text === null ? "" : /[",\r\n]|^$/.test(text) ? `"${text.replaceAll('"', '""')}"` : text);
  return [columns.map(({ name }) => name), ...rows].map((row) => `${row.map(field).join(",")}\n`).join("");
}
