// Building elements, wording numbers, and the parts that both pages have.
// Strings only ever become text nodes or attribute values: nothing is parsed as HTML.

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const h = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Makes `old` look like `fresh`, and leaves alone what is the same, so that selections and clicks survive a redraw.
export function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || old.nodeType === Node.TEXT_NODE) return old.replaceWith(fresh);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  const [had, wanted] = [[...old.childNodes], [...fresh.childNodes]];
  wanted.forEach((child, index) => (had[index] ? patch(had[index], child) : old.append(child)));
  had.slice(wanted.length).forEach((child) => child.remove());
}

// What is not known is a dash, never a zero.
const orDash = (word) => (value) => (value == null ? "–" : word(value));
const round = (value) => Number(value.toPrecision(3));

export const count = orDash((value) => Math.round(value).toLocaleString("en"));
export const short = orDash((value) =>
  value >= 1e6 ? `${round(value / 1e6)}M` : value >= 1e3 ? `${round(value / 1e3)}k` : `${Math.round(value)}`);
export const millis = orDash((ms) =>
  ms >= 120e3 ? `${count(ms / 60e3)} min` : ms >= 1e3 ? `${round(ms / 1e3)} s` : `${round(ms)} ms`);
export const bytes = orDash((value) =>
  value >= 2 ** 30 ? `${round(value / 2 ** 30)} GiB`
  : value >= 2 ** 20 ? `${round(value / 2 ** 20)} MiB` : `${Math.round(value / 2 ** 10)} KiB`);

// Times are microseconds since 1970.
const iso = (time) => new Date(Math.min(time / 1e3, 8e15)).toISOString();
export const clock = (time) => iso(time).slice(11, 19);

export function duration(seconds) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${unit}`;
}

export const ago = (time, now) => `${duration(Math.max(0, (now - time) / 1e6))} ago`;

export const healthOf = (cluster) => cluster.health ?? "unknown";
export const badge = (cluster) => h("span", { class: `badge ${healthOf(cluster)}` }, healthOf(cluster));
export const linkTo = (cluster) => `#${encodeURIComponent(cluster.name)}`;

// The shape says as much as the colour: a square is the primary, and a ring is a member that is down.
export const dot = ({ role, trouble }) => h("i", { class: `dot ${role}${trouble ? " unwell" : ""}` });

// Advice has its commands in backticks.
export const sentence = (text) => text.split("`").map((part, index) => (index % 2 ? h("code", {}, part) : part));

export const panel = (id, title, note, ...body) =>
  h("section", { id, class: "panel" }, h("h2", {}, title, note && h("small", {}, note)), body);

export const figure = (label, value, mood = "") =>
  h("div", { class: `figure ${mood}` }, h("b", {}, value), h("span", {}, label));

// A heading that starts with `#` is that of a column of numbers.
export function table(headings, rows) {
  const cell = (tag, index, content) => h(tag, headings[index].startsWith("#") ? { class: "number" } : {}, content);
  return h("div", { class: "scrolls" }, h("table", {},
    h("thead", {}, h("tr", {}, headings.map((text, index) => cell("th", index, text.replace("#", ""))))),
    h("tbody", {}, rows.map((row) => h("tr", {}, row.map((content, index) => cell("td", index, content)))))));
}

export const when = (time, now) => h("time", { title: iso(time) }, ago(time, now));
export const NO_FAILOVERS = "None that a running log node remembers.";
