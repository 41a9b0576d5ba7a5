// Choosing among the values that were captured, and conditions made of such choices.
import { useSettled, useSql } from "./api.js";
import { Field, Select, named } from "./parts.js";
import { EMPTY_TEXT, equals, isGiven, isText, operators, quote, string } from "./sql.js";
import { html, useId, useState } from "./vendor/libraries.js";

const OPTIONS_MAX = 300;

/** The column's values, each with the first text of its row if it is the key of a table that has one. */
function valuesSql({ name, isKey, home, homeName = name }, prefix) {
  const title = isKey && home.columns?.find(({ type }) => isText(type));
  const key = quote(homeName);
  const label = title ? `CASE WHEN count(*) = 1 THEN min(${quote(title.name)}) END` : "NULL";
  const condition = prefix ? `starts_with(lower(${key}::text), lower(${string(prefix)}))` : `${key} IS NOT NULL`;
  return `SELECT ${key}, ${label} FROM ${home.rows} WHERE ${condition} GROUP BY 1 ORDER BY 1 LIMIT ${OPTIONS_MAX + 1}`;
}

/** A new value for a column. A key that no row has is pointed out, since a join would drop its rows in silence. */
export function NewValue(props) {
  const { column, value, added } = props;
  const { name, type, home, homeName = name, isKey } = column;
  const isAsked = isKey && isGiven(value) && !added.includes(value);
  const found = useSql(
    isAsked && `SELECT 1 FROM ${home.rows} WHERE ${equals({ name: homeName, type }, value)} LIMIT 1`,
    column.round,
  );
  return html`<${Picker} ...${props} /> ${
      !found.isStale &&
      found.result?.rows.length === 0 &&
      html`<p class="caution" role="status">
        No row of ${home.name} has ${homeName} ${value} in this capture, so a join on it finds nothing.
      </p>`
    }`;
}

/** A list if the values are few, and otherwise a field that suggests them. `added` are those that the scenario inserts. */
function Picker({ column, value = "", unset, added = [], onChange }) {
  const [prefix, setPrefix] = useState("");
  const id = useId();
  const isListed = column.values && (column.hasDomain || !column.isKey);
  const all = useSql(!isListed && column.home.rows && valuesSql(column, ""), column.round);
  const settled = useSettled(prefix);
  const matching = useSql(settled && all.result && valuesSql(column, settled), column.round);
  const rows = all.result?.rows ?? column.values?.map((own) => [own]) ?? (all.isStale ? [] : null);
  if (rows && rows.length <= OPTIONS_MAX) {
    const options = rows.map(([own, title]) =>
      own === "" ? [EMPTY_TEXT, "''"] : [own, title ? `${own} · ${title}` : own],
    );
    for (const more of [...added, value])
      if (isGiven(more) && !options.some(([own]) => own === more)) options.push([more, more]);
    const props = { label: column.name, options: [["", unset], ...options], value, onChange };
    return html`<${Select} class=${isGiven(value) && "set"} ...${props} />`;
  }
  const onKeyUp = (event) => setPrefix(event.target.value);
  return html`<${Field} label=${column.name} list=${id} placeholder=${unset} ...${{ value, onChange, onKeyUp }} />
    <datalist id=${id}>
      ${(matching.result?.rows ?? rows)?.map(([own, title]) => html`<option value=${own}>${title}</option>`)}
    </datalist>`;
}

/** `filters` is a list of `{ name, operator, value }`. */
export function Filters({ columns, filters, onChange }) {
  function filter(own, index) {
    const column = columns.find(({ name }) => name === own.name);
    const edit = (parts) => onChange(filters.with(index, { ...own, ...parts }));
    if (!column) return null;
    return html`<span class="filter" key=${`${index} ${own.name}`}>
      <code>${own.name}</code>
      <${Select}
        label="Operator"
        class="operator"
        options=${operators.map((sign) => [sign, sign])}
        value=${own.operator ?? "="}
        onChange=${(operator) => edit({ operator })}
      />
      <${Picker} column=${column} unset="any" value=${own.value} onChange=${(value) => edit({ value })} />
      <button class="icon" aria-label="Remove the filter" onClick=${() => onChange(filters.toSpliced(index, 1))}>
        ×
      </button>
    </span>`;
  }
  if (!columns.length) return null;
  return html`<div class="filters">
    ${filters.map(filter)}
    <${Select}
      label="Add a filter"
      class="add"
      options=${[["", "+ filter"], ...named(columns)]}
      onChange=${(name) => onChange([...filters, { name }])}
    />
  </div>`;
}
