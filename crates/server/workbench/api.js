// Everything that the page knows, it learns through SQL over the HTTP API.
import { useEffect, useLayoutEffect, useRef, useState } from "./vendor/libraries.js";

/** A question that has taken this long is cancelled as soon as there is a newer one. */
const SLOW_MS = 700;

let authorization = sessionStorage.getItem("authorization");

export function signIn(name, password) {
  const bytes = new TextEncoder().encode(`${name}:${password}`);
  authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
  sessionStorage.setItem("authorization", authorization);
  sessionStorage.removeItem("refusal");
}

/** The page lives on until its successor has loaded, and must keep nothing meanwhile. */
let hasEnded = false;

/** Loads the page again, at this link, with nothing but what is `kept`. */
function startAgain(kept = {}, link = "") {
  hasEnded = true;
  sessionStorage.clear();
  Object.entries(kept).forEach(([key, value]) => value && sessionStorage.setItem(key, value));
  history.replaceState(null, "", location.pathname + link);
  location.reload();
}

function keep(key, value) {
  if (!hasEnded) sessionStorage.setItem(key, value);
}

export const signOut = () => startAgain();

/** A link is for whoever the server next answers, who need not be the tab's last user. */
export const holdLink = () => keep("link", location.hash);

export const hasSignedIn = () => Boolean(authorization);

async function post(path, type, body, signal) {
  // On loopback, a request without a password could pass for the administrator's.
  if (sessionStorage.getItem("refusal")) throw JSON.parse(sessionStorage.getItem("refusal"));
  const headers = { "Content-Type": type, ...(authorization && { Authorization: authorization }) };
  const response = await fetch(path, { method: "POST", headers, body, signal });
  const refusal = () => ({
    error: { message: `The server refused the request: ${response.status} ${response.statusText}` },
  });
  const { error, results, user, notices, captured_at } = await (response.ok
    ? response.json()
    : response.json().catch(refusal));
  // A refused password is not sent again, or the page's polling would get its user locked out.
  if (error?.code === "28P01" && headers.Authorization === authorization) {
    authorization = null;
    sessionStorage.removeItem("authorization");
    keep("refusal", JSON.stringify(error));
  }
  if (error) throw error;
  await keepTabFor(user);
  const shown = results.findLast(({ columns }) => columns?.length) ?? results.at(-1);
  return {
    tag: "",
    columns: [],
    rows: [],
    elapsed_us: 0,
    ...shown,
    tags: results.map(({ tag }) => tag),
    results,
    user,
    notices,
    captured_at,
  };
}

/** What a tab keeps is one user's. When another has signed in, it starts again without that, and this never returns. */
async function keepTabFor(user) {
  const link = sessionStorage.getItem("link") ?? "";
  sessionStorage.removeItem("link");
  if ((sessionStorage.getItem("user") ?? user) === user) return keep("user", user);
  startAgain({ authorization }, link);
  await new Promise(() => {});
}

/** A notice that a statement of a scenario changes nothing, most likely by mistake. */
export const NO_IMPACT = /^(.* (?:changes no row|has no effect).*)$/s;

/**
 * The result of the last statement that has columns, or else of the last, with the `tags` of all. Throws the API's error.
 * The server cancels the statement if `signal` aborts. Given the name of a `capture`, it tells its `captured_at`.
 */
export const run = (sql, signal, capture) =>
  post("api/sql", "application/json", JSON.stringify({ sql, capture }), signal);

/** Like `run`. A scenario's result also has its baseline, and tells its keys. Nothing may be left for a later run. */
export const runCompared = (sql, signal) =>
  post("api/sql", "application/json", JSON.stringify({ sql, with_baseline: true, self_contained: true }), signal);

/** Like `run`, for statements of which one is a `COPY … FROM STDIN` that reads `data`. */
export const upload = (sql, data, signal) =>
  post(`api/copy?sql_bytes=${new Blob([sql]).size}`, "application/octet-stream", new Blob([sql, data]), signal);

export const records = ({ columns, rows }) =>
  rows.map((row) => Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])));

const RETRY = "retry";

/** Asks every question again that has failed, since one cause fails them together. */
const retry = () => dispatchEvent(new Event(RETRY));

/** Counts the retries that came while a question had failed. */
export function useTries(hasFailed) {
  const [tries, setTries] = useState(0);
  useLayoutEffect(() => {
    const count = () => hasFailed && setTries((last) => last + 1);
    addEventListener(RETRY, count);
    return () => removeEventListener(RETRY, count);
  }, [hasFailed]);
  return tries;
}

