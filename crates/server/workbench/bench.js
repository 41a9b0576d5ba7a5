// One capture: the scenario on the left, and the views of what it comes to on the right.
//
// All that the analyst has chosen is one object, the draft: the scenario's `steps`, the `view`, and the views' settings.
import { useKept } from "./api.js";
import { describe } from "./catalog.js";
import { Empty, Labelled, Problem, named } from "./parts.js";
import { Filters } from "./picker.js";
import { Builder } from "./scenario/builder.js";
import { firstSteps, isStep, statementsOf, unfinished } from "./scenario/steps.js";
import { isInteger } from "./sql.js";
import { html, useEffect, useMemo, useState } from "./vendor/libraries.js";
import { About, Age } from "./views/about.js";
import { Evidence } from "./views/evidence.js";
import { useFiltering } from "./views/filters.js";
import { Movers } from "./views/movers.js";
import { Overview, SideBySide } from "./views/pivot.js";
import { RowByRow } from "./views/rows.js";
import { Sweep } from "./views/sweep.js";
import { Tornado } from "./views/tornado.js";
import { under } from "./views/view.js";
import { Waterfall } from "./views/waterfall.js";

const VIEWS = new Map([
  ["Overview", Overview],
  ["Side by side", SideBySide],
  ["Waterfall", Waterfall],
  ["Winners and losers", Movers],
  ["Sweep", Sweep],
  ["Tornado", Tornado],
  ["Row by row", RowByRow],
  ["Definition", About],
]);

const keyOf = (name) => `draft of ${name}`;

const draftOf = (name) => JSON.parse(sessionStorage.getItem(keyOf(name))) ?? { steps: [] };

/** The steps that the draft had stay behind the new ones, switched off. */
function redraft(name, draft) {
  const spelt = ({ typing, sql, ...step }) => JSON.stringify({ ...step, isOff: false, text: typing ?? sql });
  const others = draftOf(name).steps.filter((step) => !draft.steps.map(spelt).includes(spelt(step)));
  const steps = [...draft.steps, ...others.map((step) => ({ ...step, id: Math.random(), isOff: true }))];
  sessionStorage.setItem(keyOf(name), JSON.stringify({ ...draft, steps }));
}

/**
 * Takes a draft from a link, and tells whether it is one. A link could hold any SQL, so typed statements are not run until
 * the analyst says so.
 */
export function adopt(name, draft) {
  if (!draft?.steps?.every(isStep)) return false;
  const steps = draft.steps.map((step) => ({ ...step, typing: step.typing ?? step.sql, sql: undefined }));
  redraft(name, { ...draft, steps });
  return true;
}

export const startFrom = (name, scenario) =>
  redraft(name, { ...draftOf(name), steps: [{ id: Math.random(), kind: "saved", name: scenario }] });

export function Bench({ listed, catalog, reload }) {
  const [{ capture, error }, setDescribed] = useState({});
  const version = JSON.stringify([listed.captured_at, listed.definition, listed.columns]);
  useEffect(() => {
    let isWanted = true;
    describe(listed, catalog).then(
      (described) => isWanted && setDescribed({ capture: { ...described, version } }),
      (failure) => isWanted && setDescribed({ error: failure }),
    );
    return () => (isWanted = false);
  }, [version, error && catalog]);
  if (!capture) return html`<main class="page"><${Problem} error=${error} /></main>`;
  return html`<${Described} capture=${{ ...listed, ...capture }} catalog=${catalog} reload=${reload} />`;
}

/** Views are asked again when the capture or a named scenario has changed under them. An answer may tell before a poll does. */
function useRound({ name, version, captured_at: listed }, { scenarios }, reload) {
  const [heard, setHeard] = useState({});
  const captured_at = heard.since === listed ? heard.captured_at : listed;
  const statements = JSON.stringify(scenarios.map((own) => own.statements));
  const onMoved = (own) => (setHeard({ since: listed, captured_at: own }), reload());
  return useMemo(
    () => ({ capture: name, captured_at, onMoved, version, statements }),
    [listed, captured_at, version, statements],
  );
}

function Described({ capture, catalog, reload }) {
  const [draft, setDraft] = useKept(keyOf(capture.name), { steps: firstSteps(capture) });
  const [cell, setCell] = useState(null);
  const edit = (parts) => setDraft((last) => ({ ...last, ...parts }));
  const measures = capture.measures
    .toReversed()
    .sort((a, b) => !b.no_total - !a.no_total || isInteger(a.type) - isInteger(b.type));
  const measure = measures.find(({ name }) => name === draft.measure) ?? measures[0];
  const view = VIEWS.has(draft.view) ? draft.view : "Overview";
  const statements = statementsOf(draft.steps, capture);
  const round = useRound(capture, catalog, reload);
  const sides = [...new Set([capture.relation, under(capture, statements)])].map((side) => `SELECT * FROM ${side}`);
  const home = { rows: `(${sides.join(" UNION ALL ")}) AS sides` };
  const filterable = capture.columns.map((column) => ({
    ...column,
    home: column.role === "key" ? home : { rows: capture.relation },
    round,
  }));
  const given = { capture, catalog, draft, statements, round };
  const trials = VIEWS.get(view).trials?.(given) ?? [];
  const { obstacle: unfiltered, isUnproven, ...filtered } = useFiltering(draft.filters ?? [], given, trials);
  const scope = {
    ...given,
    reload,
    edit,
    measure,
    keys: capture.keys.filter(({ name }) => name !== measure?.name),
    ...filtered,
    onInspect: setCell,
  };
  const obstacle = view !== "Definition" && (unfinished(draft.steps, capture) ?? unfiltered);
  const isSummed = view !== "Definition" && view !== "Row by row";
  const wouldMislead = isSummed && measure?.no_total && draft.summed !== measure.name;
  return html`<main class="bench">
    <${Builder} ...${scope} />
    <div class="results ${isUnproven && "unproven"}">
      <div class="tabs views">
        ${[...VIEWS.keys()].map((own) => html`<button aria-pressed=${own === view} onClick=${() => edit({ view: own })}>${own}</button>`)}
      </div>
      <${Age} capture=${capture} reload=${reload} />
      ${
        view !== "Definition" &&
        html`<div class="toolbar">
          ${isSummed && measure && html`<${Labelled} label="Sum of" options=${named(measures)} value=${measure.name} onChange=${(name) => edit({ measure: name })} />`}
          ${isSummed && measure?.no_total && !wouldMislead && html`<span class="health behind">its sums may mean little</span>`}
          <${Filters} columns=${filterable} filters=${draft.filters ?? []} onChange=${(filters) => edit({ filters })} />
          ${filtered.onFigures.length > 0 && html`<span class="quiet">Rows are picked by their figures in the baseline.</span>`}
        </div>`
      }
      ${
        obstacle
          ? html`<div class="card"><${Empty} title="No figures yet">${obstacle}<//></div>`
          : html`<${wouldMislead ? NoTotal : VIEWS.get(view)} ...${scope} />`
      }
    </div>
    ${cell && !obstacle && html`<${Evidence} ...${scope} cell=${cell} onClose=${() => setCell(null)} />`}
  </main>`;
}

function NoTotal(scope) {
  const { name, no_total: reason } = scope.measure;
  return html`<div class="caution" role="status">
      <p>No total of <code>${name}</code> is shown, because ${reason}.</p>
      <button onClick=${() => scope.edit({ summed: name })}>Add it up anyway</button>
    </div>
    <${RowByRow} ...${scope} />`;
}
