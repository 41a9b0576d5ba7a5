// Controls made from a capture's declared classes, and the statements that their positions stand for.
//
// The positions are one object: for each class's text, `{ to, percent, where, isOn }`, the first three by column.
import { isNumber, literal, quote, quoteRelation, records } from "./api.js";
import { fromDigits, grouped, scaleOf, signed, toDigits } from "./decimal.js";
import { html } from "./vendor/libraries.js";

const PERCENT_MAX = 50;
const FILTERS_SHOWN_MAX = 4;

/** From the rows of DESCRIBE CAPTURE. */
export function classesOf(description) {
  return [...Map.groupBy(records(description), (row) => row.class)].map(([text, rows]) => {
    const columns = rows.map((row) => ({ ...row, name: row.column, values: row.values && JSON.parse(row.values) }));
    const { action, table, scope } = rows[0];
    const [set, by] = ["set", "by"].map((use) => columns.filter((column) => column.use === use));
    return { text, action, table, scope, set, by };
  });
}

/** A price is best changed in proportion. A key, a name or a rate that is mostly zero is best set outright. */
const isProportional = ({ type, least, greatest }, { action }) =>
  action === "update" &&
  type.startsWith("numeric") &&
  !(Number(least) === 0 && Number(greatest) <= 1 && scaleOf(greatest ?? "0") <= 3);

const isChosen = (value) => value !== undefined && value !== "";

/** A position of "" is no choice, so this stands for the empty text when that is picked. No real text has a zero byte. */
const EMPTY_TEXT = "\0";
const chosenLiteral = (value, type) => literal(value === EMPTY_TEXT ? "" : value, type);

function statement(line, { to = {}, percent = {}, where = {}, isOn } = {}) {
  const conditions = line.by
    .filter(({ name }) => isChosen(where[name]))
    .map(({ name, type, values }) => `${quote(name)} ${values ? "=" : "<="} ${chosenLiteral(where[name], type)}`);
  if (line.scope) conditions.push(/\bor\b/i.test(line.scope) ? `(${line.scope})` : line.scope);
  const filter = conditions.length ? `\n    WHERE ${conditions.join(" AND ")}` : "";
  const assignments = line.set.flatMap(({ name, type }) => {
    if (isChosen(to[name])) return `${quote(name)} = ${chosenLiteral(to[name], type)}`;
    const change = Math.trunc(Number(percent[name]));
    return change ? `${quote(name)} = ${quote(name)} * ${fromDigits(BigInt(100 + change), 2)}` : [];
  });
  if (line.action === "delete") return isOn && `DELETE FROM ${quoteRelation(line.table)}${filter}`;
  if (!assignments.length) return null;
  if (line.action === "set") return `SET $${line.set[0].name} = ${chosenLiteral(to[line.set[0].name], line.set[0].type)}`;
  if (line.action === "update") return `UPDATE ${quoteRelation(line.table)} SET ${assignments.join(", ")}${filter}`;
  const given = line.set.filter(({ name }) => isChosen(to[name]));
  const values = given.map(({ name, type }) => chosenLiteral(to[name], type));
  return `INSERT INTO ${quoteRelation(line.table)} (${given.map(({ name }) => quote(name)).join(", ")})\n    VALUES (${values.join(", ")})`;
}

/** `WHAT IF (…)`, on top of the named scenario `base`; or nothing for the baseline. */
export function whatIf(classes, positions, base) {
  const statements = classes.map((line) => statement(line, positions[line.text])).filter(Boolean);
  if (base) statements.unshift(`SCENARIO ${quote(base)}`);
  return statements.length ? `WHAT IF (\n  ${statements.join(";\n  ")}\n) ` : "";
}

export function Levers({ classes, positions, onMove }) {
  if (!classes.length) return html`<p class="quiet">This capture declares nothing that may change.</p>`;
  return classes.map(
    (line) =>
      html`<${Lever}
        line=${line}
        position=${positions[line.text] ?? {}}
        onMove=${(position) => onMove({ ...positions, [line.text]: position })}
      />`,
  );
}

