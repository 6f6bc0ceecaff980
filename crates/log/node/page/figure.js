// The cluster as the paper draws it: a box for each role, and the paths of writes and reads.

import { ROLES } from "./reading.js";
import { compact, counted, html, loaded, perSecond, percent, put, svg, whole } from "./write.js";

/** A role with more nodes than this shows a small square for each, in place of a tile. */
const MOST_TILES = { batcher: 6, leader: 4, proxy: 4, acceptor: 12, replica: 8, unbatcher: 6 };

export function drawFigure(reading, selected) {
  for (const [role, { title, unit, counts }] of Object.entries(ROLES)) {
    const nodes = reading.withRole(role);
    const isDense = nodes.length > MOST_TILES[role];
    const draw = (node) => drawNode(node, role, reading, isDense, node.id === selected);
    const arrange = { acceptor: arrangeGrid, replica: arrangeShards }[role] ?? arrangeFreely;
    const isBusiest = reading.busiest?.roles.includes(role);
    const up = nodes.filter((node) => node.status).length;
    const box = document.getElementById(role);
    box.classList.toggle("dense", isDense);
    box.classList.toggle("busiest", isBusiest);
    put(
      role,
      isBusiest && html("b", { class: "flag" }, `busiest · ${percent(reading.busiest.load)}`),
      html("h2", {}, title, html("small", {}, up < nodes.length ? `${up} of ${nodes.length}` : `${up}`)),
      html("p", {}, caption(role, reading) ?? perSecond(reading.rate(...counts), unit)),
      arrange(nodes, draw, reading),
    );
  }
  drawWires(reading);
}

function caption(role, { survey, leader, shards }) {
  const { columns, write_quorum: quorum } = survey;
  if (role === "acceptor") return `${columns[0].length} × ${columns.length} grid · a write needs ${quorum} of a column`;
  if (role === "replica") return counted(shards.size, "shard");
  if (role === "leader") return leader ? `${leader.name} leads, in round ${leader.status.leader.ballot.round}` : "nobody leads";
}

function drawNode(node, role, reading, isDense, isSelected) {
  const leads = role === "leader" && node === reading.leader;
  const note = describe(node, role, leads);
  const classes = ["node", node.state, leads && "leads", isSelected && "selected"].filter(Boolean);
  const attributes = { class: classes.join(" "), "data-id": node.id, "aria-label": `${node.name}: ${note}` };
  const content = isDense ? [] : [html("b", {}, node.name), html("span", {}, note)];
  return loaded(html("button", attributes, content), node.load);
}

function describe(node, role, leads) {
  if (node.state !== "up") return node.state;
  if (role === "leader") return leads ? "leading" : "standby";
  if (role === "replica") return `${counted(node.lag, "slot")} behind`;
  return perSecond(node.rate(...ROLES[role].counts), ROLES[role].unit);
}

function arrangeFreely(nodes, draw) {
  return html("div", { class: "nodes" }, nodes.map(draw));
}

function arrangeGrid(nodes, draw, { survey: { columns }, byId }) {
  const seated = new Set(columns.flat());
  const spares = nodes.filter((node) => !seated.has(node.id));
  const column = (ids) => html("div", { class: "column" }, ids.map((id) => draw(byId.get(id))));
  const bench = spares.length && [html("p", {}, "spares"), arrangeFreely(spares, draw)];
  return html("div", {}, html("div", { class: "grid" }, columns.map(column)), bench);
}

function arrangeShards(_, draw, { shards }) {
  const shard = ([id, nodes]) =>
    html("div", { class: "shard" }, shards.size > 1 && html("small", {}, whole(id)), arrangeFreely(nodes, draw));
  return html("div", { class: "shards" }, [...shards].map(shard));
}

/** The boxes are laid out by the browser, and the wires then run between wherever they are. */
function drawWires(reading) {
  const frame = document.getElementById("figure").getBoundingClientRect();
  const [batcher, leader, proxy, acceptor, replica, unbatcher] = Object.keys(ROLES).map((role) => {
    const { x, y, width, height } = document.getElementById(role).getBoundingClientRect();
    const [left, top] = [x - frame.x, y - frame.y];
    return { left, top, right: left + width, bottom: top + height, x: left + width / 2, y: top + height / 2 };
  });
  const [writes, reads] = [reading.rate("writes_admitted"), reading.rate("reads_admitted")];
  const [slots, level, floor] = [reading.rate("slots_chosen"), proxy.y, acceptor.bottom + 22];
  const across = (kind, rate, from, to, y, label) => wire(kind, rate, [[from, y], [to, y]], label, [(from + to) / 2, y + (y > level ? 17 : -9)]);
  const down = (from, to, label) => wire("write both", slots, [[proxy.x, from], [proxy.x, to]], label, [proxy.x + 12, (from + to) / 2 + 4, "start"]);
  put(
    "wires",
    across("write", writes, 0, batcher.left, level - 7, "clients"),
    across("read", reads, 0, batcher.left, level + 7),
    across("write", writes, batcher.right, proxy.left, level, "batches"),
    down(proxy.top, leader.bottom, `${compact(slots)} slots/s, no payloads`),
    down(proxy.bottom, acceptor.top, perSecond(reading.rate("votes_cast"), "votes")),
    across("write", slots, proxy.right, replica.left, level, "chosen"),
    wire("read both", reads, [[batcher.x + 14, batcher.bottom], [batcher.x + 14, acceptor.y], [acceptor.left, acceptor.y]], "watermarks", [(batcher.x + acceptor.left) / 2, acceptor.y - 9]),
    wire("read", reads, [[batcher.x - 14, batcher.bottom], [batcher.x - 14, floor], [replica.x, floor], [replica.x, replica.bottom]], perSecond(reads, "reads"), [replica.x + 12, acceptor.y, "start"]),
    across("write", writes, replica.right, unbatcher.left, level - 7, "results"),
    across("read", reads, replica.right, unbatcher.left, level + 7),
    across("write", writes, unbatcher.right, frame.width, level - 7, "clients"),
    across("read", reads, unbatcher.right, frame.width, level + 7),
  );
}

function wire(kind, rate, points, label, [x, y, anchor = "middle"]) {
  return svg(
    "g",
    { class: `${kind} ${rate > 0 ? "flowing" : ""}` },
    svg("polyline", { points: points.join(" ") }),
    arrowhead(points.at(-2), points.at(-1)),
    kind.includes("both") && arrowhead(points[1], points[0]),
    label && svg("text", { x, y, "text-anchor": anchor }, label),
  );
}

function arrowhead([fromX, fromY], [x, y]) {
  const degrees = (Math.atan2(y - fromY, x - fromX) * 180) / Math.PI;
  return svg("path", { d: "M1,0 l-10,-4.5 v9 z", transform: `translate(${x},${y}) rotate(${degrees})` });
}
