// What the filters above the views mean. They pick the same rows on every side of a comparison.
//
// A filter on a key holds on each side. One on a figure picks rows by their baseline, and follows those by the fewest keys
// that tell rows apart. If each side were filtered by its own figures, a price cut would bring more rows under a limit,
// and show as a rise.
import { useSql } from "../api.js";
import { conditionsOf, quote, string, whatIf, where } from "../sql.js";

/**
 * The columns that may tell rows apart, with those last that a scenario is likely to change. Between the `tied` first ones
 * there is nothing to choose, and one may be a rank that passes from row to row, so they count only together.
 */
function candidatesOf({ keys, classes }, filters) {
  const isSet = ({ name }) => classes.some(({ set }) => set.some((own) => own.name === name));
  const risk = (key) => isSet(key) + 2 * (key.role !== "key" && filters.some(({ name }) => name === key.name));
  const order = (a, b) => risk(a) - risk(b) || b.distinct - a.distinct;
  const sorted = keys.toSorted(order);
  return {
    candidates: sorted.map(({ name }) => quote(name)),
    tied: keys.filter((key) => !order(key, sorted[0])).length,
  };
}

const groupedBy = (names) => (names.length ? ` GROUP BY ${names}` : "");

/** Whether the row at hand has the `identity` of one of `rows`. */
function isAmong(rows, identity) {
  const pairs = identity.map((name, index) => [name, `"other ${index + 1}"`]);
  const same = pairs.map((pair) => pair.join(" IS NOT DISTINCT FROM "));
  return `EXISTS (SELECT FROM (SELECT ${pairs.map((pair) => pair.join(" AS "))} FROM ${rows}) AS others${where(same)})`;
}

/**
 * `conditions` hold on any side. They are those `onKeys`, and one for all those `onFigures`. With an `obstacle`, they would
 * not pick the same rows under the statements, or in one of the view's other `trials`, each of which is a `WHAT IF` without its query.
 * While `isUnproven`, that is not known yet of the latest edit.
 */
export function useFiltering(filters, { capture, statements, round }, trials) {
  const [onKeys, onFigures] = [true, false].map((isKey) =>
    conditionsOf(
      filters,
      capture.columns.filter(({ role }) => (role === "key") === isKey),
    ),
  );
  const baseline = `what_if(${string(capture.relation)}, '')`;
  const { candidates, tied } = candidatesOf(capture, filters);
  const isPicked = `(${onFigures.join(" AND ")}) IS TRUE`;
  const hasGroup = (names, test) => `EXISTS (SELECT FROM ${baseline}${groupedBy(names)} HAVING ${test})`;
  const isMixed = hasGroup(candidates, `bool_or(${isPicked}) AND NOT bool_and(${isPicked})`);
  const repeats = candidates.map((_, count) => hasGroup(candidates.slice(0, count), "count(*) > 1"));
  const survey = useSql(onFigures.length > 0 && `SELECT ${[isMixed, ...repeats]}`, round);
  const [mixed, ...repeated] = (!survey.isStale && survey.result?.rows[0]) || [];
  const identity = repeated.includes("f") ? candidates.slice(0, Math.max(tied, repeated.indexOf("f"))) : candidates;
  const [picked, scenario] = [`${baseline}${where([...onKeys, ...onFigures])}`, capture.relation];
  // If some rows go and others come, they may be the same ones under new keys.
  const hasLost = `EXISTS (SELECT FROM ${picked} AND NOT ${isAmong(scenario, identity)})`;
  const hasNew = `EXISTS (SELECT FROM ${scenario} WHERE NOT ${isAmong(baseline, identity)})`;
  const tests = [...(statements.length ? [whatIf(statements)] : []), ...trials].map(
    (trial) => `EXISTS (SELECT FROM (${trial} SELECT count(*) HAVING ${hasLost} AND ${hasNew}) AS trial)`,
  );
  const moved = useSql(mixed === "f" && tests.length > 0 && `SELECT ${tests.join(" OR ")}`, round);

  function obstacle() {
    const figures = onFigures.join(" AND ");
    if (survey.isStale || (moved.isStale && !moved.asked)) return "The rows are being picked.";
    if (mixed === "t") return `Of some rows with the same keys, not all meet ${figures}. Filter on a key.`;
    if (moved.result?.rows[0][0] !== "t") return (survey.error ?? moved.error)?.message;
    return `${trials.length ? "A scenario of this view" : "The scenario"} changes ${identity.join(" or ")}, so the rows with ${figures} cannot be followed. Filter on a key.`;
  }
  const conditions = onFigures.length ? [...onKeys, isAmong(picked, identity)] : onKeys;
  return { conditions, onKeys, onFigures, obstacle: obstacle(), isUnproven: moved.isStale };
}
