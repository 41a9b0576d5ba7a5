// Named scenarios: saving the one on the screen, and the list of all with their notes.
import { run, useAction } from "../api.js";
import { Editor } from "../editor.js";
import { Empty, Field, Problem, Select, named } from "../parts.js";
import { joined, quote, string } from "../sql.js";
import { html, useState } from "../vendor/libraries.js";

const noteSql = (name, note) => `COMMENT ON SCENARIO ${quote(name)} IS ${note ? string(note) : "NULL"}`;

export function Save({ statements, catalog, reload }) {
  const [form, setForm] = useState(null);
  const saving = useAction();
  if (!form) {
    return html`<button class="primary" onClick=${() => setForm({ name: "", note: "" })}>Save as…</button>
      ${saving.result && html`<span role="status">Saved as ${saving.result}</span>`}`;
  }
  const { name, note } = form;
  const exists = catalog.scenarios.some((own) => own.name === name);
  async function save() {
    await run(`CREATE ${exists ? "OR REPLACE " : ""}SCENARIO ${quote(name)} AS (\n  ${joined(statements)}\n)`);
    await (note ? run(noteSql(name, note)).finally(reload) : reload());
    setForm(null);
    return name;
  }
  const bind = (part) => ({ value: form[part], onInput: (event) => setForm({ ...form, [part]: event.target.value }) });
  return html`<form class="save" onSubmit=${(event) => (event.preventDefault(), saving.start(save))}>
    <input type="text" aria-label="Name" placeholder="A name" required ref=${focusOnce} ...${bind("name")} />
    <input type="text" aria-label="Note" placeholder="A note: what it is for" ...${bind("note")} />
    <button class="primary" disabled=${saving.isBusy}>${exists ? "Replace" : "Save"}</button>
    <button type="button" onClick=${() => setForm(null)}>Cancel</button>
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

function Saved({ scenario: { name, owner, note, statements }, captures, reload, onOpen }) {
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
    <${Field} label="Note" placeholder="Add a note" value=${note} onChange=${(own) => send(noteSql(name, own))} />
    <div class="night"><${Editor} label="Statements" text=${statements} /></div>
    <${Problem} error=${action.error} />
  </section>`;
}
