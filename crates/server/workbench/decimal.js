// Numbers as text, so that no digit passes through a float on its way to the screen. The server does all adding up.
import { isDecimal } from "./sql.js";

export const scaleOf = (text) => text.split(".")[1]?.length ?? 0;

/** The number times 10 ^ `scale`, which is at least its own. */
export const toDigits = (text, scale) => BigInt(text.replace(".", "")) * 10n ** BigInt(scale - scaleOf(text));

export function fromDigits(digits, scale) {
  const text = (digits < 0n ? -digits : digits).toString().padStart(scale + 1, "0");
  const point = text.length - scale;
  return (digits < 0n ? "-" : "") + text.slice(0, point) + (scale ? `.${text.slice(point)}` : "");
}

export const sign = (text) => (!/[1-9]/.test(text ?? "") ? 0 : text.startsWith("-") ? -1 : 1);

/** For sorting. NULL and what is no finite number come last. */
export function compare(a, b) {
  if (!isDecimal(a) || !isDecimal(b)) return isDecimal(b) - isDecimal(a);
  const scale = Math.max(scaleOf(a), scaleOf(b));
  return sign(String(toDigits(a, scale) - toDigits(b, scale)));
}

/** Half away from zero, as in PostgreSQL. */
function round(text, places) {
  const scale = scaleOf(text);
  if (scale <= places || !isDecimal(text)) return text;
  const twice = (2n * toDigits(text, scale)) / 10n ** BigInt(scale - places);
  return fromDigits((twice + (twice < 0n ? -1n : 1n)) / 2n, places);
}

export function grouped(text) {
  const [whole, places] = text.split(".");
  return whole.replace(/\B(?=(\d{3})+$)/g, ",").replace("-", "−") + (places ? `.${places}` : "");
}

/** To two places. */
export const amount = (text) => (text === null ? "–" : grouped(round(text, 2)));

export const change = (text) => (sign(text) > 0 ? "+" : "") + amount(text);

export const tone = (text) => ["fall", "quiet", "rise"][sign(text) + 1];
