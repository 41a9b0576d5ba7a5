// A result's rows as they are, with every digit.
import { compare, grouped } from "./decimal.js";
import { isFigure, isFloat, isNumber } from "./sql.js";
import { Tabulator, html, useEffect, useMemo, useRef } from "./vendor/libraries.js";

const CHARACTER_PX = 7.8;
const PADDING_PX = 17;
const TEXT_PX_MAX = 900;
const ROWS_IN_VIEW = 18;

/** Rebuilt only when the columns change, so that new values keep the scroll and the sort. */
function Table({ columns, rows }) {
  // Only a table of a fixed height draws just the rows that are in view.
  const height = rows.length > ROWS_IN_VIEW && 480;
  const shape = JSON.stringify([columns, height]);
  const [parent, built] = [useRef(), useRef()];
  useEffect(() => {
    const options = {
      columns,
      layout: "fitColumns",
      height,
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

const isAmount = ({ name, type, role }) => isNumber(type) && role !== "key" && !/(^|_)(id|key|code|year)$/.test(name);

/** NaN comes after all numbers, and NULL after that. */
const compareFloats = (a, b) => (a === null) - (b === null) || (a === "NaN") - (b === "NaN") || Math.sign(a - b) || 0;

const show = (value, field) => (value !== null && isAmount(field) ? grouped(value) : value);

/** Wide enough for its longest value, since a number that is cut off reads as another. */
function column(own, field, rows) {
  const { name, type } = own;
  const longest = rows.reduce((most, row) => (row[field]?.length > most.length ? row[field] : most), "null");
  const width = Math.max(show(longest, own).length, name.length + 1) * CHARACTER_PX + PADDING_PX;
  const align = isFigure(type) ? "right" : "left";
  return {
    field: String(field),
    title: encodeURIComponent(name),
    titleFormatter: () => element("span", name),
    formatter: (cell) =>
      element("span", show(cell.getValue(), own) ?? "null", {
        className: cell.getValue() === null ? "quiet" : "",
        title: width > TEXT_PX_MAX ? cell.getValue() : "",
      }),
    minWidth: isFigure(type) ? width : Math.min(width, TEXT_PX_MAX),
    sorter: isNumber(type) ? compare : isFloat(type) ? compareFloats : "string",
    hozAlign: align,
    headerHozAlign: align,
  };
}

export function Rows({ result: { columns, rows } }) {
  const described = useMemo(() => columns.map((own, place) => column(own, place, rows)), [columns, rows]);
  return html`<${Table} rows=${rows} columns=${described} />`;
}
