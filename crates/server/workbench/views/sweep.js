// The total as one lever moves, with the others where they are; and the position at which it meets a goal.
import { records, useAnswer } from "../api.js";
import { COLOURS, Plot } from "../chart.js";
import { amount, compare, fromDigits, grouped } from "../decimal.js";
import { Empty, Field, Labelled, Tile } from "../parts.js";
import { Rounding, rangeOf } from "../scenario/levers.js";
import { classOf, isProportional, isQuantity, statementsOf } from "../scenario/steps.js";
import { isGiven, literal, quote, whatIf } from "../sql.js";
import { html } from "../vendor/libraries.js";
import { Frame, nameOf, totalSql, under } from "./view.js";

const POINTS = 20n;
const VERDICTS = {
  exact: "Met exactly",
  nearest: "Nearest",
  unreachable: "Out of reach",
  not_found: "Not found",
  not_monotone: "Rises and falls",
};

/** Each lever of the scenario that moves a quantity, with a range to start from and the `grain` to which a goal is sought. */
function inputsOf({ draft, capture }) {
  return draft.steps.flatMap((step, index) => {
    const line = step.kind === "lever" && !step.isOff && classOf(step, capture);
    return (line ? line.set.filter(isQuantity) : []).map((column) => {
      const { name } = column;
      const input = { step, column, name, id: `${step.id} ${name}`, label: `${index + 1} · ${name}` };
      if (isProportional(step, column, line)) {
        const expression = `${quote(name)} * (1 + $swept * 0.01)`;
        return { ...input, expression, unit: "%", grain: "0.01", range: { from: "-50", to: "50", by: "5" } };
      }
      const { min, max, scale } = rangeOf(column) ?? { min: 0n, max: 100n, scale: 0 };
      const [from, to, by, grain] = [min, max, (max - min) / POINTS || 1n, 1n].map((digits) =>
        fromDigits(digits, scale),
      );
      return { ...input, expression: "$swept", unit: "", grain, range: { from, to, by } };
    });
  });
}

const number = (value) => literal(String(value).replace(/^\s*\+|%\s*$/g, ""), "numeric");

function settingsOf(scope) {
  const { capture, draft } = scope;
  const inputs = inputsOf(scope);
  const input = inputs.find(({ id }) => id === draft.swept) ?? inputs[0];
  const range = { ...input?.range, ...(draft.range?.id === input?.id && draft.range) };
  const over = (verb, step) =>
    `${whatIf(statementsOf(draft.steps, capture, input))}\n${verb} $swept FROM ${number(range.from)} TO ${number(range.to)} STEP ${number(step)}`;
  return { inputs, input, range, over };
}

Sweep.trials = (scope) => {
  const { input, range, over } = settingsOf(scope);
  return input ? [over("SWEEP", range.by)] : [];
};

/** Rounding may give the least changes the result of none, and `SEEK` any of them. So that of none is asked too, as `unmoved`. */
function seekSql(scope, goal) {
  const { input, range, over } = settingsOf(scope);
  const seek = `${over("SEEK", input.grain)}\nSO THAT (${totalSql(scope)}) = ${goal}`;
  if (input.unit !== "%" || !(number(range.from) * number(range.to) <= 0)) return seek;
  const statements = statementsOf(scope.draft.steps, scope.capture, { ...input, expression: quote(input.name) });
  return `SELECT *, (${totalSql(scope, under(scope.capture, statements))}) AS unmoved\nFROM (${seek}\n) AS found`;
}

const leastChange = (found) =>
  found.unmoved && compare(found.unmoved, found.result) === 0 ? { ...found, swept: "0.00" } : found;

export function Sweep(scope) {
  const { draft, edit, round, measure } = scope;
  const { inputs, input, range, over } = settingsOf(scope);
  const total = totalSql(scope);
  const goal = isGiven(draft.goal) ? number(draft.goal) : `(${total})`;
  const curve = useAnswer(input && { sql: `${over("SWEEP", range.by)}\n${total}`, input, measure }, round);
  const seek = useAnswer(input && { sql: seekSql(scope, goal), input }, round);
  if (!input) {
    return html`<div class="card"><${Empty} title="No lever to sweep">Add a statement that changes a number.<//></div>`;
  }
  const end = (part, label) =>
    html`<label class="labelled"
      ><span>${label}</span>
      <${Field}
        label=${label}
        class="figure"
        value=${range[part]}
        onChange=${(value) => edit({ range: { ...range, id: input.id, [part]: value } })}
      />
    </label>`;
  const controls = html`<${Labelled}
      label="Lever"
      options=${inputs.map(({ id, label, unit }) => [id, unit ? `${label}, in ${unit}` : label])}
      value=${input.id}
      onChange=${(swept) => edit({ swept })}
    />${end("from", "from")}${end("to", "to")}${end("by", "step")}`;
  const goalField = html`<label class="labelled"
    ><span>Goal</span>
    <${Field}
      label="Goal"
      placeholder="the baseline"
      value=${draft.goal}
      onChange=${(value) => edit({ goal: value })}
    />
  </label>`;
  const found = seek.result && leastChange(records(seek.result)[0]);
  const isOnCurve = found && seek.isStale === curve.isStale && seek.asked.input.id === curve.asked?.input.id;
  return html`<${Frame} title="Sweep" answer=${curve} controls=${controls}>
      ${curve.result && html`<${Curve} points=${records(curve.result)} found=${isOnCurve && found} ...${curve.asked} />`}
      ${input.unit === "%" && html`<${Rounding} column=${input.column} />`}
    <//>
    <${Frame} title="Goal seek" answer=${seek} controls=${goalField}>
      ${
        found &&
        html`<div class="tiles">
            <${Tile}
              label=${seek.asked.input.name}
              value=${found.swept && grouped(found.swept) + seek.asked.input.unit}
              note=${VERDICTS[found.verdict]}
            />
            <${Tile} label="Gives" value=${amount(found.result)} exact=${found.result} />
            <${Tile} label="The goal" value=${amount(found.target)} exact=${found.target} />
          </div>
          <p class="quiet">${found.detail?.replaceAll("$swept = ", "")}</p>`
      }
    <//>`;
}

function Curve({ points, found, input, measure }) {
  const line = (label, colour, pairs, style) => ({
    label,
    borderColor: colour,
    backgroundColor: colour,
    data: pairs.map(([x, y]) => ({ x: Number(x), y: y === null ? null : Number(y) })),
    texts: pairs.map(([x, y]) => `${amount(y)} at ${grouped(x)}${input.unit}`),
    ...style,
  });
  const series = [
    line(
      nameOf(measure),
      COLOURS.accent,
      points.map(({ swept, total }) => [swept, total]),
      { borderWidth: 2, order: 2 },
    ),
  ];
  if (found?.swept && points.length) {
    const level = [points[0], points.at(-1)].map(({ swept }) => [swept, found.target]);
    series.push(line("goal", "#94a3b8", level, { borderDash: [5, 4], borderWidth: 1, pointRadius: 0, order: 3 }));
    series.push(
      line("nearest", COLOURS.mark, [[found.swept, found.result]], { pointRadius: 7, pointHoverRadius: 8, order: 1 }),
    );
  }
  const x = {
    type: "linear",
    bounds: "data",
    title: { display: true, text: input.unit ? `change in ${input.name}, %` : input.name },
  };
  return html`<${Plot} title="Curve" type="line" series=${series} x=${x} height=${340} />`;
}
