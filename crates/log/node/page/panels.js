// Everything around the figure: the verdict, the gauges, and the cards below.

import { ROLES } from "./reading.js";
import { bytes, compact, counted, duration, html, loaded, percent, put, svg, whole } from "./write.js";

const HISTORY = 60;
const MOST_TROUBLES = 3;
const MOST_SLOW_HOSTS = 6;
const MOST_NAMES = 5;
const MOST_STALLS = 8;

/** In the order in which a request meets them. The last two can delay any of the others. */
const STAGES = {
  socket_wait: "waiting in a socket",
  log_batch: "logging a batch",
  vote_sync: "syncing votes",
  read_round: "asking a read quorum",
  read_wait: "waiting for a watermark",
  lane_round: "executing",
  event_loop: "one round of the event loop",
  not_running: "due, but not running",
};

export function drawVerdict(severity, text) {
  document.getElementById("verdict").className = severity;
  document.title = `gridlog: ${text}`;
  put("verdict", text);
}

export function drawHeader(reading) {
  const { severity, summary } = reading.survey.health;
  drawVerdict(severity, summary);
  const progress = reading.leader?.status.leader.progress;
  const facts = [counted(reading.nodes.length, "node"), `epoch ${reading.survey.epoch}`];
  if (progress) facts.push(`chosen to slot ${whole(progress.committed)}`, `trimmed to ${whole(progress.trimmed)}`);
  for (const zone of new Set(reading.nodes.map((node) => node.zone).filter(Boolean).sort())) {
    const nodes = reading.nodes.filter((node) => node.zone === zone);
    facts.push(`zone ${zone}: ${nodes.filter((node) => node.status).length} of ${nodes.length} up`);
  }
  put("facts", facts.join(" · "));
}

const latency = (title, stage, kind) => ({
  title: `${title}, p99`,
  kind,
  measure: (reading) => reading.quantile(stage, 0.99),
  format: duration,
  note: (reading) => `median ${duration(reading.quantile(stage, 0.5))}`,
});

const laggard = (reading) => reading.withRole("replica").reduce((a, b) => (b.lag > a.lag ? b : a));

const GAUGES = [
  {
    title: "Writes a second",
    kind: "write",
    measure: (reading) => reading.rate("writes_admitted"),
    note: (reading) => `${compact(reading.rate("requests_refused"))} requests/s refused`,
  },
  {
    title: "Reads a second",
    kind: "read",
    measure: (reading) => reading.rate("reads_admitted"),
    note: (reading) => `${compact(reading.rate("reads_refused"))} refusals/s at replicas`,
  },
  latency("Logging a batch", "log_batch", "write"),
  latency("Read quorum", "read_round", "read"),
  latency("Syncing votes", "vote_sync", "write"),
  {
    title: "Replica lag, slots",
    measure: (reading) => laggard(reading).lag,
    note: (reading) => (laggard(reading).lag ? `worst: ${laggard(reading).name}` : "all have caught up"),
  },
  {
    title: "Holes filled",
    measure: (reading) => reading.count("holes_filled"),
    note: (reading) => `${counted(reading.count("elections_won"), "election")}, ${compact(reading.count("messages_fenced"))} fenced`,
  },
].map((gauge) => ({ kind: "", format: compact, history: [], ...gauge }));

/** Call it once for each survey: it adds a point to every line. */
export function drawGauges(reading) {
  put("gauges", GAUGES.map(({ title, kind, measure, format, note, history }) => {
    const value = measure(reading);
    if (value != null && history.push(value) > HISTORY) history.shift();
    const text = [html("h2", {}, title), html("b", {}, format(value)), html("p", {}, note(reading))];
    return html("div", { class: `card gauge ${kind}` }, text, sparkline(history));
  }));
}

function sparkline(values) {
  const top = Math.max(...values) || 1;
  const points = values.map((value, index) => [(100 * index) / Math.max(values.length - 1, 1), 29 - (26 * value) / top]);
  const shapes = [svg("polygon", { points: `0,30 ${points.join(" ")} 100,30` }), svg("polyline", { points: points.join(" ") })];
  return svg("svg", { viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true }, values.length > 1 && shapes);
}

/** The node has judged the cluster, as `gridlog health` does. Troubles of one kind share a remedy. */
export function drawTroubles({ survey: { health: { troubles } } }) {
  const line = ({ subjects, detail }) => {
    const more = subjects.length > MOST_NAMES ? ` and ${subjects.length - MOST_NAMES} more` : "";
    return html("p", {}, html("b", {}, subjects.slice(0, MOST_NAMES).join(", ") + more), `: ${detail}`);
  };
  const item = (alike) => {
    const [{ severity, remedy }] = alike;
    const more = alike.length > MOST_TROUBLES && html("p", {}, `and ${alike.length - MOST_TROUBLES} more, which \`gridlog health\` lists`);
    return html("li", { class: severity }, alike.slice(0, MOST_TROUBLES).map(line), more, html("small", {}, remedy));
  };
  document.getElementById("troubles").hidden = !troubles.length;
  put("troubles", html("ul", {}, [...Map.groupBy(troubles, (trouble) => trouble.kind).values()].map(item)));
}

