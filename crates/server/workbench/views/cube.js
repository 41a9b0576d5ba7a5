// The statement behind a pivot: its cells and subtotals, for the baseline and any number of scenarios.
import { nameOf, onSide, sidesSql } from "./view.js";

/** The most values that are shown of each key. */
export const VALUES_MAX = { down: 50, across: 24 };

/**
 * Where a key is known to have many values, all those that are not shown become one, so that the cube stays small. A NULL
 * key sorts last, and `least` ignores it, so it joins them too.
 */
function foldedSides(keys) {
  const isLong = ([axis, { distinct }]) => distinct > VALUES_MAX[axis];
  const firstHidden = (axis) => `(SELECT DISTINCT ${axis} FROM sides ORDER BY 1 LIMIT 1 OFFSET ${VALUES_MAX[axis]})`;
  const entries = Object.entries(keys);
  const folded = entries.map(([axis, key]) =>
    isLong([axis, key]) ? `least(${axis}, ${firstHidden(axis)}) AS ${axis}` : axis,
  );
  return entries.some(isLong) ? `(SELECT side, total, size, ${folded.join(", ")} FROM sides) AS folded` : "sides";
}

/**
 * A row for each cell, subtotal and the total. Along each axis, a row's `…_place` is 0 if it sums over that axis, and
 * otherwise its key's rank. The first side is the baseline.
 */
export function pivotQuestion(scope, axes, sides) {
  const used = Object.keys(VALUES_MAX).filter((axis) => axes[axis]);
  const keys = Object.fromEntries(used.map((axis) => [axis, axes[axis]]));
  const places = used.map(
    (axis) => `${axis}, dense_rank() OVER (ORDER BY grouping(${axis}) DESC, ${axis}) - 1 AS ${axis}_place`,
  );
  const totals = sides.map((_, side) => `${onSide(side)} AS total_${side}, ${onSide(side, "size")} AS rows_${side}`);
  const changes = sides.slice(1).map((_, index) => {
    const difference = `coalesce(total_${index + 1}, 0) - coalesce(total_0, 0)`;
    return `${difference} AS change_${index + 1},\n  round(100.0 * (${difference}) / nullif(abs(total_0), 0), 2) AS percent_${index + 1}`;
  });
  const shown = used.map((axis) => `${axis}_place <= ${VALUES_MAX[axis]}`).join(" AND ");
  const cube = `${foldedSides(keys)} GROUP BY CUBE (${used.join(", ")})`;
  const cut = `(SELECT *, bool_or(NOT (${shown})) OVER () AS has_more FROM cells) AS cells
WHERE ${shown} ORDER BY ${used.map((axis) => `${axis}_place`).join(", ")}`;
  const scenarios = sides.map(({ statements }) => statements);
  const sql = `WITH ${sidesSql(scope, keys, scenarios)}, cells AS (
  SELECT ${[...places, ...totals].join(",\n    ")}
  FROM ${used.length ? cube : "sides"}
)
SELECT ${["*", ...changes].join(",\n  ")}
FROM ${used.length ? cut : "cells"}`;
  return { sql, ...axes, sides, measure: scope.measure, whole: allCells(scope, keys, sides) };
}

/** Every cell and no subtotal, so that a column adds up to its total. */
function allCells(scope, keys, sides) {
  const [axes, measure] = [Object.keys(keys), nameOf(scope.measure)];
  const figures = sides.flatMap(({ name }, side) => [
    [`${measure}: ${name}`, onSide(side)],
    ...(side ? [[`change: ${name}`, `coalesce(${onSide(side)}, 0) - coalesce(${onSide(0)}, 0)`]] : []),
  ]);
  const scenarios = sides.map(({ statements }) => statements);
  const grouping = axes.length ? ` GROUP BY ${axes} ORDER BY ${axes}` : "";
  return {
    sql: `WITH ${sidesSql(scope, keys, scenarios)} SELECT ${[...axes, ...figures.map(([, sql]) => sql)]} FROM sides${grouping}`,
    names: [...axes.map((axis) => keys[axis].name), ...figures.map(([name]) => name)],
  };
}

/** The cells by their places, and the subtotals along each axis. */
export function arrange(rows) {
  const cells = new Map(rows.map((row) => [`${row.down_place ?? 0} ${row.across_place ?? 0}`, row]));
  const at = (down, across) => cells.get(`${down?.down_place ?? 0} ${across?.across_place ?? 0}`);
  const along = (axis, other) => rows.filter((row) => row[`${axis}_place`] > 0 && !(row[`${other}_place`] > 0));
  return {
    at,
    isCut: at().has_more === "t",
    total: at(),
    downs: along("down", "across"),
    acrosses: along("across", "down"),
  };
}
