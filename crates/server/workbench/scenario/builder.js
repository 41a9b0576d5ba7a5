// The scenario's steps, each with what the server says of it: the rows that it touches, its error, or that it is rerun.
import { NO_IMPACT, run, useAction, useSettled, useTries } from "../api.js";
import { grouped } from "../decimal.js";
import { Editor } from "../editor.js";
import { Busy, Cautions, Copy, Problem, Select, named } from "../parts.js";
import { whatIf } from "../sql.js";
import { html, useEffect, useState } from "../vendor/libraries.js";
import { Lever } from "./levers.js";
import { Save } from "./saved.js";
import { Sheet, newSheet, takesSheet } from "./sheet.js";
import { classOf, insertedBy, newLever, statementOf, unfinished } from "./steps.js";

const VERBS = { update: "Change", delete: "Remove", insert: "Add to", set: "Set" };

const subjectOf = (line) => line.table ?? `$${line.set[0].name}`;

/**
 * Asks for no rows under the first statement, then under the first two, and so on. Whatever the server says of one
 * beginning and not of the one before is about its last statement. Gives a report for each, up to the first error.
 */
function useReports(statements, capture, round) {
  const wanted = JSON.stringify([statements, round]);
  const settled = useSettled(wanted);
  const [known, setKnown] = useState({ reports: [] });
  const tries = useTries(known.reports.some(({ error }) => error));
  async function ask(signal) {
    const [asked] = JSON.parse(settled);
    const reports = [];
    let before = { counts: [], lines: [], doubts: [] };
    for (let length = 1; length <= asked.length && !reports.at(-1)?.error; length++) {
      const sql = `SET count_changes = on; ${whatIf(asked.slice(0, length))} SELECT FROM ${capture.relation} LIMIT 0`;
      const { notices = [], error } = await run(sql, signal).catch((failure) => ({ error: failure }));
      if (signal.aborted) return;
      const found = (pattern) => notices.flatMap((notice) => notice.match(pattern)?.[1] ?? []);
      const counts = found(/ changes (\d+|no) rows?/).map((count) => count.replace("no", "0"));
      const lines = found(/ in ALLOW: (.*)$/s);
      const missing = lines.filter((line) => !before.lines.includes(line));
      const doubts = found(NO_IMPACT);
      const cautions = doubts.filter((doubt) => !before.doubts.includes(doubt));
      reports.push({ error, counts: counts.slice(before.counts.length), missing, cautions });
      before = { counts, lines, doubts };
    }
    setKnown({ reports, asked: settled });
  }
  useEffect(() => {
    const control = new AbortController();
    ask(control.signal);
    return () => control.abort();
  }, [settled, tries]);
  return { reports: known.reports, isStale: known.asked !== wanted };
}

export function Builder({ capture, catalog, reload, draft, edit, statements, round }) {
  const { steps } = draft;
  const { reports, isStale } = useReports(statements, capture, round);
  const active = steps.filter((step) => statementOf(step, capture));
  const add = (step) => edit({ steps: [...steps, { id: Math.random(), ...step }] });
  const link = () =>
    `${location.origin}${location.pathname}#${encodeURIComponent(JSON.stringify({ capture: capture.name, draft }))}`;
  const step = (own, index) =>
    html`<${Step}
      key=${own.id}
      step=${own}
      number=${index + 1}
      inserted=${insertedBy(steps, capture)}
      report=${{ ...reports[active.indexOf(own)], isStale }}
      edit=${(parts) => edit({ steps: steps.with(index, { ...own, ...parts }) })}
      onRaise=${index > 0 && (() => edit({ steps: steps.toSpliced(index - 1, 2, own, steps[index - 1]) }))}
      onRemove=${() => edit({ steps: steps.toSpliced(index, 1) })}
      ...${{ capture, catalog, reload, round }}
    />`;
  const offer = (line) =>
    html`<button title=${line.text} onClick=${() => add(newLever(line))}>
      ${VERBS[line.action]} <b>${subjectOf(line)}</b>
      ${line.action === "update" && html` <span class="quiet">${line.set.map(({ name }) => name).join(", ")}</span>`}
    </button>`;
  const offerSheet = (line) =>
    html`<button title=${line.text} onClick=${() => add(newSheet(line))}>Sheet for <b>${line.table}</b></button>`;
  return html`<div class="side">
    <section class="card steps" aria-label="Scenario">
      <header>
        <h2>What if…</h2>
        ${steps.length > 0 && html`<button class="link" onClick=${() => edit({ steps: [] })}>clear</button>`}
      </header>
      ${steps.map(step)}
      <div class="offers" role="group" aria-label="Add a statement">
        <h3>Add a statement</h3>
        ${capture.classes.map(offer)} ${capture.classes.filter(takesSheet).map(offerSheet)}
        <button onClick=${() => add({ kind: "typed" })}>Any SQL</button>
        ${
          catalog.scenarios.length > 0 &&
          html`<${Select}
            label="A saved scenario"
            options=${[["", "A saved scenario"], ...named(catalog.scenarios)]}
            onChange=${(name) => add({ kind: "saved", name })}
          />`
        }
      </div>
    </section>
    ${
      statements.length > 0 &&
      html`<section class="card night">
        <${Editor} label="The scenario" text=${whatIf(statements)} />
        <footer>
          <${Save} obstacle=${unfinished(steps, capture)} ...${{ statements, edit, catalog, reload }} />
          <${Copy} label="Copy link" text=${link} />
        </footer>
      </section>`
    }
  </div>`;
}

