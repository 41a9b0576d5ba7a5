// A price sheet: a grid of new values by key, to be typed in or pasted from a spreadsheet.
import { useSql } from "../api.js";
import { asCaptured } from "../catalog.js";
import { plainest } from "../decimal.js";
import { Cautions, Field, Labelled, named } from "../parts.js";
import { isDecimal, isGiven, isNumber, isPadded, quote, where } from "../sql.js";
import { Papa, html, useState } from "../vendor/libraries.js";
import { Rounding } from "./levers.js";
import { isQuantity, namingColumn, noteOf, scopeOf } from "./steps.js";

const ROWS_MAX = 300;

export const takesSheet = ({ action, set, by }) => action === "update" && by.length > 0 && set.some(isQuantity);

export function newSheet(line) {
  const key = (namingColumn(line) ?? line.by[0]).name;
  return {
    id: Math.random(),
    kind: "sheet",
    ...noteOf(line),
    key,
    column: line.set.find(isQuantity).name,
    entries: [],
  };
}

/**
 * Lines of a key and a value, perhaps under a header. In a cell, values alone go to the rows from there on, whose `keys`
 * are given: so an empty line keeps its place, and a comma is part of its number.
 */
function pastedEntries(pasted, { key, column }, isKnown, keys) {
  const delimiter = keys || pasted.includes("\t") ? "\t" : pasted.includes(";") ? ";" : ",";
  const all = Papa.parse(pasted, { delimiter, transform: (cell) => cell.trim() }).data;
  const spelt = (name) => name.toLowerCase().replace(/[\s_]+/g, " ");
  if (keys && !pasted.includes("\t")) {
    const values = all.slice(Number(spelt(all[0][0]).includes(spelt(column))));
    return values.slice(0, keys.length).map(([value], at) => [keys[at], value]);
  }
  const lines = all.filter((cells) => cells.some(isGiven));
  const [first = []] = lines;
  const [ofKey, ofValue] = [key, column].map((name) => first.findIndex((cell) => spelt(cell) === spelt(name)));
  if (ofKey >= 0 && ofValue >= 0) return lines.slice(1).map((cells) => [cells[ofKey] ?? "", cells[ofValue] ?? ""]);
  const isSwapped = first.length === 2 && (ofKey === 1 || ofValue === 0);
  // A header may have other names. It is then no row's key, beside a word.
  const hasHeader = isSwapped || ofKey === 0 || (!isKnown(first[0]) && /\p{L}/u.test(first[1] ?? "") && lines.length > 1);
  const pairs = lines.slice(Number(hasHeader)).map((cells) => (isSwapped ? cells.toReversed() : cells));
  return pairs.map(([own, ...rest]) => [own, rest.join(delimiter).trim()]);
}

export function Sheet({ step, line, edit, capture, round }) {
  const [repeated, setRepeated] = useState(null);
  const rows = asCaptured(capture, line);
  const [key, column] = [step.key, step.column].map(quote);
  const filter = where([`${key} IS NOT NULL`, ...scopeOf(line)]);
  const { result, isStale } = useSql(
    `SELECT ${key}, min(${column}), max(${column}) FROM ${rows}${filter} GROUP BY 1 ORDER BY 1 LIMIT ${ROWS_MAX}`,
    round,
  );
  const type = line.by.find(({ name }) => name === step.key)?.type ?? "text";
  const spelt = (own) => (isNumber(type) && isDecimal(own) ? plainest(own) : isPadded(type) ? own.replace(/ +$/, "") : own);
  const now = new Map(
    result?.rows.map(([own, least, most]) => [spelt(own), least === most ? least : `${least} to ${most}`]),
  );
  const isWhole = result && !isStale && now.size < ROWS_MAX;
  const entries = new Map(step.entries);
  const keys = [...new Set([...now.keys(), ...entries.keys()])];
  const enter = (more) =>
    edit({ entries: [...new Map([...entries, ...more.map(([own, value]) => [spelt(own), value])])] });
  function paste(event, from) {
    const pasted = event.clipboardData.getData("text/plain").replace(/\r?\n$/, "");
    if (from !== undefined && !/[\t\n]/.test(pasted)) return;
    event.preventDefault();
    const more = pastedEntries(pasted, step, (own) => now.has(spelt(own)), from !== undefined && keys.slice(from));
    const values = new Map(more.map(([own, value]) => [spelt(own), value]));
    const twice = more.find(([own, value]) => values.get(spelt(own)) !== value);
    setRepeated(twice);
    if (!twice) enter(more);
  }
  const cautions = [
    repeated && `Nothing was pasted, since ${step.key} ${repeated[0]} has more than one value.`,
    now.size === ROWS_MAX && `Only the first ${ROWS_MAX} keys are listed. Paste a sheet to set others.`,
  ];
  const row = (own, at) =>
    html`<tr key=${own}>
      <th>${own}</th>
      <td class="quiet">
        ${now.has(own) ? !isStale && now.get(own) : isWhole && html`<span class="fall">no such row</span>`}
      </td>
      <td>
        <${Field}
          label=${`${step.column} of ${own}`}
          placeholder="as is"
          value=${entries.get(own)}
          onChange=${(value) => enter([[own, value]])}
          onPaste=${(event) => paste(event, at)}
        />
      </td>
    </tr>`;
  return html`<div class="toolbar">
      <${Labelled}
        label="Set"
        options=${named(line.set.filter(isQuantity))}
        value=${step.column}
        onChange=${(name) => edit({ column: name, entries: [] })}
      />
      <${Labelled}
        label="for each"
        options=${named(line.by)}
        value=${step.key}
        onChange=${(name) => edit({ key: name, entries: [] })}
      />
    </div>
    <div class="sheet">
      <table>
        <thead>
          <tr>
            <th>${step.key}</th>
            <td>now</td>
            <td>new</td>
          </tr>
        </thead>
        <tbody>
          ${keys.slice(0, 2 * ROWS_MAX).map(row)}
        </tbody>
      </table>
    </div>
    <${Cautions} texts=${cautions.filter(Boolean)} />
    <${Rounding} column=${line.set.find(({ name }) => name === step.column)} values=${[...entries.values()]} />
    ${keys.length > 2 * ROWS_MAX && html`<p class="quiet">And ${keys.length - 2 * ROWS_MAX} more, which apply too.</p>`}
    <input
      type="text"
      aria-label="Paste a sheet"
      placeholder=${`Paste two columns here: ${step.key} and ${step.column}`}
      onPaste=${(event) => paste(event)}
    />`;
}
