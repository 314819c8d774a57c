// Asks the dashboard for news once a second, and redraws. `#NAME` in the address picks a cluster.

import { clusterPage } from "./cluster.js";
import { fleetPage } from "./fleet.js";
import { clock, h, patch } from "./parts.js";

const REFRESH_MS = 1000;
const GIVE_UP_MS = 4000;

const main = document.querySelector("main");
const freshness = document.querySelector("#freshness");
let answeredAt = null;
let round = 0;

async function ask(path) {
  // An address with a login in it cannot be fetched, so the path is taken from one without.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(GIVE_UP_MS) });
  if (response.status === 404) return null;
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

async function load() {
  let name = location.hash.slice(1);
  const hasWayBack = name !== "";
  if (!name) {
    const { now, data } = await ask("api/fleet");
    if (data.length !== 1) return { now, ...fleetPage(data, now) };
    name = encodeURIComponent(data[0].name);
  }
  const answer = await ask(`api/clusters/${name}`);
  if (!answer) return { now: Date.now() * 1e3, title: "not found", parts: [h("p", {}, "There is no such cluster.")] };
  return { now: answer.now, ...clusterPage(answer.data, answer.now, hasWayBack) };
}

async function refresh() {
  const mine = ++round;
  const page = await load().catch((error) => console.warn(error));
  if (mine !== round) return;

  // Old news must never pass for the present.
  document.body.classList.toggle("stale", !page);
  if (page) {
    answeredAt = page.now;
    patch(main, h("main", {}, page.parts));
    document.title = `${page.title} · Synod`;
    freshness.textContent = `live · ${clock(answeredAt)} UTC`;
  } else {
    document.title = "no news · Synod";
    freshness.textContent = `The dashboard does not answer.${answeredAt ? ` This is how things were at ${clock(answeredAt)} UTC.` : ""}`;
  }
  setTimeout(() => mine === round && refresh(), REFRESH_MS);
}

addEventListener("hashchange", () => refresh().then(() => scrollTo(0, 0)));
refresh();
