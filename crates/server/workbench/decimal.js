// Arithmetic on numbers as text, so that no digit passes through a float on its way to the table.

function parse(text) {
  const [whole, places = ""] = text.split(".");
  return { digits: BigInt(whole + places), scale: places.length };
}

export const scaleOf = (text) => parse(text).scale;

/** The number times 10 ^ `scale`, which is at least its own. */
export function toDigits(text, scale) {
  const own = parse(text);
  return own.digits * 10n ** BigInt(scale - own.scale);
}

export function fromDigits(digits, scale) {
  const text = (digits < 0n ? -digits : digits).toString().padStart(scale + 1, "0");
  const point = text.length - scale;
  return (digits < 0n ? "-" : "") + text.slice(0, point) + (scale ? `.${text.slice(point)}` : "");
}

/** A finite float's text, without an exponent. */
export function withoutExponent(text) {
  const [mantissa, exponent = 0] = text.split("e");
  const { digits, scale } = parse(mantissa);
  const places = scale - Number(exponent);
  return places < 0 ? fromDigits(digits * 10n ** BigInt(-places), 0) : fromDigits(digits, places);
}

/** As in SQL's `sum`, a NULL counts for nothing. */
export function add(a, b, sign = 1n) {
  const scale = Math.max(scaleOf(a ?? "0"), scaleOf(b ?? "0"));
  return fromDigits(toDigits(a ?? "0", scale) + sign * toDigits(b ?? "0", scale), scale);
}

export const subtract = (a, b) => add(a, b, -1n);

/** As in SQL, it is null if there are values and all of them are. */
export const sum = (texts) =>
  texts.includes(null) && texts.every((text) => (text ?? null) === null)
    ? null
    : texts.reduce((total, text) => add(total, text), "0");

/** The same for all texts of one number. */
export const canonical = (text) => (text?.includes(".") ? text.replace(/\.?0*$/, "") : text);

export function sign(text) {
  const { digits } = parse(text ?? "0");
  return digits > 0n ? 1 : digits < 0n ? -1 : 0;
}

/** Rounds half away from zero, as PostgreSQL does. */
function quotient(dividend, divisor) {
  const twice = (2n * dividend) / divisor;
  return (twice + (twice < 0n ? -1n : 1n)) / 2n;
}

export function round(text, places) {
  if (text === null) return null;
  const { digits, scale } = parse(text);
  return scale <= places ? text : fromDigits(quotient(digits, 10n ** BigInt(scale - places)), places);
}

/** To two places, with the sign of the part, or null if the whole is zero. */
export function percent(part, whole) {
  const scale = Math.max(scaleOf(part), scaleOf(whole));
  const size = toDigits(whole, scale) * BigInt(sign(whole));
  return size ? fromDigits(quotient(toDigits(part, scale) * 10000n, size), 2) : null;
}

export function grouped(text) {
  if (text === null) return "null";
  const [whole, places] = text.split(".");
  return whole.replace(/\B(?=(\d{3})+$)/g, ",").replace("-", "−") + (places ? `.${places}` : "");
}

export const signed = (text) => (sign(text) > 0 ? "+" : "") + grouped(text);
