// What exists: the tables, captures and named scenarios that the user may see, and what a capture is made of.
import { records, run } from "./api.js";
import { isInteger, isNumber, quote } from "./sql.js";

const SAMPLE_ROWS = 10_000;

const COLUMNS = `SELECT table_schema, table_name, column_name, data_type FROM information_schema.columns
WHERE table_schema NOT IN ('pg_catalog', 'information_schema', 'whatif') ORDER BY 1, 2, ordinal_position`;
const NOTES = "SELECT nspname, obj_description(oid, 'pg_namespace') FROM pg_namespace";

export async function readCatalog() {
  const views = ["captures", "tables", "scenarios"].map((view) => `SELECT * FROM whatif.${view} ORDER BY name`);
  const [captures, tables, scenarios, columns, notes] = await Promise.all(
    [...views, COLUMNS, NOTES].map((sql) => run(sql)),
  );
  const { user } = captures;
  // The system views leave out `public.`, and put any other schema before a dot.
  const columnsOf = Map.groupBy(columns.rows, ([schema, table]) =>
    schema === "public" ? table : `${schema}.${table}`,
  );
  function relation(name) {
    const [schema, table] = columnsOf.get(name)?.[0] ?? (name.includes(".") ? name.split(/\.(.*)/s) : ["public", name]);
    const isBare = schema === "public" && !columnsOf.has(`${user}.${table}`);
    return isBare ? quote(table) : `${quote(schema)}.${quote(table)}`;
  }
  const described = (row) => ({
    ...row,
    relation: relation(row.name),
    columns: (columnsOf.get(row.name) ?? []).map(([, , name, type]) => ({ name, type })),
  });
  const noteOf = new Map(notes.rows);
  return {
    user,
    relation,
    captures: records(captures).map(described),
    tables: records(tables).map(described),
    scenarios: records(scenarios).map((row) => ({ ...row, note: noteOf.get(row.name) ?? "" })),
  };
}

/** The tables whose names occur in `sql`, largest first. */
export function tablesIn(sql, catalog) {
  const words = [...sql.matchAll(/"((?:[^"]|"")+)"|[\p{L}_][\p{L}\d_$]*/gu)];
  const names = new Set(words.map(([word, quoted]) => quoted?.replaceAll('""', '"') ?? word.toLowerCase()));
  const isNamed = ({ name }) => name.split(".").every((part) => names.has(part) || part === catalog.user);
  return catalog.tables.filter(isNamed).sort((a, b) => b.rows - a.rows);
}

/** The capture's tables, its classes, and which of its columns can be added up or grouped by. */
export async function describe(capture, catalog) {
  const columns = capture.columns;
  const keys = columns.filter(({ type }) => isInteger(type) || !isNumber(type));
  const counts = ["count(*)", ...keys.map(({ name }) => `count(DISTINCT ${quote(name)})`)];
  const [description, sample] = await Promise.all([
    run(`DESCRIBE CAPTURE ${capture.relation}`),
    // Only the first choice of pivots rests on it, and a scenario may be just what mends a baseline that fails.
    run(`SELECT ${counts} FROM (SELECT * FROM ${capture.relation} LIMIT ${SAMPLE_ROWS}) AS sample`).catch(() => null),
  ]);
  const tables = tablesIn(capture.definition ?? "", catalog);
  return {
    columns,
    tables,
    keys: keys.map((key, index) => ({ ...key, distinct: Number(sample?.rows[0][index + 1] ?? 0) })),
    measures: columns.filter(({ type }) => isNumber(type)).map((own) => ({ ...own, addsUp: addsUp(own, capture) })),
    classes: classesOf(description, tables, catalog),
  };
}

/** False if the column's expression looks like an average, an extreme or a ratio. Only a warning rests on this. */
function addsUp({ name }, { definition }) {
  const text = (definition ?? "").toLowerCase();
  const end = text.search(new RegExp(`\\sas\\s+"?${name.toLowerCase().replace(/\W/g, ".")}\\b`));
  let start = end;
  for (let depth = 0; start > 0 && (depth > 0 || text[start] !== ","); start--)
    depth += { ")": 1, "(": -1 }[text[start]] ?? 0;
  const expression = end < 0 ? `${name}(` : text.slice(start, end);
  return !/\b(avg|min|max|stddev|var|percentile)\w*\s*\(|\(\s*distinct\b|\/\s*(nullif\s*\(\s*)?(sum|count)\b/.test(
    expression,
  );
}

function classesOf(description, tables, catalog) {
  return [...Map.groupBy(records(description), (row) => row.class)].map(([text, rows]) => {
    const { action, table, scope } = rows[0];
    const relation = table && catalog.relation(table);
    const columns = rows.filter((row) => row.column !== null).map((row) => columnOf(row, relation, tables));
    const [set, by] = ["set", "by"].map((use) => columns.filter((column) => column.use === use));
    return { text, action, table, relation, scope, set, by };
  });
}

/** A column that several tables have is taken for a key, and its `home` is the smallest of them. */
function columnOf(row, relation, tables) {
  const name = row.column;
  const holders = relation ? tables.filter(({ columns }) => columns.some((column) => column.name === name)) : [];
  const hasDomain =
    row.use === "set" &&
    row.values &&
    (row.action === "set" || row.class.toLowerCase().includes(`${quote(name)} in (`));
  const isKey = Boolean(relation) && isInteger(row.type) && (holders.length > 1 || /(^|_)(id|key|code)$/.test(name));
  const home = isKey && holders.length ? holders.at(-1) : { relation };
  return { ...row, name, hasDomain, isKey, home, values: row.values && JSON.parse(row.values) };
}
