// A file becomes a table, in one transaction. The analyst sees the statements first, and may change names and types.
import { upload, useAction } from "../api.js";
import { Editor } from "../editor.js";
import { Busy, Problem, counted, size } from "../parts.js";
import { quote } from "../sql.js";
import { html, useEffect, useState } from "../vendor/libraries.js";
import { readCsv } from "./csv.js";
import { readParquet } from "./parquet.js";

/** A table as small as this is likely to be joined to others, so every node gets a copy. */
const REPLICATED_BYTES_MAX = 64_000;

const nameOf = (text, otherwise) =>
  text
    .toLowerCase()
    .replace(/[^\p{L}\d]+/gu, "_")
    .replace(/^_|_$/g, "") || otherwise;

async function prepare(file) {
  const isParquet = (await file.slice(0, 4).text()) === "PAR1";
  const { columns, options, data = file } = await (isParquet ? readParquet(file) : readCsv(file));
  const table = quote(nameOf(file.name.replace(/\.[^.]*$/, ""), "upload"));
  // A Parquet file's columns are taken by name.
  const spelt = (name, index) => (isParquet ? name.toLowerCase() : nameOf(name, `column${index + 1}`));
  const names = columns.map(({ name }, index) => spelt(name, index));
  const list = columns.map(({ type, remark }, index) => {
    const isRepeated = !isParquet && names.indexOf(names[index]) < index;
    return `  ${quote(isRepeated ? `${names[index]}_${index + 1}` : names[index])} ${type}${remark ? ` /* ${remark} */` : ""}`;
  });
  const distribution = file.size <= REPLICATED_BYTES_MAX ? " DISTRIBUTED REPLICATED" : "";
  const sql = `CREATE TABLE ${table} (\n${list.join(",\n")}\n)${distribution};\nCOPY ${table} FROM STDIN (${options})`;
  return { sql, data };
}

const outcomeOf = ({ tag }) => (tag.startsWith("COPY ") ? `Loaded ${counted(tag.slice(5))}` : tag);

export function Upload({ file, reload, onClose }) {
  const preparing = useAction();
  const loading = useAction();
  const [edited, setEdited] = useState(null);
  useEffect(() => void preparing.start(() => prepare(file)), []);
  const sql = edited ?? preparing.result?.sql;
  const load = () => loading.start((signal) => upload(sql, preparing.result.data, signal).finally(reload));
  return html`<section class="card view" aria-label="Upload">
    <header>
      <h2>${file.name} <span class="quiet">${size(file.size)}</span></h2>
      ${preparing.isBusy && html`<progress aria-label="Progress"></progress>`}<${Busy} action=${loading} />
      ${loading.result && html`<span class="rise" role="status">${outcomeOf(loading.result)}</span>`}
      ${preparing.result && !loading.result && html`<button class="primary" disabled=${loading.isBusy} onClick=${load}>Load</button>`}
      <button class="icon" aria-label="Close" onClick=${onClose}>×</button>
    </header>
    <div class="drawing">
      ${
        preparing.result &&
        !loading.result &&
        html`<div class="night">
          <${Editor}
            label="The table's statements"
            text=${sql}
            error=${loading.error}
            onEdit=${setEdited}
            onRun=${load}
          />
        </div>`
      }
      <${Problem} error=${preparing.error ?? loading.error} />
    </div>
  </section>`;
}
