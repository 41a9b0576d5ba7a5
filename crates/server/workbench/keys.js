// Which table's rows a column refers to. Names alone do not tell, since every table may have an `id`.
import { run } from "./api.js";

const FOREIGN_KEYS = `SELECT cn.nspname, c.relname, ca.attname, pn.nspname, p.relname, pa.attname
FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_class p ON p.oid = confrelid
  JOIN pg_namespace cn ON cn.oid = c.relnamespace JOIN pg_namespace pn ON pn.oid = p.relnamespace
  JOIN pg_attribute ca ON ca.attrelid = c.oid AND ca.attnum = conkey[1]
  JOIN pg_attribute pa ON pa.attrelid = p.oid AND pa.attnum = confkey[1]
WHERE cardinality(conkey) = 1`;
const NAME = String.raw`(?:"(?:[^"]|"")+"|[\p{L}_][\p{L}\d_$]*)`;
const COLUMN = String.raw`(?:${NAME}\.)*?(?:(${NAME})\.)?(${NAME})(?![\p{L}\d_$.])`;

const unquoted = (name) => (name?.startsWith('"') ? name.slice(1, -1).replaceAll('""', '"') : name?.toLowerCase());
const found = (pattern, sql) => [...sql.matchAll(new RegExp(pattern, "giu"))].map((all) => all.slice(1));

/** As the system views have it. They leave out `public.`, and put any other schema before a dot. */
export const listedName = (schema, table) => (schema === "public" ? table : `${schema}.${table}`);

/** The pairs of columns that a query joins by. One that might be of several tables is in none. */
function joinsIn(sql, tables) {
  const holders = (name) => tables.filter(({ columns }) => columns.some((column) => column.name === name));
  const aliases = found(String.raw`(${NAME})(?=\s+(?:as\s+)?(${NAME}))`, sql).map((pair) => pair.map(unquoted));
  function column(qualifier, name) {
    const meant = [qualifier, ...aliases.filter(([, alias]) => alias === qualifier).map(([table]) => table)];
    const named = holders(name).filter((table) => meant.includes(table.name.split(".").at(-1)));
    const [table, another] = named.length ? named : holders(name);
    return table && !another && { table, name };
  }
  const equated = found(String.raw`${COLUMN}\s*=\s*${COLUMN}`, sql).map((parts) => parts.map(unquoted));
  const shared = found(String.raw`\busing\s*\(([^)]*)\)`, sql).flatMap(([list]) => found(`(${NAME})`, list).flat());
  // A subquery's alias tells no table, but one name on both sides does as under `USING`.
  const alike = equated.filter(([a, name, b, other]) => name === other && !(column(a, name) && column(b, name)));
  const merged = [...shared.map(unquoted), ...alike.map(([, name]) => name)].flatMap((name) =>
    holders(name).map((table) => [table, holders(name).at(-1)].map((own) => ({ table: own, name }))),
  );
  return [...equated.map(([a, name, b, other]) => [column(a, name), column(b, other)]), ...merged].filter(
    ([a, b]) => a && b && a.table !== b.table,
  );
}

/**
 * Gives a function of a table's relation and a column's name. That gives the `table` and `name` of the column whose values
 * it takes, if it links tables: its foreign key's parent, or the smallest that the query joins it to. `tables` are the
 * capture's, largest first.
 */
export async function readHomes(definition, tables) {
  const { rows } = await run(FOREIGN_KEYS);
  const column = (schema, table, name) => ({ table: tables.find((own) => own.name === listedName(schema, table)), name });
  const declared = rows.map((row) => [column(...row), column(...row.slice(3))]).filter(([a, b]) => a.table && b.table);
  const joined = joinsIn(definition, tables);
  return (relation, name) => {
    const isOwn = (column) => column.table.relation === relation && column.name === name;
    const keys = declared.filter((pair) => pair.some(isOwn));
    const [, parent] = keys.find(([child]) => isOwn(child)) ?? keys[0] ?? [];
    const linked = joined.filter((pair) => pair.some(isOwn)).flat();
    return parent ?? linked.toSorted((a, b) => tables.indexOf(b.table) - tables.indexOf(a.table))[0];
  };
}
