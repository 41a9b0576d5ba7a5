// What exists: the tables, captures and named scenarios that the user may see, and what a capture is made of.
import { records, run, runCompared } from "./api.js";
import { listedName, readHomes } from "./keys.js";
import { isFigure, isId, isInteger, isMeasure, quote, string } from "./sql.js";

const SAMPLE_ROWS = 10_000;

const COLUMNS = `SELECT table_schema, table_name, column_name, data_type FROM information_schema.columns
WHERE table_schema NOT IN ('pg_catalog', 'information_schema', 'whatif') ORDER BY 1, 2, ordinal_position`;

export async function readCatalog() {
  const list = (view) => run(`SELECT * FROM whatif.${view} ORDER BY name`);
  // One request goes first, so that a wrong password counts as one attempt.
  const captures = await list("captures");
  const [tables, scenarios, columns] = await Promise.all([list("tables"), list("scenarios"), run(COLUMNS)]);
  const { user } = captures;
  const columnsOf = Map.groupBy(columns.rows, ([schema, table]) => listedName(schema, table));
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
  return {
    user,
    relation,
    captures: records(captures).map(described),
    tables: records(tables).map(described),
    scenarios: records(scenarios),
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
  const { columns } = await runCompared(`WHAT IF () SELECT * FROM ${capture.relation} LIMIT 0`);
  const keys = columns.filter(
    ({ role, type }) => role === "key" || !isFigure(type) || (role === "stored" && isInteger(type)),
  );
  const counts = ["count(*)", ...keys.map(({ name }) => `count(DISTINCT ${quote(name)})`)];
  const tables = tablesIn(capture.definition ?? "", catalog);
  const [homeOf, description, sample] = await Promise.all([
    readHomes(capture.definition ?? "", tables),
    run(`DESCRIBE CAPTURE ${capture.relation}`),
    // Only the first choice of pivots rests on it, and a scenario may be just what mends a baseline that fails.
    run(`SELECT ${counts} FROM (SELECT * FROM ${capture.relation} LIMIT ${SAMPLE_ROWS}) AS sample`).catch(() => null),
  ]);
  return {
    columns,
    tables,
    keys: keys.map((key, index) => ({ ...key, distinct: Number(sample?.rows[0][index + 1] ?? 0) })),
    measures: columns.filter(isMeasure),
    classes: classesOf(description, homeOf, catalog, capture),
  };
}

/** A table's rows as the capture has them, as an item of `FROM`. All figures rest on those, and not on today's. */
export const asCaptured = (capture, table) => `sources(${string(capture.relation)}, ${string(table.relation)})`;

function classesOf(description, homeOf, catalog, capture) {
  return [...Map.groupBy(records(description), (row) => row.class)].map(([text, rows]) => {
    const { action, table, scope } = rows[0];
    const relation = table && catalog.relation(table);
    const own = catalog.tables.find((known) => known.relation === relation) ?? { name: table, relation };
    const described = (row) => columnOf(row, own, homeOf(relation, row.column), capture);
    const columns = rows.filter((row) => row.column !== null).map(described);
    const [set, by] = ["set", "by"].map((use) => columns.filter((column) => column.use === use));
    return { text, action, table, relation, scope, set, by };
  });
}

/**
 * An integer that links tables gets a list of values for its control, and no slider. They are those of its `home`, where
 * the column has the name `homeName`.
 */
function columnOf(row, own, linked, capture) {
  const [name, { relation }] = [row.column, own];
  const hasDomain =
    row.use === "set" &&
    row.values &&
    (row.action === "set" || row.class.toLowerCase().includes(`${quote(name)} in (`));
  const isKey = Boolean(relation) && isInteger(row.type) && (Boolean(linked) || isId({ ...row, name }));
  const { table, name: homeName } = (isKey && linked) || { table: own, name };
  const home = { ...table, rows: relation && asCaptured(capture, table) };
  const values = row.values && JSON.parse(row.values);
  return { ...row, name, hasDomain, isKey, home, homeName, values, round: capture.captured_at };
}
