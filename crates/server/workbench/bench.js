// One capture: its levers and SQL on the left, and what they come to on the right.
import { quoteRelation, useSql } from "./api.js";
import { compare } from "./comparison.js";
import { Editor } from "./editor.js";
import { Levers, classesOf, whatIf } from "./levers.js";
import { SaveScenario, StackScenario } from "./scenarios.js";
import { Problem } from "./parts.js";
import { Compared, Plain } from "./results.js";
import { WhyNot } from "./why-not.js";
import { html, useEffect, useMemo, useState } from "./vendor/libraries.js";

/** `link` is what the page's address holds: the scenario to start from, the levers' positions, and any typed SQL. */
export function Bench({ name, link, onLink }) {
  const capture = quoteRelation(name);
  const description = useSql(`DESCRIBE CAPTURE ${capture}`);
  const classes = useMemo(() => description.result && classesOf(description.result), [description.result]);
  const levered = classes && `${whatIf(classes, link.positions ?? {}, link.base)}SELECT * FROM ${capture}`;
  // Typed SQL runs only when asked to, since a link could hold any.
  const [typed, setTyped] = useState(null);
  const text = link.sql ?? levered ?? "";
  const answer = useSql(typed?.sql ?? levered, typed?.round);
  const [question, setQuestion] = useState(null);
  const [refusal, setRefusal] = useState(null);
  const saved = useSql("SELECT name FROM whatif.scenarios ORDER BY 1", link.base);
  const isWhole = answer.result && asksForAllOf(capture, answer);
  // A result is only ever set against the same query without its scenario. The capture as it stands is its own baseline.
  const baseline = answer.result?.scenario ? answer.result.baseline : isWhole && answer.result;
  const comparison = useMemo(() => baseline && compare(baseline, answer.result), [baseline, answer.result]);

  const run = () => setTyped({ sql: text, round: (typed?.round ?? 0) + 1 });
  function move(positions, base = link.base) {
    setTyped(null);
    setRefusal(null);
    onLink({ positions, base });
  }
  const scenario = answer.result?.scenario?.length ? `WHAT IF (${answer.result.scenario.join(";\n  ")}) ` : "";
  const error = refusal ?? description.error ?? answer.error;
  return html`<main class="bench">
    <div class="side">
      <div class="card levers">
        <header>
          <h2>What if…</h2>
          <${StackScenario}
            names=${saved.result?.rows.flat() ?? []}
            base=${link.base}
            onChoose=${(base) => move(link.positions, base)}
          />
          <button class="link" onClick=${() => move({}, "")}>reset all</button>
        </header>
        ${classes && html`<${Levers} classes=${classes} positions=${link.positions ?? {}} onMove=${move} />`}
      </div>
      <div class="card sql">
        <${Editor} text=${text} onEdit=${(sql) => onLink({ ...link, sql })} onRun=${run} />
        <footer>
          <button class="primary" title="Ctrl-Enter" onClick=${run}>Run</button>
          <${SaveScenario}
            whatIf=${scenario}
            onSaved=${(base) => move({}, base)}
            onError=${setRefusal}
          />
          <${Share} />
          ${text !== (typed?.sql ?? levered ?? "") && html`<span>not run yet</span>`}
        </footer>
      </div>
    </div>
    <div class="results ${answer.isStale && "stale"}">
      ${error && html`<${Problem} error=${error} />`}
      ${answer.result?.notices.map((notice) => html`<p class="quiet" role="status">${notice}</p>`)}
      ${
        comparison
          ? html`<${Compared}
              name=${name}
              comparison=${comparison}
              elapsedMs=${answer.result.elapsedMs}
              onAsk=${isWhole && setQuestion}
            />`
          : answer.result && html`<${Plain} result=${answer.result} />`
      }
    </div>
    ${question && html`<${WhyNot} whatIf=${scenario} capture=${capture} condition=${question} onClose=${() => setQuestion(null)} />`}
  </main>`;
}

/** Whether the answer's rows are the capture's own, all of them, so that `WHY NOT` can speak of one that is missing. */
function asksForAllOf(capture, { sql, result }) {
  const query = (result.scenario ?? []).reduce((rest, statement) => rest.replace(statement, ""), sql);
  return query.match(/^\s*(?:WHAT\s+IF\s*\([\s;]*\)\s*)?SELECT\s+\*\s+FROM\s+(.*?)[\s;]*$/i)?.[1] === capture;
}

function Share() {
  const [copied, setCopied] = useState(null);
  useEffect(() => {
    const timer = setTimeout(() => setCopied(null), 1500);
    return () => clearTimeout(timer);
  }, [copied]);
  const copy = () =>
    navigator.clipboard.writeText(location.href).then(
      () => setCopied("Copied"),
      () => setCopied("Copy the address"),
    );
  return html`<button onClick=${copy}>${copied ?? "Copy link"}</button>`;
}
