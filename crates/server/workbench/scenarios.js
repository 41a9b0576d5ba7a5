// Named scenarios: starting from one, and saving the one on the screen.
import { quote, run } from "./api.js";
import { html, useState } from "./vendor/libraries.js";

export const StackScenario = ({ names, base = "", onChoose }) =>
  html`<select
    aria-label="Start from"
    class=${base && "set"}
    value=${base}
    onChange=${(event) => onChoose(event.target.value)}
  >
    <option value="">from the baseline</option>
    ${names.map((name) => html`<option value=${name}>from ${name}</option>`)}
  </select>`;

/** `whatIf` is the `WHAT IF (…)` that has been run. */
export function SaveScenario({ whatIf, onSaved, onError }) {
  const [isNaming, setNaming] = useState(false);
  function save(event) {
    event.preventDefault();
    const name = event.target.scenario.value;
    run(whatIf.replace(/^WHAT\s+IF/i, () => `CREATE SCENARIO ${quote(name)} AS`)).then(() => onSaved(name), onError);
    setNaming(false);
  }
  if (!isNaming) return html`<button disabled=${!whatIf} onClick=${() => setNaming(true)}>Save as…</button>`;
  return html`<form onSubmit=${save}>
    <input
      type="text"
      name="scenario"
      placeholder="a name, then Enter"
      aria-label="Name"
      required
      ref=${(input) => input?.focus()}
    />
  </form>`;
}
