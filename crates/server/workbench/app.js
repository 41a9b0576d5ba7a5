// The page: signing in, and moving between the captures, the data, the named scenarios and the cluster.
import { LATE_OUTCOME, hasSignedIn, holdLink, signIn, signOut, useKept, useSql, useTicks } from "./api.js";
import { Bench, adopt, startFrom } from "./bench.js";
import { readCatalog } from "./catalog.js";
import { Cluster, Health, Stale } from "./cluster.js";
import { Data } from "./data/page.js";
import { Empty, Problem } from "./parts.js";
import { Scenarios } from "./scenario/saved.js";
import { html, render, useEffect, useRef, useState } from "./vendor/libraries.js";

const REFRESH_MS = 5000;
/** What the server last said of its health is shown for so many further polls. */
const SILENT_TICKS_MAX = 2;
const BROKEN_LINK = "broken link";

/** A shared link is a capture's name and a draft. It is taken in once, and then leaves the address. */
function followLink() {
  let place = { page: BROKEN_LINK };
  try {
    const { capture, draft } = JSON.parse(decodeURIComponent(location.hash.slice(1)));
    if (typeof capture === "string") place = { capture, lacksItsScenario: !adopt(capture, draft) };
  } catch {
    // It is cut short, and the page says so.
  }
  sessionStorage.setItem("place", JSON.stringify(place));
  holdLink();
  history.replaceState(null, "", location.pathname);
}

const isRefusal = (error) => String(error?.code).startsWith("28");

/** The last catalog that was read stays while the next is out of reach. */
function useCatalog(ticks) {
  const [state, setState] = useState({});
  const reads = useRef({ begun: 0, shown: 0 }).current;
  async function reload() {
    const number = ++reads.begun;
    const next = await readCatalog().then(
      (catalog) => ({ catalog, error: null }),
      // Once a password is refused, nothing of its user is shown until somebody has signed in.
      (error) => ({ error, ...(isRefusal(error) && { catalog: null }) }),
    );
    if (number < reads.shown) return;
    reads.shown = number;
    setState((last) => ({ ...last, ...next }));
  }
  useEffect(() => void (isRefusal(state.error) || reads.shown < reads.begun || reload()), [ticks]);
  return { ...state, reload };
}

/** The tab that is open. The browser's Back and Forward go through those that were. */
function usePlace() {
  const [place, setPlace] = useKept("place", {});
  useEffect(() => history.replaceState(place, ""), [place]);
  useEffect(() => {
    const follow = ({ state }) => state && setPlace(state);
    addEventListener("popstate", follow);
    return () => removeEventListener("popstate", follow);
  }, []);
  function go(to) {
    if (to.page !== place.page || to.capture !== place.capture) history.pushState(to, "");
    setPlace(to);
  }
  return { place, setPlace, go };
}

const Missing = ({ title, children }) =>
  html`<main class="page">
    <div class="card" role="alert"><${Empty} title=${title}>${children}<//></div>
  </main>`;

function App() {
  const { place, setPlace, go } = usePlace();
  const ticks = useTicks(REFRESH_MS);
  const { catalog, error, reload } = useCatalog(ticks);
  const health = useSql(catalog && !isRefusal(error) && "SELECT * FROM whatif.health", ticks);
  const known =
    ticks - (health.asked?.round ?? ticks) > SILENT_TICKS_MAX
      ? { error: { message: "The server does not answer." } }
      : health;
  // A name has two rows while its capture is being replaced.
  const captures = catalog?.captures.filter(({ state }) => state === "committed") ?? [];
  const isPlaced = place.page || place.capture;
  const here = isPlaced ? place : captures.length ? { capture: captures[0].name } : { page: "Data" };
  useEffect(() => void (catalog && setPlace(here)), [Boolean(catalog)]);

  if (isRefusal(error)) return html`<${SignIn} error=${error} onTry=${reload} />`;
  if (!catalog) return html`<${Problem} error=${error} />`;
  const capture = captures.find(({ name }) => name === here.capture);
  const tab = (to, ...label) =>
    html`<button aria-pressed=${to.page === here.page && to.capture === here.capture} onClick=${() => go(to)}>
      ${label}
    </button>`;
  function onOpen(name, scenario) {
    if (scenario) startFrom(name, scenario);
    go({ capture: name });
  }
  const shared = { catalog, reload, onOpen };
  return html`<nav>
      <${Brand} />
      <div class="tabs">
        ${captures.map((own) => tab({ capture: own.name }, own.name, html`<${Stale} capture=${own} />`))}
      </div>
      <div class="tabs end">
        ${tab({ page: "Data" }, "Data")} ${tab({ page: "Scenarios" }, "Scenarios")}
        ${tab({ page: "Cluster" }, "Cluster ", html`<${Health} outcome=${known} />`)}
      </div>
      <span class="quiet">${catalog.user}</span>
      ${hasSignedIn() && html`<button class="link" onClick=${signOut}>Sign out</button>`}
    </nav>
    <${LateOutcomes} />
    ${
      capture &&
      here.lacksItsScenario &&
      html`<p class="caution" role="alert">This link's scenario cannot be read, so these are not its figures.</p>`
    }
    ${capture && html`<${Bench} key=${capture.name} listed=${capture} ...${shared} />`}
    ${
      here.capture &&
      !capture &&
      html`<${Missing} title=${`There is no capture ${here.capture}`}>
        It may have been dropped or renamed, or you may lack the right to read it.
      <//>`
    }
    ${here.page === BROKEN_LINK && html`<${Missing} title="This link is cut short or damaged">Ask for it again.<//>`}
    ${here.page === "Data" && html`<${Data} ...${shared} />`}
    ${here.page === "Scenarios" && html`<${Scenarios} captures=${captures} ...${shared} />`}
    ${here.page === "Cluster" && html`<${Cluster} captures=${catalog.captures} health=${known.result} ticks=${ticks} />`}`;
}

/** A write goes on when the analyst leaves its page, and she must still learn how it ended. */
function LateOutcomes() {
  const [outcomes, setOutcomes] = useState([]);
  useEffect(() => {
    const note = ({ detail }) => (detail.error || detail.result?.tags) && setOutcomes((last) => [...last, detail]);
    addEventListener(LATE_OUTCOME, note);
    return () => removeEventListener(LATE_OUTCOME, note);
  }, []);
  const ending = ({ error, result }) => (error ? `failed: ${error.message}` : `ended: ${result.tags.join(", ")}`);
  return outcomes.map(
    (own) =>
      html`<div class="caution" role="status">
        <p>What you left running has ${ending(own)}</p>
        <button
          class="icon"
          aria-label="Dismiss"
          onClick=${() => setOutcomes(outcomes.filter((other) => other !== own))}
        >
          ×
        </button>
      </div>`,
  );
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

/** A quick statement has ended before the second click of a double click, which would run it again. */
function dropSecondClick(event) {
  if (event.detail < 2 || !event.target.closest("button.primary")) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("click", dropSecondClick, { capture: true });
if (location.hash) followLink();
addEventListener("hashchange", () => location.reload());
render(html`<${App} />`, document.body);
