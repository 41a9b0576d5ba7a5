// Writing SQL. Whatever comes from a link, a file or the data goes through `quote`, `literal` or `text`.
import { ungrouped } from "./decimal.js";

const RESERVED = new Set(
  `all allow analyse analyze and any array as asc both by case cast check collate column constraint create cross
  current_catalog current_date current_role current_schema current_time current_timestamp current_user default desc distinct
  do else end except exists false fetch for foreign from full grant group having ilike in index inner intersect interval into is join key
  lateral leading left like limit localtime localtimestamp natural not null offset on only or order outer primary references
  returning right select session_user set similar some table then to top trailing true union unique user using values when where
  window with`.split(/\s+/),
);
const OPERATORS = { "=": "=", "≠": "<>", "≤": "<=", "≥": ">=" };

export const operators = Object.keys(OPERATORS);

export const quote = (name) =>
  /^[a-z_][a-z0-9_]*$/.test(name) && !RESERVED.has(name) ? name : `"${String(name).replaceAll('"', '""')}"`;

/** Whether a type is one of these, with any limit. An array or a range of one is not. */
const isOneOf = (names) => (type) => new RegExp(`^(${names})(\\(.*\\))?( with(out)? time zone)?$`).test(type);

export const isInteger = isOneOf("smallint|integer|bigint");
export const isNumber = isOneOf("smallint|integer|bigint|numeric");
/** How many places a number of this type is rounded to, if it is. */
export function placesOf(type) {
  const [isFixed, places = 0] = type.match(/^numeric\(\d+(?:,(\d+))?\)$/) ?? [];
  return isInteger(type) || isFixed ? Number(places) : undefined;
}
export const isFloat = isOneOf("real|double precision");
export const isFigure = (type) => isNumber(type) || isFloat(type);
export const isId = ({ name, type }) => isInteger(type) && /(^|_)(id|key|code)$/.test(name);
/** Whether a result's column can be added up. */
export const isMeasure = (column) =>
  isFigure(column.type) && column.role !== "key" && !(column.role === "stored" && isId(column));
export const isPadded = isOneOf("char|character|bpchar");
export const isText = isOneOf("text|char|character|bpchar|varchar|character varying");
export const isMoment = isOneOf("date|timestamp|timestamptz");
export const isDecimal = (value) => /^-?\d+(\.\d+)?$/.test(value);
export const isGiven = (value) => value !== undefined && value !== "";

export const string = (value) => `'${String(value).replaceAll("'", "''")}'`;

/** A control's "" is no choice, so this stands for the empty text when that is picked. No real text has a zero byte. */
export const EMPTY_TEXT = "\0";

/** A number may be written as the page shows it, as in −1,000.5. */
export function literal(value, type) {
  const plain = isFigure(type) ? ungrouped(String(value)) : value;
  return isNumber(type) && isDecimal(plain) ? plain : string(plain === EMPTY_TEXT ? "" : plain);
}

/** A string that holds SQL. Dollars spare its reader the doubled quotes. */
export const text = (sql) => (sql.includes("$$") || sql.endsWith("$") ? string(sql) : `$$${sql}$$`);

export const equals = ({ name, type }, value) =>
  `${quote(name)} ${value === null ? "IS NULL" : `= ${literal(value, type)}`}`;

/** The conditions of those `filters` that have a value and name one of `columns`. */
export const conditionsOf = (filters, columns) =>
  filters.flatMap(({ name, operator, value }) => {
    const column = columns.find((own) => own.name === name);
    const sign = operators.includes(operator) ? OPERATORS[operator] : "=";
    return column && isGiven(value) ? `${quote(name)} ${sign} ${literal(value, column.type)}` : [];
  });

export const where = (conditions, gap = " ") => (conditions.length ? `${gap}WHERE ${conditions.join(" AND ")}` : "");

/** The statements of a scenario. A semicolon after a typed comment would be part of it. */
export const joined = (statements, indent = "  ") =>
  statements.map((own) => (own.includes("--") ? `${own}\n` : own)).join(`;\n${indent}`);

export const whatIf = (statements) => `WHAT IF (\n  ${joined(statements)}\n)`;
