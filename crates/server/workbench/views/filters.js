// What the filters above the views mean. They pick the same rows on every side of a comparison.
//
// A key is the same on all sides. A figure is not, so a filter on one picks rows by their baseline. If each side were
// filtered by its own figures, a price cut would bring more rows under a limit, and show as a rise.
import { conditionsOf, quote, string, where } from "../sql.js";

/** The columns that tell a row of the scenario which row of the baseline it is. */
function identityOf({ columns, keys, classes }) {
  const isGrouped = columns.every(({ role }) => role !== "stored");
  const isSet = ({ name }) =>
    classes.some(({ action, set }) => action === "update" && set.some((own) => own.name === name));
  return isGrouped ? keys : keys.filter((key) => !isSet(key));
}

/**
 * `conditions` hold on any side. They are those `onKeys`, and one for all those `onFigures`, which is right only if the
 * query `doubt` has no row.
 */
export function filtering(filters, capture) {
  const identity = identityOf(capture).map(({ name }) => name);
  const [onKeys, onFigures] = [true, false].map((isKey) =>
    conditionsOf(
      filters,
      capture.columns.filter(({ name }) => identity.includes(name) === isKey),
    ),
  );
  if (!onFigures.length) return { conditions: onKeys, onKeys, onFigures };
  const baseline = `what_if(${string(capture.relation)}, '')`;
  const pairs = identity.map((name, index) => [quote(name), `"baseline ${index + 1}"`]);
  const picked = `SELECT ${pairs.map((pair) => pair.join(" AS ")).join(", ")} FROM ${baseline}${where([...onKeys, ...onFigures])}`;
  const same = pairs.map((pair) => pair.join(" IS NOT DISTINCT FROM "));
  const groups = identity.length ? ` GROUP BY ${identity.map(quote)}` : "";
  const isPicked = `(${onFigures.join(" AND ")}) IS TRUE`;
  return {
    conditions: [...onKeys, `EXISTS (SELECT FROM (${picked}) AS picked${where(same)})`],
    doubt: `SELECT 1 FROM ${baseline}${where(onKeys)}${groups} HAVING bool_or(${isPicked}) AND NOT bool_and(${isPicked}) LIMIT 1`,
    onKeys,
    onFigures,
  };
}
