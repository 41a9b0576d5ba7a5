// The capture's own rows beside the baseline's. Nothing is added up, so it suits averages and subtotals too.
import { Tick, counted, toggled } from "../parts.js";
import { quote, whatIf, where } from "../sql.js";
import { Rows } from "../tables.js";
import { html } from "../vendor/libraries.js";
import { View } from "./view.js";

const ROWS_MAX = 2000;

export function RowByRow({ capture, draft, edit, statements, conditions, round }) {
  const matched = draft.matched ?? [];
  const keys = capture.keys.filter(({ name, role }) => role === "key" || matched.includes(name));
  const list = keys.map(({ name }) => quote(name)).join(", ");
  // COMPARE holds both sides in memory, and merges them in the order of the keys. Its first rows need only each side's first.
  const all = `${whatIf(statements)} COMPARE${list && ` BY (${list})`}\nSELECT * FROM ${capture.relation}${where(conditions)}`;
  const sql = `SELECT * FROM (${all}${list && ` ORDER BY ${list}`} LIMIT ${ROWS_MAX}\n) AS compared LIMIT ${ROWS_MAX}`;
  const tick = ({ name }) =>
    html`<${Tick} isOn=${matched.includes(name)} onChange=${() => edit({ matched: toggled(matched, name) })}>
      Match by ${name}
    <//>`;
  const controls = capture.keys.filter(({ role }) => role === "stored").map(tick);
  return html`<${View}
    title="Each row and its baseline"
    question=${{ sql, whole: { sql: all } }}
    ...${{ round, controls, draw }}
  />`;
}

const draw = (rows, _, result) =>
  html`<${Rows} result=${result} />
    ${rows.length === ROWS_MAX && html`<p class="quiet">The first ${counted(String(ROWS_MAX))}. A filter brings others into view.</p>`}`;
