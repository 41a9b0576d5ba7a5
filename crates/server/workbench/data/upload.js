// A file becomes a table, in one transaction. The analyst sees the statements first, and may change names and types.
import { upload, useAction } from "../api.js";
import { Editor } from "../editor.js";
import { Busy, Cautions, Problem, counted, size } from "../parts.js";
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
  const read = await (isParquet ? readParquet(file) : readCsv(file));
  const { columns: found, withFirstLine = found, options, cautions = [], dataFor = () => file } = read;
  const table = quote(nameOf(file.name.replace(/\.[^.]*$/, ""), "upload"));
  // A Parquet file's columns are taken by name.
  const names = found.map(({ name }, index) => (isParquet ? name.toLowerCase() : nameOf(name, `column${index + 1}`)));
  const unique = (name, index) => (!isParquet && names.indexOf(name) < index ? `${name}_${index + 1}` : name);
  const named = (all) => all.map((column, index) => ({ ...column, name: unique(names[index], index) }));
  const columns = named(found);
  const columnsUnder = (sql) => (hasHeader(sql) ? columns : named(withFirstLine));
  const list = columns.map(({ name, type }) => `  ${quote(name)} ${type}`);
  const distribution = file.size <= REPLICATED_BYTES_MAX ? " DISTRIBUTED REPLICATED" : "";
  return {
    sql: `CREATE TABLE ${table} (\n${list.join(",\n")}\n)${distribution};\nCOPY ${table} FROM STDIN (${options})`,
    cautions,
    follow: (before, after) => retyped(withOneName(before, after), columnsUnder(before), columnsUnder(after)),
    dataFor: (sql) => dataFor(asEdited(columnsUnder(sql), sql), hasHeader(sql)),
  };
}

/** A table that is renamed is still the one that is loaded. */
function withOneName(before, after) {
  const [created, loaded] = [/\bCREATE TABLE (.*?) ?\($/im, /(?<=^COPY ).*?(?= FROM STDIN)/im];
  const [old, name] = [before, after].map((sql) => sql.match(created)?.[1]);
  return name === undefined ? after : after.replace(loaded, (own) => (own === old ? name : own));
}

/** The lines that still have the type which was proposed get the one that is now. */
function retyped(sql, before, after) {
  const retype = (place) => (own, type, comma) => (type === before[place]?.type ? ` ${after[place].type}${comma}` : own);
  return sql
    .split("\n")
    .map((line, at) => line.replace(/ (\w+)(,?)$/, retype(at - 1)))
    .join("\n");
}

/** A column that the analyst has made a text, under its name or on its line, is sent as the file spells it. */
function asEdited(columns, sql) {
  const texts = [...sql.matchAll(/("[^"]+"|[\p{L}\d_]+)\s+(?:text|varchar|char)/giu)];
  const lineOf = ({ index }) => sql.slice(0, index).split("\n").length - 2;
  const isRenamed = ([, name]) => !columns.some((column) => quote(column.name) === name.toLowerCase());
  const isText = ({ name }, place) =>
    texts.some((own) => own[1].toLowerCase() === quote(name) || (isRenamed(own) && lineOf(own) === place));
  return columns.map((column, place) => (isText(column, place) ? { ...column, type: "text" } : column));
}

/** Whether the `COPY` still takes its first line for a header. */
function hasHeader(sql) {
  const bare = sql.replace(/--.*|\/\*[^]*?\*\/|"[^"]*"|'(?!(?:false|off)')[^']*'|'(false|off)'/gi, " $1 ");
  return /\bSTDIN\b[^;]*\bHEADER\b(?!\s+(false|off|0)\b)/i.test(bare);
}

const outcomeOf = ({ tag }) => (tag.startsWith("COPY ") ? `Loaded ${counted(tag.slice(5))}` : tag);

export function Upload({ file, reload, onClose }) {
  const preparing = useAction();
  const loading = useAction();
  const [edited, setEdited] = useState(null);
  useEffect(() => void preparing.start(() => prepare(file)), []);
  const sql = edited ?? preparing.result?.sql;
  const load = () =>
    loading.start(async (signal) => upload(sql, await preparing.result.dataFor(sql), signal).finally(reload));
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
            onEdit=${(text) => setEdited(preparing.result.follow(sql, text))}
            onRun=${load}
          />
        </div>`
      }
      <${Cautions} texts=${loading.result?.notices ?? preparing.result?.cautions ?? []} />
      <${Problem} error=${preparing.error ?? loading.error} />
    </div>
  </section>`;
}
