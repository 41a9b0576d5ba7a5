// Baseline and scenario side by side, and their difference. Only the bars' heights are floats; tooltips have the digits.
import { groups, labels, totals } from "./comparison.js";
import { grouped, round } from "./decimal.js";
import { Chart, html, useEffect, useRef } from "./vendor/libraries.js";

const BARS_MAX = 60;
const VALUES = [
  { label: "Baseline", side: "before", backgroundColor: "#cbd2e1" },
  { label: "Scenario", side: "after", backgroundColor: "#4f46e5" },
];
const DIFFERENCE = [
  { label: "Difference", side: "difference", backgroundColor: ({ raw }) => (raw < 0 ? "#e2647a" : "#35b08a") },
];

export function Charts({ comparison, measure, by }) {
  const all = by === undefined ? [["all", comparison.pairs]] : groups(comparison, comparison.pairs, by);
  const names = labels(all.map(([value]) => value));
  const bars = all.slice(0, BARS_MAX).map(([, pairs], index) => ({ name: names[index], ...totals(pairs, measure) }));
  return html`<div class="charts">
      <${Bars} series=${VALUES} bars=${bars} /><${Bars} series=${DIFFERENCE} bars=${bars} />
    </div>
    ${all.length > BARS_MAX && html`<p class="quiet">The first ${BARS_MAX} of ${all.length}.</p>`}`;
}

function Bars({ series, bars }) {
  const [canvas, chart] = [useRef(), useRef()];
  useEffect(() => {
    Object.assign(Chart.defaults.font, { family: getComputedStyle(document.body).fontFamily, size: 11 });
    const datasets = series.map((own) => ({ ...own, data: [], borderRadius: 3, maxBarThickness: 40 }));
    chart.current = new Chart(canvas.current, { type: "bar", data: { datasets }, options: options() });
    return () => chart.current.destroy();
  }, []);
  useEffect(() => {
    const { data } = chart.current;
    data.labels = bars.map(({ name }) => name);
    data.datasets.forEach((own) => Object.assign(own, { bars, data: bars.map((bar) => Number(bar[own.side])) }));
    chart.current.update();
  }, [bars]);
  const label = series.map((own) => own.label).join(" and ");
  return html`<div class="chart"><canvas ref=${canvas} role="img" aria-label=${label}></canvas></div>`;
}

const options = () => ({
  maintainAspectRatio: false,
  animation: { duration: 120 },
  interaction: { mode: "index", intersect: false },
  scales: {
    x: { grid: { display: false }, ticks: { maxRotation: 0 } },
    y: {
      border: { display: false },
      grid: { color: "#eef1f6" },
      ticks: { maxTicksLimit: 5, format: { notation: "compact" } },
    },
  },
  plugins: {
    legend: { align: "end", labels: { boxWidth: 10, boxHeight: 10 } },
    tooltip: {
      callbacks: {
        label: ({ dataset: { label, bars, side }, dataIndex }) =>
          ` ${label}: ${grouped(round(bars[dataIndex][side], 2))}`,
      },
    },
  },
});
