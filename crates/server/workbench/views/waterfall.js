// What each statement contributed, in their order.
import { COLOURS, Plot, colourOf } from "../chart.js";
import { amount, change } from "../decimal.js";
import { Empty } from "../parts.js";
import { statementOf } from "../scenario/steps.js";
import { whatIf } from "../sql.js";
import { html } from "../vendor/libraries.js";
import { Amount, Change, View, totalSql } from "./view.js";

Waterfall.trials = ({ statements }) => (statements.length ? [`${whatIf(statements)} COMPARE STEPWISE`] : []);

export function Waterfall(scope) {
  if (!scope.statements.length) {
    return html`<div class="card">
      <${Empty} title="Nothing has changed yet">Move a lever, and each statement gets its bar.<//>
    </div>`;
  }
  const sql = `${whatIf(scope.statements)} COMPARE STEPWISE ${totalSql(scope)}`;
  const numbers = scope.draft.steps.flatMap((step, index) => (statementOf(step, scope.capture) ? index + 1 : []));
  return html`<${View}
    title="What each statement contributed"
    question=${{ sql, numbers }}
    round=${scope.round}
    draw=${draw}
  />`;
}

/** Bars have the list's `numbers`. If an item of that stands for several statements, they have letters instead. */
function draw(rows, { numbers }) {
  if (!rows.length) return html`<${Empty} title="No statement bears on this capture" />`;
  const letters = (index) =>
    (index < 26 ? "" : letters(Math.floor(index / 26) - 1)) + String.fromCharCode(65 + (index % 26));
  const steps = rows.map((row, index) => ({
    ...row,
    step: rows.length === numbers.length ? numbers[index] : letters(index),
  }));
  const [first, last] = [steps[0].total_before, steps.at(-1).total_after];
  // The axis is cut, since the steps are usually small beside the totals.
  const levels = [first, ...steps.map((step) => step.total_after)].map(Number);
  const [least, most] = [Math.min(...levels), Math.max(...levels)];
  const span = most - least || least;
  const unit = 10 ** Math.floor(Math.log10(span));
  const floor = least > 0 ? Math.max(0, Math.floor((least - span / 2) / unit) * unit) : 0;
  const bars = {
    data: [[0, levels[0]], ...steps.map((_, index) => levels.slice(index, index + 2)), [0, levels.at(-1)]],
    texts: [amount(first), ...steps.map((step) => change(step.total_difference)), amount(last)],
    backgroundColor: [COLOURS.baseline, ...steps.map((step) => colourOf(step.total_difference)), COLOURS.accent],
    maxBarThickness: 90,
    borderSkipped: false,
  };
  const labels = ["Baseline", ...steps.map(({ step }) => `Step ${step}`), "Scenario"].map((name, index) => [
    name,
    bars.texts[index],
  ]);
  const row = (step) =>
    html`<tr>
      <th><span class="number">${step.step}</span> <code>${step.statement}</code></th>
      <${Change} value=${step.total_difference} /><${Amount} value=${step.total_after} />
    </tr>`;
  return html`<${Plot}
      title="Waterfall"
      labels=${labels}
      series=${[bars]}
      y=${floor ? { min: floor } : {}}
      height=${300}
    />
    <table class="figures wraps">
      <thead>
        <tr>
          <th>Statement</th>
          <td>adds</td>
          <td>total</td>
        </tr>
      </thead>
      <tbody>
        <tr>
          <th>Baseline</th>
          <td></td>
          <${Amount} value=${first} />
        </tr>
        ${steps.map(row)}
      </tbody>
    </table>
    <p class="quiet">The steps add up to the whole. Another order may share it out differently.</p>`;
}
