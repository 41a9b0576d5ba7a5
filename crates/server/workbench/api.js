// Everything that the page knows, it learns through SQL over the HTTP API.
import { useEffect, useRef, useState } from "./vendor/libraries.js";

let authorization = sessionStorage.getItem("authorization");

export function signIn(name, password) {
  const bytes = new TextEncoder().encode(`${name}:${password}`);
  authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
  sessionStorage.setItem("authorization", authorization);
}

/** The last statement's result, with its baseline if it has a scenario. Throws the API's error. */
export async function run(sql) {
  const headers = { "Content-Type": "application/json", ...(authorization && { Authorization: authorization }) };
  const body = JSON.stringify({ sql, with_baseline: true });
  const response = await fetch("api/sql", { method: "POST", headers, body });
  const { error, results, user, notices } = await response.json();
  if (error) throw error;
  const last = { tag: "", columns: [], rows: [], elapsed_us: 0, ...results.at(-1) };
  return { ...last, user, notices, elapsedMs: last.elapsed_us / 1000 };
}

export const records = ({ columns, rows }) =>
  rows.map((row) => Object.fromEntries(columns.map(({ name }, index) => [name, row[index]])));

/**
 * The latest outcome of `sql`, which runs again when it or `round` changes. One request is out at a time and then only
 * the newest is sent, so a dragged slider never builds a queue.
 */
export function useSql(sql, round = 0) {
  const [outcome, setOutcome] = useState({});
  const state = useRef({ wanted: null, isBusy: false }).current;
  async function catchUp() {
    state.isBusy = true;
    while (state.wanted) {
      const asked = state.wanted;
      state.wanted = null;
      setOutcome(
        await run(asked).then(
          (result) => ({ sql: asked, result }),
          (error) => ({ sql: asked, error }),
        ),
      );
    }
    state.isBusy = false;
  }
  useEffect(() => {
    state.wanted = sql;
    if (!state.isBusy) catchUp();
  }, [sql, round]);
  return { ...outcome, isStale: outcome.sql !== sql };
}

/** Counts up while the page is in view. */
export function useTicks(periodMs) {
  const [ticks, setTicks] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => document.hidden || setTicks((count) => count + 1), periodMs);
    return () => clearInterval(timer);
  }, []);
  return ticks;
}

const RESERVED =
  /^(all|and|as|by|case|check|column|default|desc|end|from|group|in|is|limit|not|on|or|order|select|set|table|to|user|where|with)$/;

export const quote = (name) =>
  /^[a-z_][a-z0-9_]*$/.test(name) && !RESERVED.test(name) ? name : `"${name.replaceAll('"', '""')}"`;

/** The name may have a schema before it. */
export const quoteRelation = (name) => name.split(".").map(quote).join(".");

export const isNumber = (type) => /^(numeric|smallint|integer|bigint)/.test(type);

export const isFloat = (type) => /^(real|double precision)/.test(type);

export const literal = (text, type) =>
  isNumber(type) && /^-?\d+(\.\d+)?$/.test(text) ? text : `'${String(text).replaceAll("'", "''")}'`;
