// Choosing among the values that exist, and conditions made of such choices.
import { useSettled, useSql } from "./api.js";
import { Field, Select, named } from "./parts.js";
import { isGiven, isText, operators, quote, string } from "./sql.js";
import { html, useId, useState } from "./vendor/libraries.js";

const OPTIONS_MAX = 300;

/** The column's values, each with the first text of its row if it is the key of a table that has one. */
function valuesSql({ name, isKey, home }, prefix) {
  const title = isKey && home.columns?.find(({ type }) => isText(type));
  const key = quote(name);
  const label = title ? `CASE WHEN count(*) = 1 THEN min(${quote(title.name)}) END` : "NULL";
  const condition = prefix ? `starts_with(lower(${key}::text), lower(${string(prefix)}))` : `${key} IS NOT NULL`;
  return `SELECT ${key}, ${label} FROM ${home.relation} WHERE ${condition} GROUP BY 1 ORDER BY 1 LIMIT ${OPTIONS_MAX + 1}`;
}

/** A list if the values are few, and otherwise a field that suggests them. Those who may not read the table can still type. */
export function Picker({ column, value = "", unset, onChange }) {
  const [prefix, setPrefix] = useState("");
  const id = useId();
  const isListed = column.values && (column.hasDomain || !column.isKey);
  const all = useSql(!isListed && column.home.relation && valuesSql(column, ""));
  const settled = useSettled(prefix);
  const matching = useSql(settled && all.result && valuesSql(column, settled));
  const rows = all.result?.rows ?? column.values?.map((own) => [own]) ?? (all.isStale ? [] : null);
  if (rows && rows.length <= OPTIONS_MAX) {
    const options = rows.map(([own, title]) => [own, title ? `${own} · ${title}` : own]);
    if (isGiven(value) && !rows.some(([own]) => own === value)) options.push([value, value]);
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
