// Small things that several panels show.
import { useAction, useSql, useTicks } from "./api.js";
import { amount, change, grouped, tone } from "./decimal.js";
import { isFigure } from "./sql.js";
import { Papa, html, useEffect, useLayoutEffect, useRef, useState } from "./vendor/libraries.js";

const PROGRESS_MS = 400;

/** It scrolls into view when it first appears. */
export function Problem({ error }) {
  const box = useRef();
  useEffect(() => void box.current?.scrollIntoView({ block: "nearest" }), [error?.message]);
  if (!error) return null;
  return html`<div class="problem" role="alert" ref=${box}>
    <p>${typeof error.code === "string" && html`<code>${error.code}</code>`} ${error.message}</p>
    ${error.hint && html`<p class="hint">${error.hint}</p>`}
    ${error.committed_in_part && html`<p class="hint">Some statements before this one have taken effect.</p>`}
  </div>`;
}

export const Tile = ({ label, value, exact, note, tone }) =>
  html`<div class="tile"><span>${label}</span><b class=${tone} title=${exact}>${value}</b><small>${note}</small></div>`;

export const Cautions = ({ texts }) => texts.map((text) => html`<p class="caution" role="status">${text}</p>`);

export const counted = (rows) => `${grouped(rows)} ${rows === "1" ? "row" : "rows"}`;

/** The sums of the column `name`, over `counts` rows of the baseline and of the scenario. */
export function Totals({ name, before, after, difference, percent, counts }) {
  const over = (rows) => `${name}, over ${counted(rows ?? "0")}`;
  return html`<div class="tiles">
    <${Tile} label="Baseline" value=${amount(before)} exact=${before} note=${over(counts[0])} />
    <${Tile} label="Scenario" value=${amount(after)} exact=${after} note=${over(counts[1])} />
    <${Tile}
      label="Difference"
      value=${change(difference)}
      exact=${difference}
      tone=${tone(difference)}
      note=${percent && `${change(percent)}% of the baseline`}
    />
  </div>`;
}

export const Empty = ({ title, children }) =>
  html`<div class="empty">
    <h3>${title}</h3>
    <p>${children}</p>
  </div>`;

export const Switch = ({ options, value, onChange }) =>
  html`<div class="switch">
    ${options.map((own) => html`<button aria-pressed=${own === value} onClick=${() => onChange(own)}>${own}</button>`)}
  </div>`;

/** `options` are pairs of a value and its label. */
export const Select = ({ label, options, value = "", onChange, ...rest }) =>
  html`<select aria-label=${label} value=${value} onChange=${(event) => onChange(event.target.value)} ...${rest}>
    ${options.map(([own, text]) => html`<option value=${own}>${text}</option>`)}
  </select>`;

export const Labelled = (props) =>
  html`<label class="labelled"><span>${props.label}</span><${Select} ...${props} /></label>`;

export const named = (things) => things.map(({ name }) => [name, name]);

/** Tells of its text on Enter or on being left. Until then, redrawing the page does not disturb the typing. */
export function Field({ label, value = "", onChange, ...rest }) {
  const [typed, setTyped] = useState(null);
  // Typing that ends where it began is no change, and must not hide a value that comes later.
  useLayoutEffect(() => setTyped(null), [value]);
  return html`<input
    type="text"
    aria-label=${label}
    value=${typed ?? value}
    onInput=${(event) => setTyped(event.target.value)}
    onChange=${(event) => (setTyped(null), onChange(event.target.value.trim()))}
    ...${rest}
  />`;
}

export const Tick = ({ isOn, onChange, children, ...rest }) =>
  html`<label class="tick">
    <input type="checkbox" checked=${Boolean(isOn)} onChange=${() => onChange(!isOn)} ...${rest} />${children}
  </label>`;

export const toggled = (list, item) => (list.includes(item) ? list.filter((own) => own !== item) : [...list, item]);

export function Copy({ label, text }) {
  const [said, setSaid] = useState(null);
  useEffect(() => {
    const timer = setTimeout(() => setSaid(null), 1500);
    return () => clearTimeout(timer);
  }, [said]);
  const copy = () =>
    navigator.clipboard.writeText(text()).then(
      () => setSaid("Copied"),
      () => setSaid("The browser refused"),
    );
  return html`<button onClick=${copy}>${said ?? label}</button>`;
}

/** A spreadsheet would run a text that begins so as a formula, unless an apostrophe comes first. */
const asText = (value) => value?.replace(/^(?=\s*[=+\-@]|[\t\r])/, "'");

/** Quotes tell an empty text from NULL, and keep a spreadsheet from parting a text at its other separators. */
const needsQuotes = (value) => /^$|[;\t]/.test(value);

/**
 * Of a view that shows only some rows, or subtotals among them, it takes `whole`: a statement, and perhaps names for its
 * columns. That is asked `beside` the view's own, so that the file and the screen have one version's figures.
 */
export function Export({ result, whole, beside, isStale }) {
  const exporting = useAction();
  async function download(signal) {
    const { columns, rows, isNew } = whole ? await beside(whole.sql, signal) : result;
    const areFigures = columns.map(({ type }) => isFigure(type));
    const lines = rows.map((row) => row.map((value, place) => (areFigures[place] ? value : asText(value))));
    const header = columns.map(({ name }, place) => asText(whole?.names?.[place] ?? name));
    const csv = Papa.unparse([header, ...lines], { newline: "\n", quotes: needsQuotes });
    const href = URL.createObjectURL(new Blob([Papa.BYTE_ORDER_MARK, csv, "\n"], { type: "text/csv" }));
    Object.assign(document.createElement("a"), { href, download: "result.csv" }).click();
    URL.revokeObjectURL(href);
    return { isNew };
  }
  return html`<button disabled=${exporting.isBusy || isStale} onClick=${() => exporting.start(download)}>
      Export CSV
    </button>
    ${exporting.result?.isNew && html`<span role="status">The data had changed. The file and the view have the new figures.</span>`}
    <${Problem} error=${exporting.error} />`;
}

export const elapsed = ({ elapsed_us }) => `${(elapsed_us / 1000).toFixed(elapsed_us < 10_000 ? 1 : 0)} ms`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["bytes", "kB", "MB", "GB", "TB"][power]}`;
}

/** While the action runs: its progress, which is known if it builds the capture `name`, and a way to cancel it. */
export const Busy = ({ action, name }) =>
  action.isBusy &&
  html`<span class="toolbar">
    ${name ? html`<${Progress} name=${name} />` : html`<progress aria-label="Progress"></progress>`}
    <button type="button" onClick=${(event) => event.detail > 1 || action.cancel()}>Cancel</button>
  </span>`;

/** The progress of the capture that is being built under this name, in whichever schema. */
function Progress({ name }) {
  const { result } = useSql(
    "SELECT name, progress FROM whatif.captures WHERE state = 'running'",
    useTicks(PROGRESS_MS),
  );
  const [, progress] = result?.rows.find(([own]) => own === name || own.endsWith(`.${name}`)) ?? [];
  return html`<progress aria-label="Progress" value=${progress ?? 0}></progress>`;
}
