// Totals by up to two keys, under the baseline and one scenario or several.
import { Plot, SERIES, colourOf } from "../chart.js";
import { amount, change, sign, tone } from "../decimal.js";
import { Labelled, Tick, Tile, Totals, named, toggled } from "../parts.js";
import { equals, isInteger, isMoment, quote, whatIf } from "../sql.js";
import { html } from "../vendor/libraries.js";
import { VALUES_MAX, arrange, pivotQuestion } from "./cube.js";
import { Amount, Change, View, keyText, nameOf } from "./view.js";

/** The keys that the analyst chose; at first, those with few values, and time across. */
function axesOf({ keys, draft }) {
  const few = keys.filter(({ type, distinct }) => !isInteger(type) && distinct <= 10 * VALUES_MAX.down);
  const time = few.length > 1 && (few.find(({ type }) => isMoment(type)) ?? few.at(-1));
  const chosen = (name, first) => (name === undefined ? first : keys.find((key) => key.name === name)) || undefined;
  const down = chosen(draft.down, few.find((key) => key !== time) ?? keys[0]);
  const across = chosen(draft.across, time);
  return { down, across: down && across !== down ? across : undefined };
}

const Axes = ({ keys, edit, axes, names }) =>
  Object.entries(names).map(
    ([axis, label]) =>
      html`<${Labelled}
        label=${label}
        options=${[["", "none"], ...named(keys)]}
        value=${axes[axis]?.name}
        onChange=${(name) => edit({ [axis]: name })}
      />`,
  );

/** Firsts of months read better without their days. */
function labelsOf(rows, axis) {
  const texts = rows.map((row) => keyText(row[axis]));
  return texts.every((own) => /^\d{4}-\d\d-01( 00:00:00)?$/.test(own)) ? texts.map((own) => own.slice(0, 7)) : texts;
}

const Cut = () =>
  html`<p class="quiet">Only the first keys are shown. The totals are of all; a filter brings others into view.</p>`;

const seriesOf = (rows, sides) =>
  sides.map(({ name }, side) => ({
    label: name,
    backgroundColor: SERIES[side % SERIES.length],
    data: rows.map((row) => Number(row[`total_${side}`])),
    texts: rows.map((row) => amount(row[`total_${side}`])),
  }));

const changesOf = (rows, side) => ({
  data: rows.map((row) => Number(row[`change_${side}`])),
  texts: rows.map((row) => change(row[`change_${side}`])),
});

const BASELINE = { name: "Baseline", statements: [] };

export function Overview(scope) {
  const axes = axesOf(scope);
  const question = pivotQuestion(scope, axes, [BASELINE, { name: "Scenario", statements: scope.statements }]);
  const controls = html`<${Axes} ...${scope} axes=${axes} names=${{ down: "Rows", across: "Columns" }} />`;
  const draw = (rows, asked) => html`<${Compared} cube=${arrange(rows)} asked=${asked} onInspect=${scope.onInspect} />`;
  return html`<${View} title="Baseline and scenario" round=${scope.round} ...${{ question, controls, draw }} />`;
}

function Compared({ cube, asked, onInspect }) {
  const { total } = cube;
  const axis = asked.across ? "across" : "down";
  const bars = asked.across ? cube.acrosses : cube.downs;
  const labels = labelsOf(bars, axis);
  const differences = {
    label: "Difference",
    backgroundColor: bars.map((bar) => colourOf(bar.change_1)),
    ...changesOf(bars, 1),
  };
  return html`<${Totals}
      name=${nameOf(asked.measure)}
      before=${total.total_0}
      after=${total.total_1}
      difference=${total.change_1}
      percent=${total.percent_1}
      counts=${[total.rows_0, total.rows_1]}
    />
    ${
      asked.down &&
      html`<div class="charts">
          <${Plot} title="Baseline and scenario" labels=${labels} series=${seriesOf(bars, asked.sides)} height=${170} />
          <${Plot} title="Difference" labels=${labels} series=${[differences]} height=${170} />
        </div>
        <${Grid} ...${{ cube, asked, onInspect }} />`
    }
    ${cube.isCut && html`<${Cut} />`}`;
}

