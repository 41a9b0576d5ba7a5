// The capture's own rows beside the baseline's. Nothing is added up, so it suits averages and subtotals too.
import { grouped } from "../decimal.js";
import { whatIf, where } from "../sql.js";
import { Rows } from "../tables.js";
import { html } from "../vendor/libraries.js";
import { View } from "./view.js";

const ROWS_MAX = 10_000;

export function RowByRow({ capture, statements, conditions, round }) {
  const compared = `${whatIf(statements)} COMPARE SELECT * FROM ${capture.relation}${where(conditions)}`;
  const sql = `SELECT * FROM (${compared}) AS compared LIMIT ${ROWS_MAX}`;
  return html`<${View} title="Each row and its baseline" question=${{ sql }} round=${round} draw=${draw} />`;
}

const draw = (rows, _, result) =>
  html`<${Rows} result=${result} />
    ${rows.length === ROWS_MAX && html`<p class="quiet">The first ${grouped(String(ROWS_MAX))}. A filter brings others into view.</p>`}`;
