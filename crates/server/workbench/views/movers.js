// Winners and losers: how the change is spread over the values of one key, such as a customer.
import { Plot, colourOf } from "../chart.js";
import { grouped, tone } from "../decimal.js";
import { Empty, Labelled, Tile, named } from "../parts.js";
import { equals } from "../sql.js";
import { html } from "../vendor/libraries.js";
import { Amount, Change, View, keyText, onSide, sidesSql } from "./view.js";

const PERCENTILES = {
  "1st": "0.01",
  "10th": "0.10",
  "25th": "0.25",
  median: "0.50",
  "75th": "0.75",
  "90th": "0.90",
  "99th": "0.99",
};
const BANDS_MAX = 40;
const MOVERS = 10;

const changesSql = (scope, key) => `WITH ${sidesSql(scope, { who: key }, [[], scope.statements])}, changes AS (
  SELECT who, ${onSide(0)} AS baseline, ${onSide(1)} AS scenario,
    coalesce(${onSide(1)}, 0) - coalesce(${onSide(0)}, 0) AS change
  FROM sides GROUP BY who
)`;

const summarySql = (changes) => `${changes}
SELECT count(*) FILTER (WHERE change < 0) AS down, count(*) FILTER (WHERE change = 0) AS same,
  count(*) FILTER (WHERE change > 0) AS up,
${Object.entries(PERCENTILES)
  .map(([name, part]) => `  percentile_disc(${part}) WITHIN GROUP (ORDER BY change) AS "${name}"`)
  .join(",\n")}
FROM changes`;

/** Bands are 1, 2 or 5 times a power of ten wide. */
const histogramSql = (changes) => `${changes}, span AS (
  SELECT nullif(greatest(max(change), 0) - least(min(change), 0), 0)::numeric / ${BANDS_MAX} AS least_width FROM changes
), width AS (
  SELECT min(times * power(10::numeric, floor(log(least_width)))) AS width
  FROM span, (VALUES (1), (2), (5), (10)) AS round_numbers (times)
  WHERE times * power(10::numeric, floor(log(least_width))) >= least_width
)
SELECT band, band * width AS at_least, (band + 1) * width AS below, count(*) AS count
FROM (SELECT div(change, width) - CASE WHEN mod(change, width) < 0 THEN 1 ELSE 0 END AS band, width
      FROM changes, width WHERE change <> 0) AS banded
GROUP BY band, width ORDER BY band`;

const moversSql = (changes) => `${changes}
(SELECT * FROM changes WHERE change < 0 ORDER BY change, who LIMIT ${MOVERS})
UNION ALL
(SELECT * FROM changes WHERE change > 0 ORDER BY change DESC, who LIMIT ${MOVERS})
ORDER BY change, who`;

export function Movers(scope) {
  const { keys, draft, edit, round, statements, onInspect } = scope;
  const key = keys.find(({ name }) => name === draft.who) ?? keys.toSorted((a, b) => b.distinct - a.distinct)[0];
  if (!key || !statements.length) {
    const title = key ? "Nothing has changed yet" : "This capture has no keys";
    return html`<div class="card">
      <${Empty} title=${title}>Here you see whom a scenario moves, and by how much.<//>
    </div>`;
  }
  const changes = changesSql(scope, key);
  const ask = (write) => ({ sql: write(changes), key });
  const controls = html`<${Labelled}
    label="For each"
    options=${named(keys)}
    value=${key.name}
    onChange=${(who) => edit({ who })}
  />`;
  return html`<${View}
      title="Who is moved"
      question=${ask(summarySql)}
      round=${round}
      controls=${controls}
      draw=${summary}
    />
    <${View} title="How far" question=${ask(histogramSql)} round=${round} draw=${histogram} />
    <${View}
      title="The largest movers"
      question=${ask(moversSql)}
      round=${round}
      draw=${(rows, asked) => movers(rows, asked.key, onInspect)}
    />`;
}

const summary = ([row], { key }) =>
  html`<div class="tiles">
      <${Tile} label="Go down" value=${grouped(row.down)} tone="fall" note=${`values of ${key.name}`} />
      <${Tile} label="Stay the same" value=${grouped(row.same)} />
      <${Tile} label="Go up" value=${grouped(row.up)} tone="rise" />
    </div>
    <table class="figures">
      <thead>
        <tr>
          <th>Percentile, of all</th>
          ${Object.keys(PERCENTILES).map((name) => html`<td>${name}</td>`)}
        </tr>
      </thead>
      <tbody>
        <tr>
          <th>Change</th>
          ${Object.keys(PERCENTILES).map((name) => html`<${Change} value=${row[name]} />`)}
        </tr>
      </tbody>
    </table>`;

const trimmed = (text) => grouped(text.includes(".") ? text.replace(/\.?0+$/, "") : text);

function histogram(rows) {
  if (!rows.length) return html`<p class="quiet">Nobody is moved.</p>`;
  const width = rows[0].below - rows[0].at_least;
  const bars = {
    data: rows.map(({ band, count }) => ({ x: (Number(band) + 0.5) * width, y: Number(count) })),
    texts: rows.map(
      ({ at_least, below, count }) => `${grouped(count)}, from ${trimmed(at_least)} to below ${trimmed(below)}`,
    ),
    backgroundColor: rows.map(({ at_least }) => colourOf(at_least)),
    barPercentage: 1,
    categoryPercentage: 0.92,
  };
  const ends = { suggestedMin: Math.min(0, rows[0].at_least), suggestedMax: Math.max(0, rows.at(-1).below) };
  return html`<${Plot}
    title="Histogram of the changes"
    series=${[bars]}
    x=${{ type: "linear", offset: false, ...ends }}
    height=${190}
  />`;
}

function movers(rows, key, onInspect) {
  const row = ({ who, baseline, scenario, change: difference }) =>
    html`<tr>
      <th>
        <button
          class="link"
          onClick=${() => onInspect({ conditions: [equals(key, who)], isMissing: scenario === null })}
        >
          ${keyText(who)}
        </button>
      </th>
      <${Amount} value=${baseline} /><${Amount} value=${scenario} /><${Change} value=${difference} />
    </tr>`;
  const list = (kind, own) =>
    html`<table class="figures" aria-label=${kind}>
      <thead>
        <tr>
          <th>${key.name}</th>
          <td>baseline</td>
          <td>scenario</td>
          <td>${kind}</td>
        </tr>
      </thead>
      <tbody>
        ${
          own.length
            ? own.map(row)
            : html`<tr>
                <th class="quiet" colspan="4">None</th>
              </tr>`
        }
      </tbody>
    </table>`;
  const going = (way) => rows.filter((own) => tone(own.change) === way);
  return html`<div class="charts">${list("down", going("fall"))}${list("up", going("rise").reverse())}</div>`;
}
