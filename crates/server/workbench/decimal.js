// Numbers as text, so that no digit passes through a float on its way to the screen.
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

/** A finite float's text, without an exponent. */
export function withoutExponent(text) {
  const [mantissa, exponent = 0] = text.split("e");
  const places = Math.max(0, scaleOf(mantissa) - Number(exponent));
  return fromDigits(toDigits(mantissa, places + Number(exponent)), places);
}

/** As in SQL, NULLs count for nothing, and the sum of nothing is NULL. */
export function sum(texts) {
  const given = texts.filter((text) => text !== null);
  const scale = given.reduce((most, text) => Math.max(most, scaleOf(text)), 0);
  const digits = given.reduce((total, text) => total + toDigits(text, scale), 0n);
  return given.length ? fromDigits(digits, scale) : null;
}

export const subtract = (a, b) => sum([a ?? "0", b && (b.startsWith("-") ? b.slice(1) : `-${b}`)]);

/** Has the sign of the part. It is null if the whole is zero. */
export function percentage(part, whole) {
  if (!sign(whole)) return null;
  const scale = Math.max(scaleOf(part), scaleOf(whole));
  return round(fromDigits(toDigits(part, scale + 5) / toDigits(whole.replace("-", ""), scale), 3), 2);
}

/** One spelling for 7, 07 and 7.0. */
export const plainest = (text) => text.replace(/^(-?)0+(?=\d)/, "$1").replace(/\.0*$|(\.\d*[1-9])0+$/, "$1");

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

/** Undoes `grouped`. Any other comma stays, so that 0,5 is refused and not read as 5. */
export const ungrouped = (text) =>
  text.replace("−", "-").replace(/^-?[1-9]\d{0,2}(,\d{3})+(?=\.|$)/, (whole) => whole.replaceAll(",", ""));

/** To two places, or to two digits where that would make a zero of it. */
export function amount(text) {
  if (text === null) return "none";
  const isTiny = sign(text) && !sign(round(text, 2));
  return grouped(round(text, isTiny ? text.split(".")[1].search(/[1-9]/) + 2 : 2));
}

export const change = (text) => (sign(text) > 0 ? "+" : "") + amount(text);

export const tone = (text) => ["fall", "quiet", "rise"][sign(text) + 1];
