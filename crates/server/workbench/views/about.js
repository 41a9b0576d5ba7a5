// A capture's definition and age, and refreshing it.
import { run, useAction } from "../api.js";
import { Behind } from "../cluster.js";
import { grouped } from "../decimal.js";
import { Editor } from "../editor.js";
import { Problem, Progress, Tile, size } from "../parts.js";
import { html } from "../vendor/libraries.js";

const UNITS_S = { day: 86_400, hour: 3600, minute: 60 };

function ageOf({ captured_at }) {
  if (!captured_at) return "some time ago";
  const seconds = (Date.now() - Date.parse(`${captured_at.slice(0, 19).replace(" ", "T")}Z`)) / 1000;
  const [unit, length] = Object.entries(UNITS_S).find(([, own]) => seconds >= own) ?? [];
  return unit ? new Intl.RelativeTimeFormat("en").format(-Math.floor(seconds / length), unit) : "just now";
}

const isStale = ({ stale }) => stale === "t";

export const Age = ({ capture }) =>
  html`<span class="age">captured ${ageOf(capture)} <${Behind} ...${capture} /></span>`;

export function About({ capture, reload }) {
  const refreshing = useAction();
  async function refresh() {
    const result = await run(`REFRESH CAPTURE ${capture.relation}`);
    await reload();
    return result;
  }
  const note = isStale(capture) ? "Its tables have changed since." : "Its tables have not changed since.";
  return html`<section class="card view" aria-label="Definition">
    <header>
      <h2>${capture.name} <span class="quiet">by ${capture.owner}</span></h2>
      ${refreshing.isBusy && html`<${Progress} name=${capture.name} />`}
      <button
        class=${isStale(capture) && "primary"}
        disabled=${refreshing.isBusy}
        onClick=${() => refreshing.start(refresh)}
      >
        Refresh
      </button>
    </header>
    <div class="drawing">
      <${Problem} error=${refreshing.error} />
      <div class="tiles">
        <${Tile} label="Captured" value=${ageOf(capture)} exact=${`${capture.captured_at} UTC`} note=${note} />
        <${Tile} label="Terms" value=${grouped(capture.terms ?? "0")} />
        <${Tile} label="Size" value=${size(capture.bytes)} />
      </div>
      <div class="night"><${Editor} label="Definition" text=${capture.definition ?? ""} /></div>
      ${refreshing.result?.notices.filter((own) => !/^\d+%/.test(own)).map((own) => html`<p class="quiet" role="status">${own}</p>`)}
    </div>
  </section>`;
}
