// The page for many clusters. They arrive sorted, the most urgent first.

import {
  NO_FAILOVERS, badge, count, dot, figure, h, healthOf, linkTo, millis, panel, sentence, short, table, when,
} from "./parts.js";

// The rest of the unwell follow in the grid, which must stay in sight when a whole zone fails.
const MOST_WITH_ADVICE = 4;
const MOST_FAILOVERS = 6;

export function fleetPage(clusters, now) {
  const counted = (health) => clusters.filter((cluster) => healthOf(cluster) === health).length;
  const tally = (health) => figure(health, counted(health), counted(health) ? health : "none");
  const rates = clusters.map((cluster) => cluster.rate).filter((rate) => rate != null);
  const withoutBackup = clusters.filter((cluster) => cluster.lacks_backup).length;
  const worst = ["unavailable", "degraded", "unknown"].find(counted) ?? "healthy";
  const parts = [
    h("div", { class: "figures" },
      figure("clusters", clusters.length),
      ["unavailable", "degraded", "healthy"].map(tally),
      counted("unknown") > 0 && tally("unknown"),
      withoutBackup > 0 && figure("without a backup", withoutBackup, "unavailable"),
      figure("commits a second", count(rates.length ? rates.reduce((a, b) => a + b) : null))),
    attention(clusters.filter((cluster) => cluster.advice.length || (cluster.health ?? "healthy") !== "healthy")),
    h("div", { class: "beside" },
      panel("clusters", "Clusters", legend(), h("div", { class: "grid" }, clusters.map(tile))),
      h("div", { class: "stack" }, zones(clusters), failovers(clusters, now))),
  ];
  return { title: `${counted(worst)} ${worst}`, parts };
}

function attention(unwell) {
  if (!unwell.length) return null;
  const more = unwell.length > MOST_WITH_ADVICE && `the ${MOST_WITH_ADVICE} most urgent of ${unwell.length}`;
  const row = (cluster) => h("div", { class: "case" },
    h("a", { href: linkTo(cluster) }, cluster.name),
    badge(cluster),
    h("span", { class: "dots" }, cluster.members.map(dot)),
    h("p", {}, sentence(cluster.advice.slice(0, 2).join(" ") || troubles(cluster).join("; ")),
      cluster.advice.length > 2 && [" ", h("a", { href: linkTo(cluster) }, `${cluster.advice.length - 2} more`)]));
  return panel("advice", "What to do next", more, unwell.slice(0, MOST_WITH_ADVICE).map(row));
}

const troubles = ({ members }) => members.filter((it) => it.trouble).map((it) => `member ${it.id} is ${it.trouble}`);

const tile = (cluster) =>
  h("a", {
    class: `tile ${healthOf(cluster)}`,
    href: linkTo(cluster),
    title: [`${cluster.name} is ${healthOf(cluster)}`, ...troubles(cluster), ...(cluster.lacks_backup ? ["it has no backup"] : [])].join("\n"),
  }, h("b", {}, cluster.name), h("small", {}, short(cluster.rate)), h("span", { class: "dots" }, cluster.members.map(dot)));

const legend = () => [
  [{ role: "primary" }, "primary"], [{ role: "replica" }, "replica"],
  [{ role: "replica", trouble: true }, "unwell"], [{ role: "down" }, "down"],
].map(([member, word]) => h("span", { class: "key" }, dot(member), word)).concat("figures are commits a second");

// Shows at once whether many clusters' troubles are one zone's.
function zones(clusters) {
  const members = clusters.flatMap((cluster) => cluster.members);
  const names = [...new Set(members.map((member) => member.zone).filter(Boolean))].sort();
  const row = (name) => {
    const here = members.filter((member) => member.zone === name);
    const unwell = here.filter((member) => member.trouble).length;
    const primaries = here.filter((member) => member.role === "primary").length;
    return [name, here.length, primaries, h("span", unwell ? { class: "alarm" } : {}, unwell)];
  };
  return names.length > 0 && panel("zones", "Zones", null, table(["zone", "#members", "#primaries", "#unwell"], names.map(row)));
}

function failovers(clusters, now) {
  const all = clusters.flatMap((cluster) => cluster.failovers.map((failover) => ({ cluster, ...failover })));
  const row = ({ cluster, at, from, to, cause, gap_ms }) => h("div", { class: "event" },
    h("a", { href: linkTo(cluster) }, cluster.name), `member ${from} → ${to}, gap ${millis(gap_ms)}`, when(at, now),
    h("small", {}, cause));
  const rows = all.sort((a, b) => b.at - a.at).slice(0, MOST_FAILOVERS).map(row);
  return panel("failovers", "Latest failovers", null, rows.length ? rows : h("p", { class: "quiet" }, NO_FAILOVERS));
}