export function drawSlowHosts({ survey: { slow_hosts: hosts } }) {
  const rows = hosts.slice(0, MOST_SLOW_HOSTS).flatMap(({ host, node, lateness_ms: lateness }) => [
    html("dt", {}, host),
    html("dd", {}, `${node} runs ${lateness.toFixed(1)} ms late on average`),
  ]);
  put("slow", html("h2", {}, "Slow machines"), rows.length ? html("dl", {}, rows) : html("p", {}, "No machine has been found slow."));
}

export function drawLoads(reading) {
  const rows = Object.entries(ROLES).flatMap(([role, { title }]) => {
    const load = Math.max(0, ...reading.withRole(role).map((node) => node.load));
    const bar = html("i", { class: reading.busiest?.roles.includes(role) ? "bar busiest" : "bar" });
    return [html("span", {}, title), loaded(bar, load), html("b", {}, percent(load))];
  });
  put("loads", html("h2", {}, "Busiest thread of each role"), html("div", {}, rows));
}

export function drawStages(reading) {
  const rows = Object.entries(STAGES).flatMap(([stage, title]) => {
    const [median, p99] = [0.5, 0.99].map((share) => duration(reading.quantile(stage, share)));
    return [html("dt", {}, title), html("dd", {}, `median ${median}, p99 ${p99}`)];
  });
  put("stages", html("h2", {}, "Time by stage"), html("dl", {}, rows));
}

export function drawStalls({ nodes }) {
  const all = nodes.flatMap(({ name, status }) => (status?.stalls ?? []).map((stall) => ({ name, ...stall })));
  const latest = all.sort((a, b) => b.ended_ms - a.ended_ms).slice(0, MOST_STALLS);
  const rows = latest.flatMap(({ name, stage, ended_ms, took_ms }) => [
    html("dt", {}, new Date(ended_ms).toLocaleString()),
    html("dd", {}, `${name}: ${duration(took_ms)}, ${STAGES[stage] ?? stage}`),
  ]);
  put("stalls", html("h2", {}, "Latest stalls"), rows.length ? html("dl", {}, rows) : html("p", {}, "No stage has stalled."));
}

export function drawDetails(node) {
  if (!node) return put("details", html("p", {}, "Point at a node to see more of it."));
  const rows = detailsOf(node).filter(([, value]) => value);
  const title = html("h2", {}, html("a", { href: `http://${node.http}/status` }, node.name), html("small", {}, "point at any node"));
  put("details", title, html("dl", {}, rows.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)])));
}

function detailsOf({ address, zone, roles, shard, state, reasons, status }) {
  const { process, leader, acceptor, replica } = status ?? {};
  return [
    ["roles", roles.join(", ") + (shard == null ? "" : `, shard ${shard}`)],
    ["address", zone ? `${address}, in ${zone}` : address],
    [state, reasons.join("; ")],
    ["process", process && `${process.pid}, up for ${duration(process.uptime_ms)}`],
    ["uses", process && `${percent(process.busy)} of a thread, ${bytes(process.resident_bytes)}`],
    // One connection is the survey's own.
    ["clients", process?.clients > 1 && whole(process.clients - 1)],
    ["ballot", leader && `round ${leader.ballot.round}`],
    ["votes", acceptor && `${acceptor.standing}, holds ${whole(acceptor.votes)} up to slot ${whole(acceptor.watermark)}`],
    ["slots", replica && `${whole(replica.applied)} applied, ${whole(replica.durable)} on disk`],
    ["state", replica && bytes(replica.state_bytes)],
  ];
}

/** With TLS the paths are left out, since anybody may see this page. */
export function drawDirectories({ leader }) {
  const planner = leader?.status.planner;
  const { hot_directories: hot = [], volumes = [] } = planner ?? {};
  document.getElementById("directories").hidden = !hot.length && !volumes.length;
  const where = (places) => {
    const shards = [...new Set(places.map((place) => place.shard))].sort((a, b) => a - b);
    const partitions = places.length == 1 ? `partition ${places[0].partition}` : counted(places.length, "partition");
    return `${partitions}, on ${shards.length == 1 ? "shard" : "shards"} ${shards.join(", ")}`;
  };
  const row = (path, text) => [html("dt", {}, path || "(see gridlog status)"), html("dd", {}, text)];
  const list = (title, rows) => rows.length > 0 && [html("h2", {}, title), html("dl", {}, rows.flat())];
  put(
    "directories",
    list("Hot directories", hot.map(({ path, load, places }) => row(path, `${percent(load)} of a thread, in ${where(places)}`))),
    list(
      planner?.is_paused ? "Split volumes (automatic moves are paused)" : "Split volumes",
      volumes.map((it) => row(it.path, `${bytes(it.bytes)} in ${where(it.places)}${it.is_moving ? ", moving" : ""}`)),
    ),
  );
}
