// What a scenario comes to: totals, a chart, and the differences.
import { Charts } from "./chart.js";
import { csv, flatten, status, totals } from "./comparison.js";
import { grouped, percent, round, sign, signed } from "./decimal.js";
import { Switch, Tile } from "./parts.js";
import { Grid, Rows, fitsGrid, showsChange } from "./tables.js";
import { html, useState } from "./vendor/libraries.js";

function Export({ name, result }) {
  function download() {
    const href = URL.createObjectURL(new Blob([csv(result())], { type: "text/csv" }));
    Object.assign(document.createElement("a"), { href, download: `${name}.csv` }).click();
    URL.revokeObjectURL(href);
  }
  return html`<button onClick=${download}>Export CSV</button>`;
}

/** A result that has no baseline to be compared with. */
export const Plain = ({ result }) =>
  html`<section class="card">
    <header>
      <h2>${result.tag}</h2>
      <${Export} name="result" result=${() => result} />
    </header>
    ${result.columns.length > 0 && html`<${Rows} result=${result} />`}
  </section>`;

export function Compared({ name, comparison, elapsedMs, onAsk }) {
  const { columns, keys, measures, pairs } = comparison;
  const [chosen, setChosen] = useState({});
  const choice = (what, among, fallback) => [
    among.includes(chosen[what]) ? chosen[what] : fallback,
    (value) => setChosen({ ...chosen, [what]: value }),
  ];
  const [measure, setMeasure] = choice(
    "measure",
    measures,
    measures.find((m) => columns[m].type === "numeric") ?? measures[0],
  );
  const [across, setAcross] = choice("across", keys, keys.at(-1));
  const down = keys.find((key) => key !== across);
  const views = fitsGrid(comparison, across) ? ["Grid", "Rows"] : ["Rows"];
  const [view, setView] = choice("view", views, views[0]);
  const named = (positions) => positions.map((position) => [position, columns[position].name]);

  const { before, after, difference } = totals(pairs, measure);
  const share = percent(difference, before ?? "0");
  const count = (kind) => pairs.filter((pair) => status(pair) === kind).length;
  const rows = (less) => `sum of ${columns[measure].name} over ${pairs.length - count(less)} rows`;
  return html`<div class="tiles">
      <${Tile} label="Baseline" value=${grouped(round(before, 2))} note=${rows("appears")} />
      <${Tile} label="Scenario" value=${grouped(round(after, 2))} note=${rows("vanishes")} />
      <${Tile}
        label="Difference"
        value=${signed(round(difference, 2))}
        tone=${["fall", "", "rise"][sign(difference) + 1]}
        note=${`${share ? `${signed(share)}% · ` : ""}${count("appears")} rows appear, ${count("vanishes")} vanish`}
      />
      <${Tile} label="Answered in" value=${`${elapsedMs.toFixed(1)} ms`} note="exactly, over all the data" />
    </div>
    <section class="card">
      <header>
        <${Switch} options=${named(measures)} value=${measure} onChange=${setMeasure} />
        ${keys.length > 0 && html`<span class="quiet">by</span><${Switch} options=${named(keys)} value=${across} onChange=${setAcross} />`}
      </header>
      <${Charts} comparison=${comparison} measure=${measure} by=${across} />
    </section>
    <section class="card">
      <header>
        <h2>
          ${view === "Rows" ? "Row by row" : `${showsChange(comparison, measure, down, across) ? "Change in" : "Values of"} ${columns[measure].name}`}
        </h2>
        <${Switch} options=${views.map((own) => [own, own])} value=${view} onChange=${setView} />
        <${Export} name=${name} result=${() => flatten(comparison)} />
      </header>
      ${
        view === "Rows"
          ? html`<${Rows} result=${flatten(comparison)} />`
          : html`<${Grid}
              comparison=${comparison}
              measure=${measure}
              across=${across}
              onAsk=${onAsk}
              down=${down}
            />`
      }
    </section>`;
}
