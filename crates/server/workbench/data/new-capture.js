// Making a capture by ticking what may change, with the server's estimate of what each class costs.
import { records, run, useAction, useKept, useSettled, useSql } from "../api.js";
import { tablesIn } from "../catalog.js";
import { grouped } from "../decimal.js";
import { Editor } from "../editor.js";
import { Busy, Problem, Tick, size, toggled } from "../parts.js";
import { quote } from "../sql.js";
import { html } from "../vendor/libraries.js";

const ESTIMATE_DELAY_MS = 400;
const UNTICKED = { set: [], by: [], deletes: false, inserts: false };
const BLANK = { name: "", ticks: [], whyNot: false };

/** A table's lines of `ALLOW`. */
function linesOf({ relation, columns }, { set, by, deletes, inserts }) {
  const list = (names) => columns.flatMap(({ name }) => (names.includes(name) ? quote(name) : [])).join(", ");
  const reading = (names) => (list(names) ? ` BY (${list(names)})` : "");
  return [
    list(set) && `UPDATE ${relation} SET ${list(set)}${reading(by)}`,
    deletes && `DELETE FROM ${relation}${reading(by)}`,
    inserts && `INSERT INTO ${relation}`,
  ].filter(Boolean);
}

export function NewCapture({ query, catalog, reload, onOpen }) {
  const [form, setForm] = useKept("new capture", BLANK);
  const creating = useAction();
  const ticks = new Map(form.ticks);
  const ticksOf = ({ name }) => ticks.get(name) ?? UNTICKED;
  const select = query.trim().replace(/[\s;]+$/, "");
  const tables = tablesIn(select, catalog).reverse();
  const lines = [...tables.flatMap((table) => linesOf(table, ticksOf(table))), ...(form.whyNot ? ["WHY NOT"] : [])];
  const body = `AS\n${select}${lines.length ? `\nALLOW (\n  ${lines.join(";\n  ")}\n)` : ""}`;
  const sql = `CREATE CAPTURE ${quote(form.name || "unnamed")} ${body}`;
  // The estimate is asked as one types, so it must never run a second statement of the editor's.
  const isSingle = !select.includes(";");
  const wanted = select && isSingle && `EXPLAIN CREATE OR REPLACE CAPTURE unnamed ${body}`;
  const estimate = useSql(useSettled(wanted, ESTIMATE_DELAY_MS));
  async function create(signal) {
    await run(sql, signal);
    setForm(BLANK);
    const [[schema]] = (await run("SELECT current_schema()")).rows;
    await reload();
    onOpen(schema === "public" ? form.name : `${schema}.${form.name}`);
  }
  const table = (own) =>
    html`<${Ticks}
      table=${own}
      ticks=${ticksOf(own)}
      onChange=${(next) => setForm({ ...form, ticks: [...ticks.set(own.name, next)] })}
    />`;
  return html`<form
    class="card view"
    aria-label="New capture"
    onSubmit=${(event) => (event.preventDefault(), creating.start(create))}
  >
    <header><h2>What may change?</h2></header>
    <div class="drawing">
      <p class="quiet">
        ${select && isSingle ? "Each tick costs terms. With nothing under “pick by”, a scenario may pick any single row, which costs the most." : "Write one query in the editor first, with no semicolon inside it."}
      </p>
      <div class="ticks">${tables.map(table)}</div>
      <${Tick} isOn=${form.whyNot} onChange=${(whyNot) => setForm({ ...form, whyNot })}>Explain missing rows<//>
      <${Problem} error=${estimate.error} />
      <div class="charts">
        ${select && html`<div class="night"><${Editor} label="The capture's statement" text=${sql} /></div>`}
        ${estimate.result && html`<${Estimate} rows=${records(estimate.result)} isStale=${estimate.asked.sql !== wanted} />`}
      </div>
      <div class="toolbar">
        <input
          type="text"
          aria-label="The capture's name"
          placeholder="A name"
          required
          value=${form.name}
          onInput=${(event) => setForm({ ...form, name: event.target.value })}
        />
        <button class="primary" disabled=${creating.isBusy || !wanted}>Capture</button>
        <${Busy} action=${creating} name=${form.name} />
      </div>
      <${Problem} error=${creating.error} />
    </div>
  </form>`;
}

function Ticks({ table, ticks, onChange }) {
  const tick = (part, name, label) =>
    html`<td>
      <${Tick}
        aria-label=${`${label} ${table.name}.${name}`}
        isOn=${ticks[part].includes(name)}
        onChange=${() => onChange({ ...ticks, [part]: toggled(ticks[part], name) })}
      />
    </td>`;
  const rows = (part, label) =>
    html`<${Tick}
      aria-label=${`${label} ${table.name}`}
      isOn=${ticks[part]}
      onChange=${(isOn) => onChange({ ...ticks, [part]: isOn })}
      >${label} rows<//
    >`;
  const isIdle = ticks.by.length > 0 && !ticks.set.length && !ticks.deletes;
  return html`<div>
    <table class="figures">
      <thead>
        <tr>
          <th><b>${table.name}</b></th>
          <td>change</td>
          <td>pick by</td>
        </tr>
      </thead>
      <tbody>
        ${table.columns.map(
          ({ name }) =>
            html`<tr>
              <th><code>${name}</code></th>
              ${tick("set", name, "Change")}${tick("by", name, "Pick by")}
            </tr>`,
        )}
      </tbody>
    </table>
    <div class="toolbar">${rows("deletes", "Remove")}${rows("inserts", "Add")}</div>
    ${isIdle && html`<p class="caution">Nothing of ${table.name} may change yet, so there is nothing to pick rows for.</p>`}
  </div>`;
}

function Estimate({ rows, isStale }) {
  const row = (own) =>
    html`<tr class=${own.class === "all together" && "total"}>
      <th>${own.class}</th>
      <td>${grouped(own.terms ?? "")}</td>
      <td>${size(own.bytes)}</td>
    </tr>`;
  return html`<table class="figures wraps ${isStale && "stale"}" aria-label="Estimated cost" aria-busy=${isStale}>
    <thead>
      <tr>
        <th>Estimated cost</th>
        <td>terms</td>
        <td>size</td>
      </tr>
    </thead>
    <tbody>
      ${rows.map(row)}
    </tbody>
  </table>`;
}
