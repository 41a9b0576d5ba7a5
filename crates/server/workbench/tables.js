// Results as tables: plain rows, or a grid of differences in which an empty cell can be asked about.
import { isFloat, isNumber } from "./api.js";
import { equals, groups, labels, order, totals } from "./comparison.js";
import { grouped, round, sign, signed } from "./decimal.js";
import { Tabulator, html, useEffect, useRef } from "./vendor/libraries.js";

const GRID_COLUMNS_MAX = 60;
const CHARACTER_PX = 7.8;
const PADDING_PX = 17;

/** Rebuilt only when the columns change, so that new values keep the scroll and the sort. */
function Table({ columns, data }) {
  const shape = JSON.stringify(columns);
  const [parent, built] = [useRef(), useRef()];
  useEffect(() => {
    const options = {
      columns,
      layout: "fitColumns",
      maxHeight: 620,
      nestedFieldSeparator: false,
      placeholder: "No rows",
    };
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

const show = (value, type) => (value !== null && isNumber(type) ? grouped(value) : value);

/** Wide enough for all of `texts`, since a number that is cut off reads as another. */
function column({ name, type }, field, texts) {
  const width = (text) => text.length - (text.match(/[,. ]/g)?.length ?? 0) / 2;
  const characters = texts.reduce((most, text) => Math.max(most, width(text ?? "null")), name.length + 1);
  const align = isNumber(type) || isFloat(type) ? "right" : "left";
  return {
    field: String(field),
    title: encodeURIComponent(name),
    titleFormatter: () => element("span", name),
    formatter: (cell) =>
      element("span", show(cell.getValue(), type) ?? "null", { className: cell.getValue() === null ? "quiet" : "" }),
    minWidth: characters * CHARACTER_PX + PADDING_PX,
    sorter: order(type),
    hozAlign: align,
    headerHozAlign: align,
  };
}

export const Rows = ({ result: { columns, rows } }) =>
  html`<${Table}
    data=${rows.map((row) => ({ ...row }))}
    columns=${columns.map((own, position) =>
      column(
        own,
        position,
        rows.map((row) => show(row[position], own.type)),
      ),
    )}
  />`;

export const fitsGrid = (comparison, across) =>
  comparison.keys.length > 1 && new Set(comparison.pairs.map(({ row }) => row[across])).size <= GRID_COLUMNS_MAX;

/** Whether any cell of the grid has a difference, so that all show theirs. */
export const showsChange = (comparison, measure, down, across) =>
  groups(comparison, comparison.pairs, down)
    .flatMap(([, pairs]) => groups(comparison, pairs, across))
    .some(([, pairs]) => sign(totals(pairs, measure).difference));

/** Shows the differences, or the values for as long as nothing differs. Without `onAsk`, empty cells are no buttons. */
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
  const least = showsChange(comparison, measure, down, across) ? Number.MIN_VALUE : 0;
  const largest = lines
    .flatMap(({ cells }) => cells)
    .reduce((most, cell) => Math.max(most, Math.abs(cell.difference)), least);
  const canAsk = Boolean(onAsk);
  const data = lines.map(({ value, cells }) => ({ value, ...cells.map((cell) => ({ ...cell, largest, canAsk })) }));
  const texts = (position) => lines.map(({ cells }) => gridText(cells[position], largest));
  const columns = labels(headings).map((name, position) => ({
    ...column({ name, type: "numeric" }, position, texts(position)),
    formatter: (cell) => gridCell(cell.getValue(), (condition) => ask.current(condition)),
    headerSort: false,
    cssClass: "heat",
  }));
  const first = column(
    comparison.columns[down],
    "value",
    lines.map(({ value }) => value),
  );
  return html`<${Table} data=${data} columns=${[{ ...first, frozen: true }, ...columns]} />`;
}

const gridText = ({ after, difference }, largest) =>
  largest ? signed(round(difference, 2)) : grouped(round(after, 2));

function gridCell(values, ask) {
  const { before, after, difference, was, is, condition, largest, canAsk } = values;
  if (!is && !canAsk) return element("span", was ? "vanishes" : "", { className: "fall" });
  if (!is) {
    const [text, title] = was
      ? ["vanishes", `It was ${grouped(before)}. Why not now?`]
      : ["why not?", `Why not ${condition}?`];
    return element("button", text, {
      className: was ? "absent vanished" : "absent",
      title,
      onclick: () => ask(condition),
    });
  }
  const title = `baseline ${was ? grouped(before) : "absent"}\nscenario ${grouped(after)}\ndifference ${signed(difference)}`;
  if (!largest) return element("span", gridText(values, largest), { title });
  const className = `${["fall", "quiet", "rise"][sign(difference) + 1]} ${was ? "" : "appeared"}`;
  const cell = element("span", gridText(values, largest), { title, className });
  cell.style.setProperty("--heat", 0.04 + 0.3 * Math.sqrt(Math.abs(difference) / largest));
  return cell;
}
