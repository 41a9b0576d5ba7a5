// Named scenarios: saving the one on the screen, and the list of all.
import { run, useAction } from "../api.js";
import { Editor } from "../editor.js";
import { Empty, Problem, Select, named } from "../parts.js";
import { joined, quote } from "../sql.js";
import { html, useState } from "../vendor/libraries.js";

export function Save({ statements, edit, obstacle, catalog, reload }) {
  const [isOpen, setOpen] = useState(false);
  const [saved, setSaved] = useState({});
  const text = joined(statements);
  function onClose(name) {
    setOpen(false);
    if (!name) return;
    const own = `SCENARIO ${quote(name)}`;
    // It now has the statements that were around it, which would apply twice.
    if (statements.includes(own)) edit({ steps: [{ id: Math.random(), kind: "saved", name }] });
    setSaved({ name, text: statements.includes(own) ? own : text });
  }
  if (isOpen) return html`<${Naming} ...${{ statements, obstacle, catalog, reload, onClose }} />`;
  if (obstacle) return html`<button class="primary" disabled>Save as…</button><span>${obstacle}</span>`;
  return html`<button class="primary" onClick=${() => setOpen(true)}>Save as…</button>
    ${saved.text === text && html`<span role="status">Saved as ${saved.name}</span>`}`;
}

function Naming({ statements, obstacle, catalog, reload, onClose }) {
  const [name, setName] = useState("");
  const saving = useAction();
  const exists = catalog.scenarios.find((own) => own.name === name);
  async function save() {
    // A scenario cannot be built on itself, so what it was is written out.
    const former = exists?.statements.replace(/^\s*\(|\)\s*$/g, "").replace(/[\s;]+$/, "");
    const text = joined(statements.map((own) => (exists && own === `SCENARIO ${quote(name)}` ? former : own)));
    await run(`CREATE ${exists ? "OR REPLACE " : ""}SCENARIO ${quote(name)} AS (\n  ${text}\n)`);
    await reload();
    onClose(name);
  }
  return html`<form
    class="save"
    onSubmit=${(event) => (event.preventDefault(), saving.start(save))}
    onKeyDown=${(event) => event.key === "Escape" && onClose()}
  >
    <input
      type="text"
      aria-label="Name"
      placeholder="A name"
      required
      pattern=".*\\S.*"
      ref=${focusOnce}
      value=${name}
      onInput=${(event) => setName(event.target.value)}
    />
    <button class="primary" disabled=${saving.isBusy || Boolean(obstacle)}>${exists ? "Replace" : "Save"}</button>
    <button type="button" disabled=${saving.isBusy} onClick=${() => onClose()}>Cancel</button>
    <span>${obstacle}</span>
    <${Problem} error=${saving.error} />
  </form>`;
}

const focusOnce = (input) => void input?.focus();

export const Scenarios = (props) =>
  html`<main class="page">
    ${props.catalog.scenarios.map((own) => html`<${Saved} key=${own.name} scenario=${own} ...${props} />`)}
    ${
      !props.catalog.scenarios.length &&
      html`<div class="card">
        <${Empty} title="No saved scenarios yet">Build one on a capture, and choose Save as…<//>
      </div>`
    }
  </main>`;

function Saved({ scenario: { name, owner, statements }, captures, reload, onOpen }) {
  const action = useAction();
  const send = (sql) => action.start(() => run(sql).then(reload));
  const drop = () => confirm(`Drop the scenario ${name} for everyone?`) && send(`DROP SCENARIO ${quote(name)}`);
  return html`<section class="card saved" aria-label=${name}>
    <header>
      <h2>${name} <span class="quiet">by ${owner}</span></h2>
      <${Select}
        label="Open on"
        options=${[["", "Open on…"], ...named(captures)]}
        onChange=${(capture) => onOpen(capture, name)}
      />
      <button onClick=${drop}>Drop</button>
    </header>
    <div class="night"><${Editor} label="Statements" text=${statements} /></div>
    <${Problem} error=${action.error} />
  </section>`;
}
