// The page for one cluster.

import {
  NO_FAILOVERS, badge, bytes, count, dot, duration, figure, h, healthOf, millis, panel, sentence, short, table, when,
} from "./parts.js";
import { plot } from "./plot.js";

export function clusterPage(cluster, now, hasWayBack) {
  const { status, samples } = cluster;
  const chart = (id, title, note, word, least, lines) =>
    panel(id, title, note, plot({ samples, now, lines, word, least, marks: cluster.failovers.map((it) => it.at) }));
  const key = (kind, word) => h("span", { class: "key" }, h("i", { class: `stroke ${kind}` }), word);
  const parts = [
    h("h1", {}, hasWayBack && h("a", { href: "#" }, "all clusters /"), cluster.name, badge(cluster),
      status?.lease_ms != null && h("small", {}, `epoch ${status.epoch} · lease ${millis(status.lease_ms)}`)),
    status ? [figures(cluster), advice(cluster), members(cluster)] : h("p", { class: "quiet" }, "There is no recent report."),
    h("div", { class: "plots" },
      chart("rate", "Commits a second", key("mark", "failover"), short, 10, { rate: "first" }),
      chart("latency", "Time to reach a majority", [key("first", "mean"), key("second", "99% within")], millis, 1,
        { p99_ms: "second", mean_ms: "first" }),
      chart("lag", "Lag", "of the slowest store that answers", millis, 1000, { lag_ms: "first" })),
    failovers(cluster, now),
  ];
  return { title: `${cluster.name} is ${healthOf(cluster)}`, parts };
}

function figures({ status, rate, samples, lacks_backup }) {
  const margin = (label, left) =>
    figure(label, count(left), left == null ? "unavailable" : left ? "" : "degraded");
  return h("div", { class: "figures" },
    status.primary == null ? figure("primary", "none", "unavailable") : figure("primary", `member ${status.primary}`),
    figure("commits a second", count(rate)),
    figure("mean time to a majority", millis(samples.at(-1)?.mean_ms)),
    margin("more can fail, and writes go on", status.survives?.votes),
    margin("more can fail, and no data is lost", status.survives?.data),
    backups(status.archives, lacks_backup));
}

// With several archives, the freshest counts here, and the advice names any that is not.
function backups(archives, lacksBackup) {
  const least = (key) => Math.min(...archives.map((archive) => archive[key] ?? Infinity));
  const [age, lag] = [least("backup_age_seconds"), least("lag_seconds")];
  return [
    lacksBackup && figure("there is nothing to restore from", "no backup", "unavailable"),
    age < Infinity && figure("since the last backup", duration(age)),
    lag < Infinity && figure("the archived log is behind by", duration(lag)),
  ];
}

const advice = (cluster) => cluster.advice.length > 0 &&
  panel("advice", "What to do next", null, h("ul", {}, cluster.advice.map((line) => h("li", {}, sentence(line)))));

function members({ status, members }) {
  const yesOrNo = (value) => (value == null ? "–" : value ? "yes" : "no");
  const row = (member, index) => {
    const { zone, trouble } = members[index];
    const free = [member.disks.log, member.disks.store].filter(Boolean).map((disk) => disk.free);
    return [
      [dot(members[index]), ` ${member.id}`],
      [member.role, trouble && trouble !== member.role && h("small", { class: "warning" }, trouble)],
      zone ?? "–", member.sql, yesOrNo(member.voter), yesOrNo(member.copy),
      count(member.chosen), count(member.applied), millis(member.lag_ms),
      bytes(member.log_bytes), bytes(free.length ? Math.min(...free) : null),
    ];
  };
  const headings = ["member", "role", "zone", "SQL", "vote", "full copy", "#chosen", "#applied", "#lag", "#log", "#disk free"];
  return panel("members", "Members", null, table(headings, status.members.map(row)));
}

function failovers({ failovers }, now) {
  const row = (it) => [
    when(it.at, now), `member ${it.from} → ${it.to}`, it.epoch, it.cause, millis(it.gap_ms), millis(it.commit_gap_ms),
  ];
  const body = failovers.length === 0 ? h("p", { class: "quiet" }, NO_FAILOVERS) : [
    table(["when", "primary", "epoch", "what became of the former primary", "#gap", "#between commits"], failovers.map(row)),
    h("p", { class: "quiet" }, "The gap runs from the former primary's last renewal or commit to the next one's lease. ",
      "Between commits is how long writes stopped under load; on a quiet cluster it includes the quiet."),
  ];
  return panel("failovers", "Failovers", null, body);
}