/** Shows the differences, or the values for as long as there is no scenario. Each cell asks where it came from. */
function Grid({ cube: { at, downs, acrosses }, asked, onInspect }) {
  const isChanged = asked.sides[1].statements.length > 0;
  const inner = downs.flatMap((down) => (acrosses.length ? acrosses.map((across) => at(down, across)) : down));
  const largest = Math.max(...inner.map((own) => Math.abs(own?.change_1 ?? 0)));
  function cell(down, across) {
    const own = at(down, across);
    const conditions = [down && equals(asked.down, down.down), across && equals(asked.across, across.across)].filter(
      Boolean,
    );
    const onClick = () => onInspect({ conditions, isMissing: !own?.rows_1, hasVanished: Boolean(own) && !own.rows_1 });
    if (!own?.rows_1) {
      const title = own?.rows_0 && `It was ${amount(own.total_0)}`;
      return html`<td>
        <button class="absent ${own && "fall"}" title=${title} onClick=${onClick}>
          ${own ? "vanishes" : "why not?"}
        </button>
      </td>`;
    }
    const isInner = down && (across || !acrosses.length);
    const heat = isInner && sign(own.change_1) ? 0.04 + 0.26 * Math.sqrt(Math.abs(own.change_1) / largest) : 0;
    return html`<td class=${!isInner && "total"}>
      <button
        class="${isChanged && tone(own.change_1)} ${!own.rows_0 && "appeared"}"
        style=${{ "--heat": heat }}
        title=${`baseline ${own.total_0 ?? "none"}\nscenario ${own.total_1 ?? "none"}\ndifference ${own.change_1}`}
        onClick=${onClick}
      >
        ${isChanged ? change(own.change_1) : amount(own.total_1)}
      </button>
    </td>`;
  }
  const line = (down, label) =>
    html`<tr>
      <th>${label}</th>
      ${acrosses.map((across) => cell(down, across))}${cell(down)}
    </tr>`;
  const labels = labelsOf(downs, "down");
  return html`<div class="scrolls">
    <table class="figures grid">
      <caption>
        ${isChanged ? "Change in" : "Values of"} ${nameOf(asked.measure)}. Click a cell for the records behind it.
      </caption>
      <thead>
        <tr>
          <th>${asked.down.name}</th>
          ${labelsOf(acrosses, "across").map((label) => html`<td>${label}</td>`)}
          <td>Total</td>
        </tr>
      </thead>
      <tbody>
        ${downs.map((down, index) => line(down, labels[index]))}
      </tbody>
      <tfoot>
        ${line(undefined, "Total")}
      </tfoot>
    </table>
  </div>`;
}

function savedOf({ catalog, draft }) {
  const names = catalog.scenarios.map(({ name }) => name);
  const beside = (draft.beside ?? names.slice(0, 3)).filter((name) => names.includes(name));
  return { names, beside, saved: beside.map((name) => ({ name, statements: [`SCENARIO ${quote(name)}`] })) };
}

SideBySide.trials = (scope) => savedOf(scope).saved.map(({ statements }) => whatIf(statements));

export function SideBySide(scope) {
  const { draft, edit, statements } = scope;
  const { names, beside, saved } = savedOf(scope);
  const sides = [
    BASELINE,
    ...(statements.length ? [{ name: "This scenario", statements }] : []),
    ...saved,
  ];
  const axes = axesOf({ ...scope, draft: { down: draft.down, across: draft.within ?? "" } });
  const question = pivotQuestion(scope, axes, sides);
  const controls = html`<${Axes}
    ...${scope}
    axes=${{ down: axes.down, within: axes.across }}
    names=${{ down: "Rows", within: "then" }}
  />`;
  const draw = (rows, asked) => html`<${Sides} cube=${arrange(rows)} asked=${asked} />`;
  const choice = (name) =>
    html`<${Tick} isOn=${beside.includes(name)} onChange=${() => edit({ beside: toggled(beside, name) })}>${name}<//>`;
  return html`<div class="toolbar">
      <span class="quiet"
        >${names.length ? "Beside the baseline" : "Save scenarios, and they can be set side by side here."}</span
      >
      ${names.map(choice)}
    </div>
    <${View} title="Scenarios side by side" round=${scope.round} ...${{ question, controls, draw }} />`;
}

function Sides({ cube: { at, total, downs, acrosses, isCut }, asked: { sides, down } }) {
  const scenarios = sides.map((own, side) => ({ ...own, side })).slice(1);
  const figures = (row) => [
    html`<${Amount} value=${row.total_0} />`,
    scenarios.map(
      ({ side }) => html`<${Amount} value=${row[`total_${side}`]} /><${Change} value=${row[`change_${side}`]} />`,
    ),
  ];
  const [labels, inner] = [labelsOf(downs, "down"), labelsOf(acrosses, "across")];
  const lines = (row, index) => [
    html`<tr class=${acrosses.length > 0 && "total"}>
      <th>${labels[index]}</th>
      ${figures(row)}
    </tr>`,
    acrosses.map(
      (own, place) =>
        at(row, own) &&
        html`<tr>
          <th class="inner">${inner[place]}</th>
          ${figures(at(row, own))}
        </tr>`,
    ),
  ];
  const series = scenarios.map(({ name, side }) => ({
    label: name,
    backgroundColor: SERIES[side % SERIES.length],
    ...changesOf(downs, side),
  }));
  const tile = ({ name }, side) => {
    const [value, difference, percent] = ["total", "change", "percent"].map((part) => total[`${part}_${side}`]);
    const note =
      side > 0 &&
      html`<span class=${tone(difference)}>${change(difference)}${percent && ` · ${change(percent)}%`}</span>`;
    return html`<${Tile} label=${name} value=${amount(value)} exact=${value} note=${note} />`;
  };
  return html`<div class="tiles">${sides.map(tile)}</div>
    ${down && series.length > 0 && html`<${Plot} title="Differences from the baseline" labels=${labels} series=${series} />`}
    <div class="scrolls">
      <table class="figures">
        <thead>
          <tr>
            <th>${down?.name}</th>
            <td>Baseline</td>
            ${scenarios.map(
              ({ name }) =>
                html`<td>${name}</td>
                  <td>change</td>`,
            )}
          </tr>
        </thead>
        <tbody>
          ${downs.map(lines)}
        </tbody>
        <tfoot>
          <tr>
            <th>Total</th>
            ${figures(total)}
          </tr>
        </tfoot>
      </table>
    </div>
    ${isCut && html`<${Cut} />`}`;
}
