// What lies behind a cell: the records that fed it, or why it is not there.
import { Switch } from "../parts.js";
import { joined, string, text, whatIf } from "../sql.js";
import { Rows } from "../tables.js";
import { html, useLayoutEffect, useRef, useState } from "../vendor/libraries.js";
import { View } from "./view.js";

const SOURCES_MAX = 100;
const VERDICTS = {
  explained: "It would be there without",
  present: "The row is there.",
  no_source: "No relaxing of the query produces it.",
};

export function Evidence({ capture, statements, onKeys, onFigures, round, cell, onClose }) {
  const [chosen, setChosen] = useState();
  const panel = useRef();
  useLayoutEffect(() => {
    const opener = document.activeElement;
    panel.current.focus();
    return () => opener.focus();
  }, [cell]);
  // These questions would hold the scenario's figures to the filters, and not the baseline's.
  const isWider = statements.length > 0 && onFigures.length > 0;
  const condition = [...cell.conditions, ...onKeys, ...(isWider ? [] : onFigures)].join(" AND ") || "true";
  const rest = [condition, ...(statements.length ? [joined(statements)] : [])].map(text).join(", ");
  const table = capture.tables.find(({ name }) => name === chosen) ?? capture.tables[0];
  const whyNot = `SELECT * FROM why_not(${string(capture.relation)}, ${rest})`;
  const steps = `${whatIf(statements)} COMPARE STEPWISE SELECT count(*) AS size FROM ${capture.relation} WHERE ${condition}`;
  const sources =
    table &&
    `SELECT * FROM sources(${string(capture.relation)}, ${string(table.relation)}, ${rest}) LIMIT ${SOURCES_MAX}`;
  const tables = html`<${Switch}
    options=${capture.tables.map(({ name }) => name)}
    value=${table?.name}
    onChange=${setChosen}
  />`;
  return html`<aside
    class="evidence"
    tabindex="-1"
    ref=${panel}
    onKeyDown=${(event) => event.key === "Escape" && onClose()}
  >
    <header><code>${condition}</code><button class="icon" aria-label="Close" onClick=${onClose}>×</button></header>
    ${isWider && html`<p class="caution" role="status">This is for the whole cell, without the filter ${onFigures.join(" AND ")}.</p>`}
    ${cell.hasVanished && html`<${View} title="Why it vanishes" question=${{ sql: steps }} round=${round} draw=${culprit} />`}
    ${
      cell.isMissing
        ? (!cell.hasVanished || /\bWHY\s+NOT\b/i.test(capture.definition)) &&
          html`<${View}
            key="why not"
            title="Why not"
            question=${{ sql: whyNot }}
            round=${round}
            draw=${(rows) => rows.filter(({ verdict }) => !cell.hasVanished || verdict === "explained").map(explanation)}
          />`
        : html`<${View}
            key="sources"
            title="Records that fed it"
            question=${{ sql: sources }}
            round=${round}
            controls=${tables}
            draw=${listed}
          />`
    }
    ${!cell.isMissing && !table && html`<p class="quiet">None of the capture's tables is there for you to read.</p>`}
  </aside>`;
}

function culprit(steps) {
  const last = steps.findLast(({ size_before, size_after }) => size_before !== "0" && size_after === "0");
  return (
    last &&
    html`<div class="explanation">
      <h3>Its last row goes with <code>${last.statement}</code></h3>
    </div>`
  );
}

const listed = (rows, _, result) =>
  html`<${Rows} result=${result} />
    <p class="quiet">${rows.length < SOURCES_MAX ? `All ${rows.length}.` : `The first ${SOURCES_MAX}.`}</p>`;

const explanation = ({ verdict, operators, detail, relaxed_sql }) =>
  html`<div class="explanation">
    <h3>
      ${VERDICTS[verdict]} ${JSON.parse(operators ?? "[]").map((name) => html` <code class="relaxed">${name}</code>`)}
    </h3>
    <p>${detail}</p>
    ${
      relaxed_sql &&
      html`<details>
        <summary>The relaxed query</summary>
        <pre>${relaxed_sql}</pre>
      </details>`
    }
  </div>`;