function Step({ step, number, report, edit, onRaise, onRemove, inserted, capture, catalog, reload, round }) {
  const line = classOf(step, capture);
  const ofClass = (verb, Body) =>
    line
      ? [verb, subjectOf(line), html`<${Body} ...${{ step, line, edit, inserted, capture, round }} />`]
      : ["Left out", "", html`<p class="quiet">The capture no longer declares <code>${step.class}</code>.</p>`];
  const [verb, subject, body] = {
    lever: () => ofClass(VERBS[line?.action], Lever),
    sheet: () => ofClass("Sheet for", Sheet),
    typed: () => ["Any", "SQL", html`<${Typed} ...${{ step, edit, catalog }} />`],
    saved: () => [
      "Scenario",
      step.name,
      html`<code class="quiet">${catalog.scenarios.find(({ name }) => name === step.name)?.statements}</code>`,
    ],
  }[step.kind]();
  const { counts = [], missing = [], cautions = [], error, isStale } = report;
  const touched = `${counts.map(grouped).join(" + ")} ${String(counts) === "1" ? "row" : "rows"}`;
  return html`<section
    class="step ${statementOf(step, capture) && "on"} ${step.isOff && "off"}"
    aria-label=${`Statement ${number}`}
  >
    <header>
      <span class="number">${number}</span><span class="title">${verb} <b>${subject}</b></span>
      ${counts.length > 0 && html`<span class="touched ${isStale && "stale"}" title="The rows that it changes">${touched}</span>`}
      ${onRaise && html`<button class="icon" aria-label="Move up" title="Move up" onClick=${onRaise}>↑</button>`}
      <input
        type="checkbox"
        role="switch"
        aria-label="Applied"
        checked=${!step.isOff}
        onChange=${() => edit({ isOff: !step.isOff })}
      />
      <button class="icon" aria-label="Remove" title="Remove" onClick=${onRemove}>×</button>
    </header>
    ${body}
    <${Problem} error=${error} />
    ${!isStale && html`<${Cautions} texts=${cautions} />`}
    ${missing.length > 0 && html`<${Rerun} lines=${missing} capture=${capture} reload=${reload} />`}
  </section>`;
}

function Typed({ step, edit, catalog }) {
  const text = step.typing ?? step.sql ?? "";
  const apply = () => edit({ sql: text, typing: undefined });
  return html`<div class="night">
    <${Editor}
      label="Statement"
      text=${text}
      catalog=${catalog}
      onEdit=${(typing) => edit({ typing })}
      onRun=${apply}
    />
    <footer>
      <button class="primary" title="Ctrl-Enter" onClick=${apply}>Apply</button>
      ${text !== (step.sql ?? "") && html`<span>not applied yet</span>`}
    </footer>
  </div>`;
}

function Rerun({ lines, capture, reload }) {
  const altering = useAction();
  const sql = `ALTER CAPTURE ${capture.relation} ALLOW (${lines.join("; ")})`;
  return html`<div class="caution" role="status">
    <p>This is not declared, so each answer reruns the query. It would take <code>${lines.join("; ")}</code></p>
    ${
      altering.isBusy
        ? html`<${Busy} action=${altering} name=${capture.name} />`
        : html`<button title=${sql} onClick=${() => altering.start((signal) => run(sql, signal).then(reload))}>
            Make it fast
          </button>`
    }
    <${Problem} error=${altering.error} />
  </div>`;
}
