// Results as tables: plain rows, or a grid of differences in which an empty cell can be asked about.
import { isNumber } from "./api.js";
import { equals, groups, order, totals } from "./comparison.js";
import { grouped, round, sign, signed } from "./decimal.js";
import { Tabulator, html, useEffect, useRef } from "./vendor/libraries.js";

const GRID_COLUMNS_MAX = 60;

/** Rebuilt only when `shape` changes, so that new values keep the scroll and the sort. */
function Table({ shape, columns, data }) {
  const [parent, built] = [useRef(), useRef()];
  useEffect(() => {
    const options = { columns, layout: "fitDataFill", maxHeight: 620, nestedFieldSeparator: false, placeholder: "No rows" };
    const table = new Tabulator(parent.current.appendChild(document.createElement("div")), options);
    const ready = (built.current = new Promise((resolve) => table.on("tableBuilt", () => resolve(table))));
    return () => ready.then(() => (table.destroy(), table.element.remove()));
  }, [shape]);
  useEffect(() => void built.current.then((table) => table.destroyed || table.replaceData(data)), [shape, data]);
  return html`<div class="table" ref=${parent}></div>`;
}

/** Tabulator takes strings for HTML, so everything is given to it as an element. */
function element(tag, textContent, properties = {}) {
  return Object.assign(document.createElement(tag), { textContent }, properties);
}

function plainColumn({ name, type }, field) {
  const formatter = (cell) => {
    const value = cell.getValue();
    return value === null ? element("i", "null", { className: "quiet" }) : element("span", isNumber(type) ? grouped(value) : value);
  };
  const align = isNumber(type) ? "right" : "left";
  const titleFormatter = () => element("span", name);
  return { field, title: "", titleFormatter, formatter, sorter: order(type), hozAlign: align, headerHozAlign: align };
}

export function Rows({ result: { columns, rows } }) {
  return html`<${Table} shape=${JSON.stringify(columns)} data=${rows.map((row) => ({ ...row }))}
    columns=${columns.map((column, position) => plainColumn(column, String(position)))} />`;
}

export const fitsGrid = (comparison, across) =>
  comparison.keys.length > 1 && new Set(comparison.pairs.map(({ row }) => row[across])).size <= GRID_COLUMNS_MAX;

/** Shows the differences, or the values for as long as nothing differs. */
export function Grid({ comparison, measure, down, across, onAsk }) {
  const ask = useRef();
  ask.current = onAsk;
  const headings = groups(comparison, comparison.pairs, across).map(([value]) => value);
  const lines = groups(comparison, comparison.pairs, down).map(([value, pairs]) => {
    const found = new Map(groups(comparison, pairs, across));
    const cells = headings.map((heading) => ({
      ...totals(found.get(heading) ?? [], measure),
      was: found.get(heading)?.some((pair) => pair.before),
      is: found.get(heading)?.some((pair) => pair.after),
      condition: `${equals(comparison.columns[down], value)} AND ${equals(comparison.columns[across], heading)}`,
    }));
    return { value, cells };
  });
  const largest = lines.flatMap(({ cells }) => cells).reduce((most, cell) => Math.max(most, Math.abs(cell.difference)), 0);
  const data = lines.map(({ value, cells }) => ({ value, ...cells.map((cell) => ({ ...cell, largest })) }));
  const columns = headings.map((heading, position) => ({
    ...plainColumn({ name: heading ?? "NULL", type: "numeric" }, String(position)),
    formatter: (cell) => gridCell(cell.getValue(), (condition) => ask.current(condition)),
    headerSort: false,
    cssClass: "heat",
  }));
  return html`<${Table} shape=${JSON.stringify([down, headings])} data=${data}
    columns=${[{ ...plainColumn(comparison.columns[down], "value"), frozen: true }, ...columns]} />`;
}

function gridCell({ before, after, difference, was, is, condition, largest }, ask) {
  if (!is) {
    const [text, title] = was ? ["vanishes", `It was ${grouped(before)}. Why not now?`] : ["why not?", `Why not ${condition}?`];
    return element("button", text, { className: was ? "absent vanished" : "absent", title, onclick: () => ask(condition) });
  }
  const title = `baseline ${was ? grouped(before) : "absent"}\nscenario ${grouped(after)}\ndifference ${signed(difference)}`;
  if (!largest) return element("span", grouped(round(after, 2)), { title });
  const className = `${["fall", "quiet", "rise"][sign(difference) + 1]} ${was ? "" : "appeared"}`;
  const cell = element("span", signed(round(difference, 2)), { title, className });
  cell.style.setProperty("--heat", 0.04 + 0.3 * Math.sqrt(Math.abs(difference) / largest));
  return cell;
}
