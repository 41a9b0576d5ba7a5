// A result's rows as they are, with every digit.
import { compare, grouped } from "./decimal.js";
import { isNumber } from "./sql.js";
import { Tabulator, html, useEffect, useRef } from "./vendor/libraries.js";

const CHARACTER_PX = 7.8;
const PADDING_PX = 17;

/** Rebuilt only when the columns change, so that new values keep the scroll and the sort. */
function Table({ columns, rows }) {
  const shape = JSON.stringify(columns);
  const [parent, built] = [useRef(), useRef()];
  useEffect(() => {
    const options = {
      columns,
      layout: "fitColumns",
      maxHeight: 480,
      nestedFieldSeparator: false,
      placeholder: "No rows",
    };
    const table = new Tabulator(parent.current.appendChild(document.createElement("div")), options);
    const ready = (built.current = new Promise((resolve) => table.on("tableBuilt", () => resolve(table))));
    return () => ready.then(() => (table.destroy(), table.element.remove()));
  }, [shape]);
  const fill = (table) => table.destroyed || table.replaceData(rows.map((row) => ({ ...row })));
  useEffect(() => void built.current.then(fill), [shape, rows]);
  return html`<div class="table" ref=${parent}></div>`;
}

/** Tabulator takes strings for HTML, so everything is given to it as an element. */
function element(tag, textContent, properties = {}) {
  return Object.assign(document.createElement(tag), { textContent }, properties);
}

const isAmount = ({ name, type }) => isNumber(type) && !/(^|_)(id|key|code|year)$/.test(name);

const show = (value, field) => (value !== null && isAmount(field) ? grouped(value) : value);

/** Wide enough for all of `texts`, since a number that is cut off reads as another. */
function column({ name, type }, field, texts) {
  const width = (text) => text.length - (text.match(/[,. ]/g)?.length ?? 0) / 2;
  const characters = texts.reduce((most, text) => Math.max(most, width(text ?? "null")), name.length + 1);
  const align = isNumber(type) ? "right" : "left";
  return {
    field: String(field),
    title: encodeURIComponent(name),
    titleFormatter: () => element("span", name),
    formatter: (cell) =>
      element("span", show(cell.getValue(), { name, type }) ?? "null", {
        className: cell.getValue() === null ? "quiet" : "",
      }),
    minWidth: characters * CHARACTER_PX + PADDING_PX,
    sorter: isNumber(type) ? compare : "string",
    hozAlign: align,
    headerHozAlign: align,
  };
}

export const Rows = ({ result: { columns, rows } }) =>
  html`<${Table}
    rows=${rows}
    columns=${columns.map((own, position) =>
      column(
        own,
        position,
        rows.map((row) => show(row[position], own)),
      ),
    )}
  />`;