/**
 * The latest outcome of `question.sql`, which runs again when it or `round` changes. The outcome has the question that it
 * answers, so figures are never drawn under a newer question's headings. One request is out at a time and then only the
 * newest is sent, so a dragged slider never builds a queue.
 *
 * A round may be `{ capture, captured_at, onMoved }`. An answer from another version of that capture calls `onMoved`, which
 * must begin a new round. So the first answer that meets a refresh makes all others stale.
 */
export function useAnswer(question, round = 0) {
  const [outcome, setOutcome] = useState({});
  const tries = useTries(Boolean(outcome.error));
  const state = useRef({ wanted: null, running: null }).current;
  async function ask(sql, { capture, captured_at, onMoved }, signal) {
    const result = await run(sql, signal, capture);
    if (result.captured_at && result.captured_at !== captured_at) onMoved(result.captured_at);
    return result;
  }
  async function catchUp() {
    while (state.wanted) {
      const asked = state.wanted;
      const control = new AbortController();
      state.wanted = null;
      state.running = { control, sql: asked.sql };
      const watch = setInterval(() => state.wanted && state.wanted.sql !== asked.sql && control.abort(), SLOW_MS);
      const ending = await ask(asked.sql, asked.round, control.signal).then(
        (result) => ({ result }),
        (error) => ({ error }),
      );
      clearInterval(watch);
      if (!control.signal.aborted) setOutcome({ asked, ...ending });
    }
    state.running = null;
  }
  useLayoutEffect(() => {
    state.wanted = question?.sql ? { ...question, round, tries } : null;
    if (!state.running) catchUp();
  }, [question?.sql, round, tries]);
  useEffect(() => () => ((state.wanted = null), state.running?.control.abort()), []);
  function cancel() {
    state.wanted = null;
    state.running?.control.abort();
    setOutcome({ asked: { ...question, round, tries }, error: { message: "Cancelled." } });
  }
  const { asked } = outcome;
  /** The result of another statement, from one snapshot with a new answer. `isNew` tells whether that differs. */
  async function beside(sql, signal) {
    const [result, other] = (await ask(`${asked.sql}\n;\n${sql}`, asked.round, signal)).results;
    setOutcome((last) => (last.asked === asked ? { asked, result } : last));
    return { ...other, isNew: JSON.stringify(result.rows) !== JSON.stringify(outcome.result.rows) };
  }
  const isStale = asked?.sql !== question?.sql || asked?.round !== round || asked?.tries !== tries;
  return question?.sql ? { ...outcome, retry, cancel, beside, isStale } : {};
}

export const useSql = (sql, round) => useAnswer({ sql }, round);

/** Has the outcome of work whose part of the page has gone meanwhile, as its `detail`. */
export const LATE_OUTCOME = "late outcome";

/** Work that a button starts, once at a time. `start` takes a function of an abort signal. */
export function useAction() {
  const [state, setShown] = useState({});
  const isBusy = useRef(false);
  const isGone = useRef(false);
  useLayoutEffect(() => () => void (isGone.current = true), []);
  const setState = (detail) =>
    isGone.current ? dispatchEvent(new CustomEvent(LATE_OUTCOME, { detail })) : setShown(detail);
  async function start(work) {
    if (isBusy.current) return;
    isBusy.current = true;
    const control = new AbortController();
    setState({ isBusy: true, cancel: () => control.abort() });
    try {
      setState({ result: await work(control.signal) });
    } catch (error) {
      setState({ error: control.signal.aborted ? { message: "Cancelled. A write may still have committed." } : error });
    }
    isBusy.current = false;
  }
  return { ...state, start };
}

/** Counts up while the page is in view. */
export function useTicks(periodMs) {
  const [ticks, setTicks] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => document.hidden || setTicks((count) => count + 1), periodMs);
    return () => clearInterval(timer);
  }, [periodMs]);
  return ticks;
}

/** `value`, once it has rested for a moment. */
export function useSettled(value, delayMs = 250) {
  const [settled, setSettled] = useState(value);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(value), delayMs);
    return () => clearTimeout(timer);
  }, [value]);
  return settled;
}

/** State that outlasts a reload, and a visit to another page. */
export function useKept(key, initial) {
  const [value, setValue] = useState(() => JSON.parse(sessionStorage.getItem(key)) ?? initial);
  useLayoutEffect(() => keep(key, JSON.stringify(value)), [value]);
  return [value, setValue];
}
