// Small things that several panels show.
import { html } from "./vendor/libraries.js";

export const Problem = ({ error: { code, message, hint } }) =>
  html`<div class="problem" role="alert">
    <p>${code && html`<code>${code}</code>`} ${message}</p>
    ${hint && html`<p class="hint">${hint}</p>`}
  </div>`;

export const Tile = ({ label, value, note, tone }) =>
  html`<div class="card tile"><span>${label}</span><b class=${tone}>${value}</b><small>${note}</small></div>`;

/** `options` are pairs of a value and its label. */
export const Switch = ({ options, value, onChange }) =>
  html`<div class="switch">
    ${options.map(([own, label]) => html`<button aria-pressed=${own === value} onClick=${() => onChange(own)}>${label}</button>`)}
  </div>`;
