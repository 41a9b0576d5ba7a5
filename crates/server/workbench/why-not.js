// The answer to a why-not question, in a panel of its own.
import { records, useSql } from "./api.js";
import { Problem } from "./parts.js";
import { html } from "./vendor/libraries.js";

const VERDICTS = {
  explained: "It would be there without",
  present: "The row is there.",
  no_source: "No relaxing of the query produces it.",
};

export function WhyNot({ whatIf, capture, condition, onClose }) {
  const { result, error, isStale } = useSql(`${whatIf}WHY NOT ${capture} WHERE ${condition}`);
  return html`<aside class="card why-not ${isStale && "stale"}" aria-label="Why not">
    <header>
      <h2>Why not</h2>
      <button class="link" onClick=${onClose}>close</button>
    </header>
    <code class="question">${condition}</code>
    ${error && html`<${Problem} error=${error} />`} ${result && records(result).map(explanation)}
  </aside>`;
}

const explanation = ({ verdict, operators, detail, relaxed_sql }) =>
  html`<section>
    <h3>
      ${VERDICTS[verdict]} ${JSON.parse(operators ?? "[]").map((name) => html` <code class="operator">${name}</code>`)}
    </h3>
    <p class="detail">${detail}</p>
    ${
      relaxed_sql &&
      html`<details>
        <summary>The relaxed query</summary>
        <pre>${relaxed_sql}</pre>
      </details>`
    }
  </section>`;
