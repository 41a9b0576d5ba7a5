// The captures with their progress, and the cluster's health.
import { records, useSql } from "./api.js";
import { grouped } from "./decimal.js";
import { Problem, Tile } from "./parts.js";
import { Rows } from "./tables.js";
import { html } from "./vendor/libraries.js";

const size = new Intl.NumberFormat("en", { notation: "compact", style: "unit", unit: "byte", unitDisplay: "narrow" });

export function Cluster({ captures, health, ticks }) {
  const nodes = useSql("SELECT * FROM whatif.nodes ORDER BY id", ticks);
  const tables = useSql("SELECT name, distribution, rows, bytes FROM whatif.tables ORDER BY name", ticks);
  const card = (title, { result, error }) =>
    html`<section class="card">
      <header><h2>${title}</h2></header>
      ${error ? html`<${Problem} error=${error} />` : result && html`<${Rows} result=${result} />`}
    </section>`;
  return html`<main class="results cluster">
    ${
      health &&
      html`<div class="tiles">
        <${Tile}
          label="Nodes up"
          value=${`${health.nodes_up} of ${health.nodes}`}
          tone=${health.nodes_up !== health.nodes && "fall"}
        />
        <${Tile}
          label="Missing copies"
          value=${grouped(health.missing_copies)}
          tone=${health.missing_copies !== "0" && "fall"}
        />
        <${Tile}
          label="Missing voters"
          value=${health.missing_voters}
          tone=${health.missing_voters !== "0" && "fall"}
        />
        <${Tile} label="Losses survived" value=${health.losses_survived} />
      </div>`
    }
    <section class="card">
      <header><h2>Captures</h2></header>
      ${captures.map(capture)} ${!captures.length && html`<p class="quiet">None yet. CREATE CAPTURE makes one.</p>`}
    </section>
    ${card("Tables", tables)} ${card("Nodes", nodes)}
  </main>`;
}

const capture = ({ name, state, owner, reason, progress, terms, bytes }) =>
  html`<div class="capture ${state}">
    <b>${name}</b><span>${owner}</span><progress value=${progress}></progress><span class="state">${state}</span>
    <span class="quiet"
      >${reason ?? (terms && `${grouped(terms)} terms, ${size.format(bytes).replace("BB", "GB")}`)}</span
    >
  </div>`;

export function Health({ outcome: { result, error } }) {
  if (error) return html`<span class="health bad" title=${error.message}>unreachable</span>`;
  if (!result) return null;
  const [{ under_replicated, nodes, nodes_up }] = records(result);
  const isWell = under_replicated === "0" && nodes === nodes_up;
  return html`<span class="health ${isWell ? "" : "bad"}"
    >${nodes_up} of ${nodes} up${under_replicated === "0" ? "" : ", repairing"}</span
  >`;
}
