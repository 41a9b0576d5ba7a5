// The controls of a step that moves a declared class.
import { fromDigits, grouped, plainest, scaleOf, toDigits, ungrouped } from "../decimal.js";
import { Field } from "../parts.js";
import { Filters, NewValue } from "../picker.js";
import { isDecimal, isGiven, placesOf } from "../sql.js";
import { html } from "../vendor/libraries.js";
import { isProportional, isQuantity } from "./steps.js";

const PERCENT_MAX = 50;
/** Rounding a value of so many last places changes it by a twentieth of a percent at most. */
const SLIGHT_FROM_UNITS = 1000;

function controlOf(step, column, line) {
  if (line.action === "insert") return Plain;
  if (isProportional(step, column, line)) return Percent;
  return isQuantity(column) ? Quantity : NewValue;
}

export function Lever({ step, line, edit, inserted }) {
  function control(column) {
    const part = isProportional(step, column, line) ? "percent" : "to";
    const value = step[part][column.name];
    // A column has one value, so none is left behind the one that is shown.
    function propsOf(moved) {
      const set = (own, value) => ({ ...step[own], [column.name]: own === moved ? value : undefined });
      const onChange = (own) => edit({ to: set("to", own), percent: set("percent", own) });
      return { column, value: step[moved][column.name], onChange };
    }
    const Control = controlOf(step, column, line);
    // Without the column's bounds, nothing tells a price from a fraction.
    const hasBoth = line.action === "update" && isQuantity(column) && column.least === null;
    return html`<div class="control ${isGiven(value) && "set"}">
      <code title=${column.name}>${column.name}</code>
      ${
        hasBoth
          ? html`<${Percent} unset="by %" ...${propsOf("percent")} /><span class="quiet">or set it to</span>
              <${Field}
                label=${`${column.name}, exactly`}
                value=${step.to[column.name]}
                onChange=${propsOf("to").onChange}
              />`
          : html`<${Control} unset=${column.default ?? "as is"} added=${inserted(column)} ...${propsOf(part)} />`
      }
      ${isGiven(value) && html`<${Rounding} column=${column} values=${part === "to" && [value]} />`}
    </div>`;
  }
  return html`${line.set.map(control)}
    <${Filters} columns=${line.by} filters=${step.filters} onChange=${(filters) => edit({ filters })} />
    ${line.scope && html`<code class="quiet">only where ${line.scope}</code>`}`;
}

/** Says so if a column's type rounds these `values`. Without any, they are proportions of its own. */
export function Rounding({ column: { name, type, least }, values }) {
  const places = placesOf(type);
  const isRounded = (value) => isDecimal(ungrouped(value)) && scaleOf(plainest(value)) > places;
  if (places === undefined || (values && !values.some(isRounded))) return null;
  const holds = places ? `${places} decimal ${places === 1 ? "place" : "places"}` : "whole numbers";
  const isSlight = !values && places > 0 && Math.abs(least) * 10 ** places >= SLIGHT_FROM_UNITS;
  return html`<p class=${isSlight ? "quiet" : "caution"}>${name} holds ${holds}, so each new value is rounded.</p>`;
}

const Slider = ({ column, onChange, ...range }) =>
  html`<input type="range" aria-label=${column.name} onInput=${(event) => onChange(event.target.value)} ...${range} />`;

function Percent({ column, value = "", unset, onChange }) {
  const shown = isDecimal(value) ? `${value > 0 ? "+" : ""}${grouped(String(value))}%` : value;
  const read = (typed) => ungrouped(typed.replace(/[+%\s]/g, "")).replace(/^-?(?=\.)/, "$&0");
  return html`<${Slider}
      column=${column}
      min=${-PERCENT_MAX}
      max=${PERCENT_MAX}
      value=${value || 0}
      onChange=${onChange}
    />
    <${Field}
      label=${`${column.name}, in percent`}
      class="figure"
      placeholder=${unset}
      aria-invalid=${isGiven(value) && !isDecimal(value)}
      value=${shown}
      onChange=${(typed) => onChange(read(typed))}
    />`;
}

const Plain = ({ column, value, onChange }) =>
  html`<${Field} label=${column.name} placeholder=${column.type} value=${value} onChange=${onChange} />`;

/** The least and greatest value that a quantity's slider offers. A fraction may well go beyond what the data holds. */
export function rangeOf({ least, greatest, default: initial }) {
  if (!isDecimal(least) || !isDecimal(greatest)) return null;
  const scale = Math.max(scaleOf(least), scaleOf(greatest));
  const top = scale && Number(greatest) < 1 && initial === null ? "1" : greatest;
  return { scale, min: toDigits(least, scale), max: toDigits(top, scale) };
}

/** The slider counts the column's last places from its least value. */
function Quantity(props) {
  const { column, value, unset, onChange } = props;
  const range = rangeOf(column);
  if (!range) return Plain(props);
  const at = [value, column.default].find(isDecimal) ?? column.least;
  return html`<${Slider}
      column=${column}
      min="0"
      max=${String(range.max - range.min)}
      value=${Math.round((at - column.least) * 10 ** range.scale)}
      onChange=${(places) => onChange(fromDigits(range.min + BigInt(Number(places)), range.scale))}
    />
    <${Field}
      label=${`${column.name}, exactly`}
      class="figure"
      placeholder=${unset}
      value=${value}
      onChange=${onChange}
    />`;
}
