// Elements and numbers. Text always goes in as text, never as markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function put(id, ...children) {
  document.getElementById(id).replaceChildren(...children.flat().filter(Boolean));
}

/** Marks an element with a load from 0 to 1, which the style sheet turns into a bar or a shade. */
export function loaded(element, load) {
  element.style.setProperty("--load", load);
  return element;
}

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const UNKNOWN = "–";

export const whole = (number) => number?.toLocaleString("en") ?? UNKNOWN;
export const compact = (number) => (number == null ? UNKNOWN : COMPACT.format(Math.round(number)));
export const perSecond = (rate, unit) => `${compact(rate)} ${unit}/s`;
export const percent = (share) => `${Math.round(share * 100)}%`;
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

export function bytes(count) {
  const power = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), 4);
  return `${+(count / 1024 ** power).toPrecision(3)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(ms) {
  if (ms == null) return UNKNOWN;
  const units = [[172_800_000, 86_400_000, "days"], [7_200_000, 3_600_000, "h"], [120_000, 60_000, "min"], [1000, 1000, "s"]];
  const [, size, unit] = units.find(([from]) => ms >= from) ?? [0, 1, "ms"];
  return `${+(ms / size).toPrecision(2)} ${unit}`;
}
