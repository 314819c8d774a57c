// A line plot of the latest samples. It starts at zero, and a line breaks wherever nothing was measured.

import { clock, svg } from "./parts.js";

const [WIDTH, HEIGHT] = [440, 170];
const [LEFT, RIGHT, TOP, BOTTOM] = [50, WIDTH - 6, 8, HEIGHT - 22];
const SECOND = 1e6;
// The plot widens through these spans as samples gather.
const SPANS = [60, 120, 300, 600].map((seconds) => seconds * SECOND);
// Samples further apart than this are not joined.
const LONGEST_STEP = 5 * SECOND;

// The next round number whose half is round too.
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].map((step) => step * unit).find((top) => top >= value);
}

// `lines` maps a field of the samples to its line's class. `least` is the lowest that the top of the scale may be.
export function plot({ samples, now, lines, word, least, marks }) {
  const span = SPANS.find((span) => now - (samples[0]?.at ?? now) <= span) ?? SPANS.at(-1);
  const shown = samples.filter((sample) => sample.at >= now - span);
  const top = ceiling(Math.max(least, ...Object.keys(lines).flatMap((field) => shown.map((it) => it[field] ?? 0))));
  const x = (time) => (RIGHT - ((now - time) / span) * (RIGHT - LEFT)).toFixed(1);
  const y = (value) => (BOTTOM - (value / top) * (BOTTOM - TOP)).toFixed(1);

  const path = (field) => shown.map((sample, index) => {
    if (sample[field] == null) return "";
    const before = shown[index - 1];
    const point = `${x(sample.at)} ${y(sample[field])}`;
    // A line of no length still shows, as a dot.
    return before?.[field] != null && sample.at - before.at < LONGEST_STEP ? `L${point}` : `M${point}h0`;
  }).join("");

  return svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, class: "plot" },
    [0, top / 2, top].map((value) => [
      svg("path", { class: "rule", d: `M${LEFT} ${y(value)}H${RIGHT}` }),
      svg("text", { x: LEFT - 6, y: y(value), dy: 4, "text-anchor": "end" }, value ? word(value) : "0"),
    ]),
    [[now - span, "start"], [now - span / 2, "middle"], [now, "end"]].map(([time, anchor]) =>
      svg("text", { x: x(time), y: HEIGHT - 4, "text-anchor": anchor }, clock(time))),
    marks.filter((time) => time >= now - span).map((time) => svg("path", { class: "mark", d: `M${x(time)} ${TOP}V${BOTTOM}` })),
    Object.entries(lines).map(([field, kind]) => svg("path", { class: `line ${kind}`, d: path(field) })));
}
