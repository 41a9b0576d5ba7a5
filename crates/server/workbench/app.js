// The page: signing in, choosing a capture, and keeping the address fit to share.
import { records, signIn, useSql, useTicks } from "./api.js";
import { Bench } from "./bench.js";
import { Cluster, Health } from "./cluster.js";
import { Problem } from "./parts.js";
import { html, render, useEffect, useState } from "./vendor/libraries.js";

const REFRESH_MS = 5000;
/** Browsers refuse to change the address as often as a slider moves. */
const ADDRESS_DELAY_MS = 150;

function readLink() {
  try {
    return JSON.parse(decodeURIComponent(location.hash.slice(1))) ?? {};
  } catch {
    return {};
  }
}

function useLink() {
  const [link, setLink] = useState(readLink);
  useEffect(() => addEventListener("hashchange", () => setLink(readLink())), []);
  useEffect(() => {
    const write = () => history.replaceState(null, "", `#${encodeURIComponent(JSON.stringify(link))}`);
    const timer = setTimeout(write, ADDRESS_DELAY_MS);
    return () => clearTimeout(timer);
  }, [link]);
  return [link, setLink];
}

function App() {
  const [link, setLink] = useLink();
  const [attempts, setAttempts] = useState(0);
  const ticks = useTicks(REFRESH_MS) + attempts;
  const listed = useSql("SELECT * FROM whatif.captures ORDER BY name", ticks);
  const health = useSql("SELECT * FROM whatif.health", ticks);
  // The page stays as it is while the catalog is out of reach.
  const [known, setKnown] = useState(null);
  useEffect(() => void (listed.result && setKnown(listed.result)), [listed.result]);

  if (listed.error?.code?.startsWith?.("28"))
    return html`<${SignIn} error=${listed.error} onTry=${() => setAttempts(attempts + 1)} />`;
  if (!known) return listed.error && html`<${Problem} error=${listed.error} />`;
  const captures = records(known);
  const names = captures.filter(({ state }) => state === "committed").map(({ name }) => name);
  const name = link.isCluster ? undefined : (link.capture ?? names[0]);
  return html`<nav>
      <${Brand} />
      <div class="tabs">
        ${names.map((own) => html`<button aria-pressed=${own === name} onClick=${() => setLink({ capture: own })}>${own}</button>`)}
      </div>
      <div class="tabs end">
        <button aria-pressed=${!name} onClick=${() => setLink({ isCluster: true })}>
          Cluster <${Health} outcome=${health} />
        </button>
      </div>
      <span class="quiet">${known.user}</span>
    </nav>
    ${
      name
        ? html`<${Bench}
            key=${name}
            name=${name}
            link=${link}
            onLink=${(parts) => setLink({ capture: name, ...parts })}
          />`
        : html`<${Cluster} captures=${captures} health=${health.result && records(health.result)[0]} ticks=${ticks} />`
    }`;
}

const Brand = () => html`<h1><img src="icon.svg" alt="" />whatif</h1>`;

function SignIn({ error, onTry }) {
  function submit(event) {
    event.preventDefault();
    signIn(event.target.user.value, event.target.password.value);
    onTry();
  }
  return html`<form class="card sign-in" onSubmit=${submit}>
    <${Brand} />
    <label>User <input type="text" name="user" autocomplete="username" required autofocus /></label>
    <label>Password <input type="password" name="password" autocomplete="current-password" required /></label>
    ${error.code === "28P01" && html`<${Problem} error=${error} />`}
    <button class="primary">Sign in</button>
  </form>`;
}

render(html`<${App} />`, document.body);
