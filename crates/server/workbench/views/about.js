// A capture's definition and age, and refreshing it.
import { run, useAction } from "../api.js";
import { isStale } from "../cluster.js";
import { grouped } from "../decimal.js";
import { Editor } from "../editor.js";
import { Busy, Problem, Tile, size } from "../parts.js";
import { html } from "../vendor/libraries.js";

const UNITS_S = { day: 86_400, hour: 3600, minute: 60 };

function ageOf({ captured_at }) {
  if (!captured_at) return "some time ago";
  const seconds = (Date.now() - Date.parse(captured_at.replace(" ", "T").replace(/[+-]\d\d$/, "$&:00"))) / 1000;
  const [unit, length] = Object.entries(UNITS_S).find(([, own]) => seconds >= own) ?? [];
  return unit ? new Intl.RelativeTimeFormat("en").format(-Math.floor(seconds / length), unit) : "just now";
}

function Refresh({ capture, reload }) {
  const action = useAction();
  const refresh = (signal) => run(`REFRESH CAPTURE ${capture.relation}`, signal).then(reload);
  return html`<button disabled=${action.isBusy} onClick=${() => action.start(refresh)}>Refresh</button>
    <${Busy} action=${action} name=${capture.name} /><${Problem} error=${action.error} />`;
}

/** Stands above every view of a stale capture. */
export const Age = ({ capture, reload }) =>
  isStale(capture) &&
  html`<div class="caution" role="status" aria-label="Stale">
    <p>This capture is stale: its tables have changed. The figures are for the data as captured ${ageOf(capture)}.</p>
    <${Refresh} capture=${capture} reload=${reload} />
  </div>`;

export function About({ capture, reload }) {
  const note = isStale(capture) ? "Its tables have changed since." : "Its tables have not changed since.";
  return html`<section class="card view" aria-label="Definition">
    <header>
      <h2>${capture.name} <span class="quiet">by ${capture.owner}</span></h2>
      ${!isStale(capture) && html`<${Refresh} capture=${capture} reload=${reload} />`}
    </header>
    <div class="drawing">
      <div class="tiles">
        <${Tile} label="Captured" value=${ageOf(capture)} exact=${capture.captured_at} note=${note} />
        <${Tile} label="Terms" value=${grouped(capture.terms ?? "0")} />
        <${Tile} label="Size" value=${size(capture.bytes)} />
      </div>
      <div class="night"><${Editor} label="Definition" text=${capture.definition ?? ""} /></div>
    </div>
  </section>`;
}
