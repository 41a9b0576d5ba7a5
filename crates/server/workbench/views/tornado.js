// Sensitivities: what the total does when each quantity alone is a little lower or higher, on top of the scenario.
import { COLOURS, Plot } from "../chart.js";
import { change } from "../decimal.js";
import { Empty, Labelled, named } from "../parts.js";
import { Rounding } from "../scenario/levers.js";
import { factorOf, isQuantity, namingColumn, scopeOf } from "../scenario/steps.js";
import { joined, literal, quote, string, where } from "../sql.js";
import { html } from "../vendor/libraries.js";
import { Change, View, totalSql, under } from "./view.js";

const SWINGS = ["1", "5", "10", "20"];
const BARS_MAX = 20;

/** One sweep for a quantity: down and up, for each value of `split` if its class may read that. */
function sweepOf(scope, { line, column }, split, swing) {
  const key = line.by.find(({ name, values }) => name === split && values?.length);
  const filter = where([...(key ? [`${quote(key.name)} = $swept_key`] : []), ...scopeOf(line)]);
  const update = `UPDATE ${line.relation} SET ${quote(column.name)} = ${quote(column.name)} * $swept_factor${filter}`;
  const values = key ? `$swept_key IN (${key.values.map((value) => literal(value, key.type)).join(", ")}), ` : "";
  const title = `${line.table}.${column.name}${line.scope ? ` where ${line.scope}` : ""}`;
  const trial = `WHAT IF (${joined([...scope.statements, update], "      ")})
    SWEEP ${values}$swept_factor IN (${factorOf(`-${swing}`)}, ${factorOf(swing)})`;
  return { input: key ? `${string(`${title}, `)} || swept_key` : string(title), trial };
}

function settingsOf(scope) {
  const { capture, draft } = scope;
  const lines = capture.classes.filter(({ action, set }) => action === "update" && set.some(isQuantity));
  const inputs = lines.flatMap((line) => line.set.filter(isQuantity).map((column) => ({ line, column })));
  const splits = new Map(named(lines.flatMap(({ by }) => by.filter(({ values }) => values))));
  const split = draft.split ?? (lines[0] && namingColumn(lines[0])?.name);
  const swing = SWINGS.includes(draft.swing) ? draft.swing : "10";
  return { inputs, splits, split, swing, sweeps: inputs.map((input) => sweepOf(scope, input, split, swing)) };
}

Tornado.trials = (scope) => settingsOf(scope).sweeps.map(({ trial }) => trial);

export function Tornado(scope) {
  const { capture, edit, statements, round } = scope;
  const { inputs, splits, split, swing, sweeps } = settingsOf(scope);
  if (!sweeps.length) {
    return html`<div class="card">
      <${Empty} title="No quantity may change">The capture declares no number that a scenario can set.<//>
    </div>`;
  }
  const pointsOf = ({ input, trial }) => `  SELECT ${input} AS input, swept_factor AS factor, total FROM (
    ${trial}
    ${totalSql(scope)}
  ) AS sweep`;
  const sql = `WITH swept_points AS (
${sweeps.map(pointsOf).join("\n  UNION ALL\n")}
), swept_centre AS (
  ${totalSql(scope, under(capture, statements))}
), swings AS (
  SELECT input, min(points.total - centre.total) FILTER (WHERE factor < 1) AS lower,
    min(points.total - centre.total) FILTER (WHERE factor > 1) AS higher
  FROM swept_points AS points, swept_centre AS centre GROUP BY input
)
SELECT * FROM swings ORDER BY abs(higher - lower) DESC NULLS LAST, input LIMIT ${BARS_MAX}`;
  const controls = html`<${Labelled}
      label="Each by"
      options=${SWINGS.map((own) => [own, `± ${own}%`])}
      value=${swing}
      onChange=${(own) => edit({ swing: own })}
    />
    <${Labelled}
      label="Split by"
      options=${[["", "nothing"], ...splits]}
      value=${split}
      onChange=${(own) => edit({ split: own })}
    />`;
  return html`<${View} title="Sensitivities" question=${{ sql, swing }} ...${{ round, controls, draw }} />
    ${inputs.map(({ column }) => html`<${Rounding} column=${column} />`)}`;
}

function draw(rows, { swing }) {
  const bars = (part, label, backgroundColor) => ({
    label,
    backgroundColor,
    grouped: false,
    maxBarThickness: 22,
    data: rows.map((row) => Number(row[part])),
    texts: rows.map((row) => change(row[part])),
  });
  const series = [bars("lower", `−${swing}%`, "#a5b4fc"), bars("higher", `+${swing}%`, COLOURS.accent)];
  const row = ({ input, lower, higher }) =>
    html`<tr>
      <th>${input}</th>
      <${Change} value=${lower} /><${Change} value=${higher} />
    </tr>`;
  return html`<${Plot}
      title="Tornado"
      isSideways
      labels=${rows.map(({ input }) => input)}
      series=${series}
      height=${80 + 30 * rows.length}
    />
    <table class="figures">
      <thead>
        <tr>
          <th>If this alone changes</th>
          <td>−${swing}%</td>
          <td>+${swing}%</td>
        </tr>
      </thead>
      <tbody>
        ${rows.map(row)}
      </tbody>
    </table>`;
}
