// The cluster's health, the statements that are running, and the captures with their progress.
import { records, run, useAction, useSql, useTicks } from "./api.js";
import { grouped } from "./decimal.js";
import { Problem, Tile, size } from "./parts.js";
import { Rows } from "./tables.js";
import { html } from "./vendor/libraries.js";

const RUNNING_MS = 1000;
const RUNNING = `SELECT pid, usename, node, query, memory_bytes, round(extract(epoch FROM now() - query_start), 1) AS seconds
FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid() ORDER BY query_start`;

const isWhole = ({ under_replicated, nodes, nodes_up }) => under_replicated === "0" && nodes === nodes_up;

export function Cluster({ captures, health: result, ticks }) {
  const health = result && records(result)[0];
  const nodes = useSql("SELECT * FROM whatif.nodes ORDER BY id", ticks);
  const tables = useSql("SELECT name, distribution, rows, bytes FROM whatif.tables ORDER BY name", ticks);
  const card = (title, { result, error }) =>
    html`<section class="card">
      <header><h2>${title}</h2></header>
      ${error ? html`<${Problem} error=${error} />` : result && html`<${Rows} result=${result} />`}
    </section>`;
  return html`<main class="page">
    ${
      health &&
      html`<div class="card tiles">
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
        <${Tile} label="Losses survived" value=${isWhole(health) ? health.losses_survived : "unknown"} />
      </div>`
    }
    <${Running} />
    <section class="card">
      <header><h2>Captures</h2></header>
      ${captures.map(capture)} ${!captures.length && html`<p class="quiet">None yet. Make one under Data.</p>`}
    </section>
    ${card("Tables", tables)} ${card("Nodes", nodes)}
  </main>`;
}

function Running() {
  const { result, error } = useSql(RUNNING, useTicks(RUNNING_MS));
  const stopping = useAction();
  const stop = (pid) => stopping.start(() => run(`SELECT pg_cancel_backend(${pid})`));
  const statement = ({ pid, usename, node, query, memory_bytes, seconds }) =>
    html`<div class="running" key=${pid}>
      <code title=${query}>${query}</code>
      <span>${usename} <span class="quiet">on ${node}</span></span>
      <span class="quiet">${seconds} s · ${size(memory_bytes)}</span>
      <button onClick=${() => stop(pid)}>Cancel</button>
    </div>`;
  return html`<section class="card" aria-label="Running statements">
    <header><h2>Running statements</h2></header>
    <${Problem} error=${error ?? stopping.error} />
    ${result && records(result).map(statement)}
    ${result?.rows.length === 0 && html`<p class="quiet">Nothing is running.</p>`}
  </section>`;
}

const capture = ({ name, state, owner, reason, progress, terms, bytes, stale }) =>
  html`<div class="capture ${state}">
    <b>${name}</b><span>${owner}</span><progress value=${progress}></progress><span class="state">${state}</span>
    <span class="quiet"
      >${reason ?? (terms && `${grouped(terms)} terms, ${size(bytes)}`)} <${Stale} capture=${{ stale }}
    /></span>
  </div>`;

export const isStale = ({ stale }) => stale === "t";

export const Stale = ({ capture }) =>
  isStale(capture) &&
  html`<span class="health behind" title="Its tables have changed since it was captured.">stale</span>`;

export function Health({ outcome: { result, error } }) {
  if (error) return html`<span class="health bad" title=${error.message}>unreachable</span>`;
  if (!result) return null;
  const [{ under_replicated, nodes, nodes_up }] = records(result);
  const isWell = isWhole({ under_replicated, nodes, nodes_up });
  return html`<span class="health ${isWell ? "" : "bad"}"
    >${nodes_up} of ${nodes} up${under_replicated === "0" ? "" : ", repairing"}</span
  >`;
}
