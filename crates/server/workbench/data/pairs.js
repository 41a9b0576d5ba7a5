// Pairs the rows of a typed scenario with its baseline's. The server says which columns are keys, which rows are subtotals
// and which columns have no total. Nothing of that is guessed from the values.
import { plainest, subtract, sum, withoutExponent } from "../decimal.js";
import { isFigure, isFloat, isNumber } from "../sql.js";

const isFinite = (value) => value === null || /\d/.test(value);

/** A float counts by the digits that it is shown with. */
const exact = (value, { type }) => (value !== null && isFloat(type) ? withoutExponent(value) : value);

export const placesOf = (columns, test) => columns.flatMap((column, place) => (test(column, place) ? place : []));

/** A column's sums on both sides, without the subtotals; or the `reason` why it has none. */
export function totalOf(result, place) {
  const sides = [result.baseline, result];
  const isOneRow = sides.every(({ rows }) => rows.length <= 1);
  const reason = !isOneRow && sides.map(({ columns }) => columns[place].no_total).find(Boolean);
  if (reason) return { reason };
  const values = sides.map(({ rows, subtotals }) => {
    const skipped = new Set(isOneRow ? [] : subtotals);
    return rows.flatMap((row, index) => (skipped.has(index) ? [] : [row[place]]));
  });
  if (!values.flat().every(isFinite)) return { reason: "some of its values are not finite" };
  const [before, after] = values.map((own) => sum(own.map((value) => exact(value, result.columns[place]))));
  return { before, after, difference: subtract(after, before) };
}

/** A result with the columns of `COMPARE`, in the scenario's order. Null if two rows of one side have the same keys. */
export function paired(result, keys) {
  const { columns } = result;
  const plain = (row, place) => (row[place] && isNumber(columns[place].type) ? plainest(row[place]) : row[place]);
  const pairs = new Map();
  for (const [side, { rows }] of Object.entries({ after: result, before: result.baseline })) {
    for (const row of rows) {
      const name = JSON.stringify(keys.map((key) => plain(row, key)));
      const pair = pairs.get(name) ?? {};
      if (pair[side]) return null;
      pair[side] = row;
      pairs.set(name, pair);
    }
  }
  const others = placesOf(columns, (_, place) => !keys.includes(place));
  const areFigures = columns.map(({ type }) => isFigure(type));
  const headings = ({ name, type }) => [
    { name: `${name}_baseline`, type },
    { name: `${name}_scenario`, type },
    ...(isFigure(type) ? [{ name: `${name}_difference`, type: "numeric" }] : []),
  ];
  function line({ before, after }) {
    const row = keys.map((key) => (after ?? before)[key]);
    for (const place of others) {
      const [was, is, column] = [before?.[place] ?? null, after?.[place] ?? null, columns[place]];
      row.push(was, is);
      if (areFigures[place])
        row.push(isFinite(was) && isFinite(is) ? subtract(exact(is, column), exact(was, column)) : null);
    }
    const isSame = before && after && others.every((place) => plain(before, place) === plain(after, place));
    row.push(!before ? "appeared" : !after ? "vanished" : isSame ? "same" : "changed");
    return row;
  }
  return {
    columns: [
      ...keys.map((key) => ({ ...columns[key], role: "key" })),
      ...others.flatMap((place) => headings(columns[place])),
      { name: "change", type: "text" },
    ],
    rows: [...pairs.values()].map(line),
  };
}