function Lever({ line, position, onMove }) {
  const isOn = Boolean(statement(line, position));
  const bind = (part, { name }) => ({
    value: position[part]?.[name],
    onChange: (value) => onMove({ ...position, [part]: { ...position[part], [name]: value } }),
  });
  const title = { update: "Change", delete: "Remove", insert: "Add to", set: "Parameter" }[line.action];
  const filters = line.by.filter(
    ({ values, type, least }) => values || (line.by.length === 1 && isNumber(type) && least),
  );
  const control = (column) =>
    isProportional(column, line)
      ? html`<${Percent} column=${column} ...${bind("percent", column)} />`
      : html`<${Choice} column=${column} unset=${column.default ?? "as is"} ...${bind("to", column)} />`;
  const heading = html`<span title=${line.text}>${title} <b>${line.table}</b></span>
    ${isOn && html`<button class="link" onClick=${() => onMove({})}>reset</button>`}`;
  if (line.action === "insert") {
    return html`<details class="lever ${isOn && "on"}">
      <summary>${heading}</summary>
      ${line.set.map((column) => html`<${Field} column=${column} unset=${column.type} ...${bind("to", column)} />`)}
    </details>`;
  }
  return html`<section class="lever ${isOn && "on"}">
    <header>
      ${heading}
      ${
        line.action === "delete" &&
        html`<input
          type="checkbox"
          role="switch"
          aria-label=${`Remove ${line.table}`}
          checked=${isOn}
          onChange=${() => onMove({ ...position, isOn: !isOn })}
        />`
      }
    </header>
    ${line.set.map(control)}
    <div class="filters">
      ${filters.slice(0, FILTERS_SHOWN_MAX).map((column) => html`<${Filter} column=${column} ...${bind("where", column)} />`)}
      ${line.scope && html`<code title="The class's scope">${line.scope}</code>`}
    </div>
  </section>`;
}

const Control = ({ name, shown, isSet, children }) =>
  html`<label class="control ${isSet && "set"}"
    ><span>${name}</span>${children}${shown && html`<output>${shown}</output>`}</label
  >`;

const Percent = ({ column, value = 0, onChange }) =>
  html`<${Control} name=${column.name} isSet=${value} shown=${value ? `${signed(String(value))}%` : "as is"}>
    <input
      type="range"
      min=${-PERCENT_MAX}
      max=${PERCENT_MAX}
      value=${value}
      onInput=${(event) => onChange(event.target.valueAsNumber)}
    />
  <//>`;

/** A slider over the column's values, a picker, or a field, whichever fits what is known of them. */
function Choice(props) {
  const { column, value, unset, onChange } = props;
  const { name, type, least, greatest, values } = column;
  if (values && (column.default !== null || !type.startsWith("numeric"))) {
    return html`<${Control} name=${name} isSet=${isChosen(value)}><${Picker} ...${props} /><//>`;
  }
  if (!isNumber(type) || least === null) return html`<${Field} ...${props} />`;
  const scale = Math.max(scaleOf(least), scaleOf(greatest));
  // A fraction may well go beyond what the data holds.
  const top = scale && Number(greatest) < 1 && column.default === null ? "1" : greatest;
  const [min, max, at] = [least, top, isChosen(value) ? value : (column.default ?? least)].map((text) =>
    String(toDigits(text, scale)),
  );
  return html`<${Control} name=${name} isSet=${isChosen(value)} shown=${isChosen(value) ? grouped(value) : unset}>
    <input
      type="range"
      min=${min}
      max=${max}
      value=${at}
      onInput=${(event) => onChange(fromDigits(BigInt(event.target.valueAsNumber), scale))}
    />
  <//>`;
}

const Field = ({ column, value = "", unset, onChange }) =>
  html`<${Control} name=${column.name} isSet=${isChosen(value)}>
    <input type="text" placeholder=${unset} value=${value} onChange=${(event) => onChange(event.target.value)} />
  <//>`;

const Picker = ({ column, value = "", unset, onChange }) =>
  html`<select
    aria-label=${column.name}
    class=${isChosen(value) && "set"}
    value=${value}
    onChange=${(event) => onChange(event.target.value)}
  >
    <option value="">${unset}</option>
    ${column.values.map((option) => html`<option value=${option === "" ? EMPTY_TEXT : option}>${option === "" ? "''" : option}</option>`)}
  </select>`;

const Filter = (props) =>
  props.column.values
    ? html`<${Picker} unset=${`any ${props.column.name}`} ...${props} />`
    : html`<input
        type="number"
        placeholder=${`${props.column.name} up to`}
        aria-label=${`${props.column.name} up to`}
        value=${props.value}
        onInput=${(event) => props.onChange(event.target.value)}
      />`;
