// The data: its schema, files to load, an editor for any SQL, and making a capture of the editor's query.
import { NO_IMPACT, runCompared, useAction, useKept } from "../api.js";
import { grouped } from "../decimal.js";
import { Editor } from "../editor.js";
import { Busy, Empty, Export, Problem, elapsed, size } from "../parts.js";
import { Rows } from "../tables.js";
import { html, useState } from "../vendor/libraries.js";
import { Compared } from "./compared.js";
import { NewCapture } from "./new-capture.js";
import { Upload } from "./upload.js";

const PREVIEW_ROWS = 100;

export function Data({ catalog, reload, onOpen }) {
  const [text, setText] = useKept("editor", "");
  const [isCapturing, setCapturing] = useKept("is capturing", false);
  const [file, setFile] = useState(null);
  const [sent, setSent] = useState(null);
  const running = useAction();
  function send(sql) {
    if (running.isBusy || !sql.trim()) return;
    setSent(sql);
    running.start((signal) => runCompared(sql, signal)).then(reload);
  }
  const choose = (own) => own && setFile({ file: own, id: Math.random() });
  const preview = ({ relation }) => send(`SELECT * FROM ${relation} LIMIT ${PREVIEW_ROWS}`);
  const { result, error } = running;
  const drop = (event) =>
    event.dataTransfer.files.length && (event.preventDefault(), choose(event.dataTransfer.files[0]));
  return html`<main class="bench" onDragOver=${(event) => event.preventDefault()} onDrop=${drop}>
    <div class="side">
      <label class="drop">
        <b>Drop in a CSV or Parquet file</b><span class="quiet">or choose one. It becomes a table.</span>
        <input
          type="file"
          aria-label="File"
          onChange=${({ target }) => (choose(target.files[0]), (target.value = ""))}
        />
      </label>
      <${Schema} title="Tables" relations=${catalog.tables} onPreview=${preview} />
      <${Schema}
        title="Captures"
        relations=${catalog.captures.filter(({ state }) => state === "committed")}
        onPreview=${preview}
      />
    </div>
    <div class="results">
      ${file && html`<${Upload} key=${file.id} file=${file.file} reload=${reload} onClose=${() => setFile(null)} />`}
      <section class="card night tall">
        <${Editor}
          label="SQL"
          error=${sent === text ? error : null}
          onEdit=${setText}
          onRun=${() => send(text)}
          ...${{ text, catalog }}
        />
        <footer>
          <button class="primary" title="Ctrl-Enter" disabled=${running.isBusy} onClick=${() => send(text)}>Run</button>
          <button aria-expanded=${isCapturing} onClick=${() => setCapturing(!isCapturing)}>Make a capture…</button>
          <${Busy} action=${running} />
          ${result && sent !== text && html`<span>the result below is of another statement</span>`}
          <small>Ctrl-Enter runs, Ctrl-Space completes</small>
        </footer>
      </section>
      <${Problem} error=${error} />
      ${isCapturing && html`<${NewCapture} query=${text} ...${{ catalog, reload, onOpen }} />`}
      ${result && html`<${Result} result=${result} />`}
      ${
        !sent &&
        !isCapturing &&
        !file &&
        html`<div class="card">
          <${Empty}
            title=${catalog.tables.length ? "Write the query that you want to ask what-if questions of" : "There is no data yet"}
          >
            Load files, write a query, and make a capture of it by ticking what may change.
          <//>
        </div>`
      }
    </div>
  </main>`;
}

function Schema({ title, relations, onPreview }) {
  const relation = (own) =>
    html`<details class="relation" key=${own.name}>
      <summary>
        <b>${own.name}</b
        ><span class="quiet">${own.rows ? `${grouped(own.rows)} rows` : own.bytes && size(own.bytes)}</span>
      </summary>
      ${own.columns.map(({ name, type }) => html`<p><code>${name}</code><span class="quiet">${type}</span></p>`)}
      <button class="link" onClick=${() => onPreview(own)}>show some rows</button>
    </details>`;
  return (
    relations.length > 0 &&
    html`<section class="card" aria-label=${title}>
      <header><h2>${title}</h2></header>
      ${relations.map(relation)}
    </section>`
  );
}

function Result({ result }) {
  const tone = (notice) => (NO_IMPACT.test(notice) ? "caution" : "quiet");
  const notices = result.notices.map((notice) => html`<p class=${tone(notice)} role="status">${notice}</p>`);
  const tags = result.tags.length > 1 && html`<p class="quiet">${result.tags.join(", ")}</p>`;
  if (result.baseline) return html`<${Compared} result=${result}>${tags}${notices}<//>`;
  return html`<section class="card" aria-label="Result">
    <header>
      <h2>${result.tags.join(", ")}</h2>
      <span class="quiet">${elapsed(result)}</span>
      ${result.columns.length > 0 && html`<${Export} result=${result} />`}
    </header>
    ${notices} ${result.columns.length > 0 && html`<${Rows} result=${result} />`}
  </section>`;
}
