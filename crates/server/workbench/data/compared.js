// A typed `WHAT IF (…) SELECT`, beside the same query without its scenario.
import { percentage } from "../decimal.js";
import { Export, Labelled, Tick, Totals, elapsed, toggled } from "../parts.js";
import { isInteger, isMeasure } from "../sql.js";
import { Rows } from "../tables.js";
import { html, useMemo, useState } from "../vendor/libraries.js";
import { paired, placesOf, totalOf } from "./pairs.js";

/** The figure to show first: one that the scenario has moved, and rather money than a count. */
function firstOf(figures, result) {
  const values = ({ rows }, place) => String(rows.map((row) => row[place]).sort());
  const likely = figures.toSorted((a, b) => isInteger(result.columns[a].type) - isInteger(result.columns[b].type));
  return (
    likely.find((place) => likely.length === 1 || values(result, place) !== values(result.baseline, place)) ?? likely[0]
  );
}

export function Compared({ result, children }) {
  const { columns } = result;
  const [ticked, setTicked] = useState([]);
  const [chosen, setChosen] = useState();
  const keys = placesOf(columns, ({ role }, place) => role === "key" || ticked.includes(place));
  const figures = placesOf(columns, (column, place) => isMeasure(column) && !keys.includes(place));
  const first = useMemo(() => firstOf(figures, result), [result, ticked]);
  const figure = figures.includes(chosen) ? chosen : first;
  const total = useMemo(() => figure !== undefined && totalOf(result, figure), [result, figure]);
  const pairs = useMemo(() => paired(result, keys), [result, ticked]);
  const names = keys.map((key) => columns[key].name).join(", ");
  const tick = (place) =>
    html`<${Tick} isOn=${ticked.includes(place)} onChange=${() => setTicked(toggled(ticked, place))}>
      Match by ${columns[place].name}
    <//>`;
  return html`<section class="card view" aria-label="Result">
    <header>
      <h2>Baseline and scenario ${pairs && names && html`<span class="quiet">matched by ${names}</span>`}</h2>
      ${placesOf(columns, ({ role, type }) => role === "stored" && isInteger(type)).map(tick)}
      ${
        total &&
        html`<${Labelled}
          label="Sum of"
          options=${figures.map((place) => [place, columns[place].name])}
          value=${figure}
          onChange=${(place) => setChosen(Number(place))}
        />`
      }
      <span class="quiet">${elapsed(result)}</span>
      <${Export} result=${pairs ?? result} />
    </header>
    <div class="drawing">
      ${children} ${total && html`<${Total} total=${total} name=${columns[figure].name} result=${result} />`}
      ${
        !pairs &&
        html`<p class="caution" role="status">
          The rows cannot be matched with the baseline's, because
          ${names ? `several have the same ${names}` : "they have no key"}. Select all the columns that tell them apart.
          These are the scenario's rows.
        </p>`
      }
      <${Rows} result=${pairs ?? result} />
    </div>
  </section>`;
}

function Total({ total, name, result }) {
  if (total.reason) {
    return html`<p class="caution" role="status">No total of ${name} is shown, because ${total.reason}.</p>`;
  }
  const counts = [result.baseline, result].map(({ rows, subtotals = [] }) => String(rows.length - subtotals.length));
  return html`<${Totals} ...${{ ...total, name, counts }} percent=${percentage(total.difference, total.before)} />`;
}
