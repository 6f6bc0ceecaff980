// Asks this node for its survey of the cluster, for as long as somebody is looking.

import { drawFigure } from "./figure.js";
import { drawDetails, drawDirectories, drawGauges, drawHeader, drawLoads, drawSlowHosts, drawStages, drawStalls, drawTroubles, drawVerdict } from "./panels.js";
import { Reading } from "./reading.js";

const PERIOD_MS = 1000;
const TIMEOUT_MS = 6000;

const main = document.querySelector("main");
let reading, selected;

async function refresh() {
  const response = await fetch("cluster", { cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) return drawVerdict("warning", "Still asking the nodes…");
  const survey = await response.json();
  main.hidden = main.inert = false;
  if (survey.serial !== reading?.survey.serial) {
    reading = new Reading(survey, reading?.survey);
    drawGauges(reading);
    drawFigure(reading, selected);
    drawTroubles(reading);
    drawSlowHosts(reading);
    drawLoads(reading);
    drawStages(reading);
    drawStalls(reading);
    drawDirectories(reading);
    drawDetails(reading.byId.get(selected) ?? reading.busiest);
  }
  drawHeader(reading);
}

function select({ target }) {
  const tile = target.closest("[data-id]");
  if (!tile) return;
  selected = Number(tile.dataset.id);
  document.querySelectorAll(".selected").forEach((other) => other.classList.remove("selected"));
  tile.classList.add("selected");
  drawDetails(reading.byId.get(selected));
}

/** An old picture must not pass for a live one. */
function mourn(error) {
  console.warn(error);
  main.inert = true;
  drawVerdict("critical", "This node is not answering: open the page of another");
}

main.addEventListener("pointerover", select);
main.addEventListener("focusin", select);
addEventListener("resize", () => reading && drawFigure(reading, selected));

for (;;) {
  if (!document.hidden) await refresh().catch(mourn);
  await new Promise((resolve) => setTimeout(resolve, PERIOD_MS));
}
