// Baseline and scenario side by side. Only the bars' heights are floats; the tooltip has the digits.
import { groups, totals } from "./comparison.js";
import { grouped, round, signed } from "./decimal.js";
import { Chart, html, useEffect, useRef } from "./vendor/libraries.js";

const BARS_MAX = 60;
const SERIES = [
  { label: "Baseline", side: "before", backgroundColor: "#cbd2e1" },
  { label: "Scenario", side: "after", backgroundColor: "#4f46e5" },
];

export function Bars({ comparison, measure, by }) {
  const [canvas, chart] = [useRef(), useRef()];
  const all = by === undefined ? [["all", comparison.pairs]] : groups(comparison, comparison.pairs, by);
  useEffect(() => {
    Object.assign(Chart.defaults, { color: "#64748b" }).font.family = getComputedStyle(document.body).fontFamily;
    const datasets = SERIES.map((series) => ({ ...series, data: [], borderRadius: 3, maxBarThickness: 40 }));
    chart.current = new Chart(canvas.current, { type: "bar", data: { datasets }, options: options() });
    return () => chart.current.destroy();
  }, []);
  useEffect(() => {
    const bars = all.slice(0, BARS_MAX).map(([label, pairs]) => ({ label: label ?? "NULL", ...totals(pairs, measure) }));
    const { data } = chart.current;
    data.labels = bars.map(({ label }) => label);
    data.datasets.forEach((series) => Object.assign(series, { bars, data: bars.map((bar) => Number(bar[series.side])) }));
    chart.current.update();
  }, [comparison, measure, by]);
  return html`<div class="chart"><canvas ref=${canvas} role="img" aria-label="Baseline and scenario"></canvas></div>
    ${all.length > BARS_MAX && html`<p class="quiet">The first ${BARS_MAX} of ${all.length}.</p>`}`;
}

const options = () => ({
  maintainAspectRatio: false,
  animation: { duration: 120 },
  interaction: { mode: "index", intersect: false },
  scales: {
    x: { grid: { display: false }, ticks: { maxRotation: 0 } },
    y: { border: { display: false }, grid: { color: "#eef1f6" }, ticks: { maxTicksLimit: 5, format: { notation: "compact" } } },
  },
  plugins: {
    legend: { align: "end", labels: { boxWidth: 10, boxHeight: 10 } },
    tooltip: {
      callbacks: {
        label: ({ dataset, dataIndex }) => ` ${dataset.label}: ${grouped(round(dataset.bars[dataIndex][dataset.side], 2))}`,
        footer: ([{ dataset, dataIndex }]) => signed(round(dataset.bars[dataIndex].difference, 2)),
      },
    },
  },
});
