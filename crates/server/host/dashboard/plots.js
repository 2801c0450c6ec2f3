// Live plots, made from the differences between readings of this host's /metrics.

import { byId, element, read } from "./page.js";

const POINTS = 90;
/** A percentile needs more than one second's wakes. */
const WAIT_READINGS = 10;
const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [300, 124, 40, 8, 104];

const readings = [];
const history = { requests: [], waits: [], calls: [], bytes: [] };

/** A host that has --admin-listen gives its metrics here only to the operator, at another path. */
let path = "/metrics";

export async function showPlots() {
  const text = await read(path).catch((error) => {
    if (![401, 403, 404].includes(error.status)) throw error;
    path = "/dashboard/metrics";
  });
  if (text === undefined) return;
  const lines = text.matchAll(/^(roost_\S+) (\S+)$/gm);
  const values = new Map([...lines].map(([, series, value]) => [series, Number(value)]));
  readings.push({ seconds: performance.now() / 1000, values });
  if (readings.length > WAIT_READINGS + 1) readings.shift();
  if (readings.length < 2) return;

  const [first, last, now] = [readings[0], readings.at(-2), readings.at(-1)];
  const rate = (name, label) =>
    growth(last, now, name, label).reduce((sum, [, grown]) => sum + grown, 0) /
    (now.seconds - last.seconds);
  const wait = (wake, share) =>
    percentileMs(growth(first, now, "roost_request_wait_seconds_bucket", `wake="${wake}"`), share);
  const calls = (op) => rate("roost_bucket_calls_total", `operation="${op}"`);
  const mib = (op) => rate("roost_bucket_bytes_total", `operation="${op}"`) / 2 ** 20;
  const requests = (...wakes) =>
    wakes.reduce((sum, wake) => sum + rate("roost_request_wait_seconds_count", `wake="${wake}"`), 0);
  plot("requests", { awake: requests("none"), hot: requests("hot"), warm: requests("warm"), "cold or boot": requests("cold", "boot") });
  const hot = { "hot p50": wait("hot", 0.5), "hot p99": wait("hot", 0.99) };
  plot("waits", { ...hot, "warm p99": wait("warm", 0.99), "cold p99": wait("cold", 0.99), "boot p99": wait("boot", 0.99) }, true);
  plot("calls", { reads: calls("get"), writes: calls("put"), lists: calls("list"), deletes: calls("delete") });
  plot("bytes", { read: mib("get"), written: mib("put") });
}

/** How much each series of a counter that has `label` grew. A restart makes it shrink. */
function growth(before, after, name, label) {
  return [...after.values]
    .filter(([series]) => series.startsWith(`${name}{`) && series.includes(label))
    .map(([series, value]) => [series, Math.max(value - (before.values.get(series) ?? 0), 0)]);
}

/** Interpolated within a histogram's cumulative buckets, as Prometheus does. Null if it is empty. */
function percentileMs(buckets, share) {
  const rank = (buckets.at(-1)?.[1] ?? 0) * share;
  let [lowerMs, below] = [0, 0];
  for (const [series, upTo] of rank ? buckets : []) {
    const upperMs = 1000 * Number(series.match(/le="([^"]+)"/)[1]) || lowerMs;
    if (upTo >= rank) return lowerMs + ((upperMs - lowerMs) * (rank - below)) / (upTo - below);
    [lowerMs, below] = [upperMs, upTo];
  }
  return null;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
  made.append(...children);
  return made;
}

/** The values to mark on an axis that reaches `most`, and where on it a value lies, from 0 to 1. */
function axis(most, isLogarithmic) {
  if (isLogarithmic) {
    const decades = Math.max(Math.ceil(Math.log10(most)), 1);
    const marks = Array.from({ length: decades + 1 }, (_, power) => 10 ** power);
    return { marks, place: (value) => Math.log10(Math.max(value, 1)) / decades };
  }
  const unit = 10 ** Math.floor(Math.log10(most));
  const top = unit * [1, 2, 4, 6, 10].find((times) => times * unit >= most);
  return { marks: [0, top / 2, top], place: (value) => value / top };
}

function plot(id, point, isLogarithmic = false) {
  const points = history[id];
  if (points.push(point) > POINTS) points.shift();
  const { marks, place } = axis(Math.max(0.1, ...points.flatMap(Object.values)), isLogarithmic);
  const x = (index) => WIDTH - ((points.length - 1 - index) * (WIDTH - LEFT)) / (POINTS - 1);
  const y = (value) => BOTTOM - place(value) * (BOTTOM - TOP);
  const round = (value) => String(Number(value.toPrecision(3)));

  const grid = marks.flatMap((mark) => [
    shape("line", { x1: LEFT, x2: WIDTH, y1: y(mark), y2: y(mark) }),
    shape("text", { x: LEFT - 5, y: y(mark) + 4, "text-anchor": "end" }, round(mark)),
  ]);
  const names = Object.keys(point);
  const lines = names.map((name, series) => {
    const steps = points.map((each, index) => {
      const joins = (points[index - 1]?.[name] ?? null) !== null;
      return each[name] === null ? "" : `${joins ? "L" : "M"}${x(index)} ${y(each[name])}h0`;
    });
    return shape("path", { class: `series-${series}`, d: steps.join("") });
  });
  const ends = [
    shape("text", { x: LEFT, y: HEIGHT - 5 }, `${POINTS} s ago`),
    shape("text", { x: WIDTH, y: HEIGHT - 5, "text-anchor": "end" }, "now"),
  ];
  const legend = names.map((name, series) => {
    const value = point[name] === null ? "–" : round(point[name]);
    return element("span", { className: `series-${series}` }, `${name} ${value}`);
  });
  const picture = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}` }, ...grid, ...ends, ...lines);
  byId(id).replaceChildren(picture, element("p", {}, ...legend));
}
