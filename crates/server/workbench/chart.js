// Charts. Only positions on the canvas are floats: a tooltip shows a point's `texts`, which have the server's digits.
import { Chart, html, useLayoutEffect, useRef } from "./vendor/libraries.js";

export const COLOURS = { baseline: "#cbd2e1", accent: "#4f46e5", rise: "#35b08a", fall: "#e2647a", mark: "#f59e0b" };
export const SERIES = [COLOURS.baseline, COLOURS.accent, "#0ea5e9", COLOURS.mark, "#d946ef", "#14b8a6", "#64748b"];

export const colourOf = (text) => (text?.startsWith("-") ? COLOURS.fall : COLOURS.rise);

/** `series` are Chart.js's data sets. It is drawn in the same frame as the figures around it. */
export function Plot({ title, type = "bar", labels, series, isSideways, x, y, height = 200 }) {
  const canvas = useRef();
  const chart = useRef();
  useLayoutEffect(() => {
    Object.assign(Chart.defaults.font, { family: getComputedStyle(document.body).fontFamily, size: 11 });
    chart.current = new Chart(canvas.current, { type });
    return () => chart.current.destroy();
  }, []);
  useLayoutEffect(() => {
    // Chart.js keeps its elements for as long as a data set is the same object.
    const { data } = chart.current;
    const datasets = series.map((own, index) =>
      Object.assign(data.datasets[index] ?? { borderRadius: 3, maxBarThickness: 44 }, own),
    );
    Object.assign(data, { labels, datasets });
    chart.current.options = options({ type, isSideways, x, y, series });
    chart.current.update();
  }, [JSON.stringify([labels, series, x, y])]);
  return html`<div class="chart" style=${{ height: `${height}px` }}>
    <canvas ref=${canvas} role="img" aria-label=${title}></canvas>
  </div>`;
}

function options({ type, isSideways, x, y, series }) {
  const hasLegend = series.some(({ label }) => label);
  // Bars that have a colour each have none in the legend.
  const boxWidth = Array.isArray(series[0].backgroundColor) ? 0 : 10;
  const names = { grid: { display: false }, ticks: { maxRotation: 0, autoSkipPadding: 12 } };
  const ticks = { maxTicksLimit: 6, format: { notation: "compact", maximumSignificantDigits: 4 } };
  const values = { border: { display: false }, grid: { color: "#eef1f6" }, ticks };
  const text = ({ dataset: { label, texts }, dataIndex }) => ` ${label ? `${label}: ` : ""}${texts[dataIndex]}`;
  return {
    maintainAspectRatio: false,
    animation: false,
    indexAxis: isSideways ? "y" : "x",
    interaction: { mode: type === "bar" ? "index" : "nearest", axis: isSideways ? "y" : "x", intersect: false },
    scales: { x: { ...(isSideways ? values : names), ...x }, y: { ...(isSideways ? names : values), ...y } },
    plugins: {
      legend: { display: hasLegend, align: "end", labels: { boxWidth, boxHeight: 10 } },
      tooltip: { callbacks: { label: text } },
    },
  };
}
