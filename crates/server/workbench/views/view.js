// A view is one SQL statement and a drawing of its rows. So whatever it compares comes from one snapshot, the server does
// all adding up, and the analyst can take the statement elsewhere.
//
// To add one, write a function from the bench's scope to a question, `{ sql, …what the drawing must know }`, give it to
// `View` with a drawing, and list it in bench.js. If it asks other scenarios than the draft's, name those in its `trials` (filters.js).
import { records, useAnswer } from "../api.js";
import { amount, change, grouped, tone } from "../decimal.js";
import { Editor } from "../editor.js";
import { Copy, Export, Problem, elapsed } from "../parts.js";
import { isFloat, joined, quote, string, text, where } from "../sql.js";
import { html, useMemo, useState } from "../vendor/libraries.js";

/** The capture under these statements, as an item of `FROM`. */
export const under = ({ relation }, statements) =>
  statements.length ? `what_if(${string(relation)}, ${text(joined(statements, "    "))})` : relation;

/** A capture without numbers has its rows counted. */
export const totalOf = (measure) =>
  measure ? `sum(${quote(measure.name)}${isFloat(measure.type) ? "::numeric" : ""})` : "count(*)";

export const nameOf = (measure) => measure?.name ?? "rows";

export const totalSql = ({ capture, measure, conditions }, from = capture.relation) =>
  `SELECT ${totalOf(measure)} AS total FROM ${from}${where(conditions)}`;

/**
 * The query `sides`: for each list of statements, the capture's totals by `keys`, which maps aliases to columns. Sides are
 * stacked and not joined, so NULL keys meet, and a row that only one side has is kept.
 */
export function sidesSql({ capture, measure, conditions }, keys, sides) {
  const groups = Object.entries(keys).map(([alias, { name }]) => `${quote(name)} AS ${alias}, `);
  const grouping = groups.length ? ` GROUP BY ${groups.map((_, index) => index + 2).join(", ")}` : "";
  const side = (statements, index) =>
    `  SELECT ${index} AS side, ${groups.join("")}${totalOf(measure)} AS total, count(*) AS size
  FROM ${under(capture, statements)}${where(conditions)}${grouping}`;
  return `sides AS (\n${sides.map(side).join("\n  UNION ALL\n")}\n)`;
}

export const onSide = (index, column = "total") => `sum(${column}) FILTER (WHERE side = ${index})`;

/** `draw` is given the rows as records, the question that they answer, and the bare result. */
export function View({ title, question, round, controls, draw }) {
  const answer = useAnswer(question, round);
  const { result, asked } = answer;
  // A lever's move redraws the page before there is a new answer, and that must not cost a large grid's time.
  const drawing = useMemo(() => result && draw(records(result), asked, result), [result]);
  return html`<${Frame} title=${title} answer=${answer} controls=${controls}>${drawing}<//>`;
}

export function Frame({ title, answer, controls, children }) {
  const { asked, result, error, isStale, retry, cancel } = answer;
  const [isOpen, setOpen] = useState(false);
  return html`<section class="card view" aria-label=${title} aria-busy=${Boolean(isStale)}>
    <header>
      <h2>${title}</h2>
      ${isStale && html`<button class="late" onClick=${cancel}>Cancel</button>`} ${controls}
      ${result && html`<span class="quiet elapsed" title="The server's time">${elapsed(result)}</span>`}
      ${error && html`<button onClick=${retry}>Try again</button>`}
      ${asked && html`<button aria-expanded=${isOpen} onClick=${() => setOpen(!isOpen)}>SQL</button>`}
    </header>
    ${
      isOpen &&
      asked &&
      html`<div class="night">
        <${Editor} label="The view's statement" text=${asked.sql} error=${error} />
        <footer>
          <${Copy}
            label="Copy SQL"
            text=${() => asked.sql}
          />${result && html`<${Export} ...${answer} whole=${asked.whole} />`}
        </footer>
      </div>`
    }
    <div class="drawing ${isStale && "stale"}">
      <${Problem} error=${error} />${children}${isStale && !asked && html`<div class="waiting"></div>`}
    </div>
  </section>`;
}

const exactly = (value) => (value === null ? undefined : grouped(value));

export const Amount = ({ value }) => html`<td title=${exactly(value)}>${amount(value)}</td>`;

export const Change = ({ value, unit = "" }) =>
  html`<td class=${tone(value)} title=${exactly(value)}>${change(value)}${value !== null && unit}</td>`;

export const keyText = (value) => value ?? "null";
