// This script draws the tracker's page, which shows how many copies of each model donors keep, and the load on the seeds and
// the relay.

import { SliceMap } from "./map.js";
import { $, bytes, count, duration, element, get, number, poll, row, showFigure, showLink } from "./page.js";

const shades = [
  { from: 0, colour: "--copies-0", label: "no copy" },
  { from: 1, colour: "--copies-1", label: "1 copy" },
  { from: 2, colour: "--copies-2", label: "2 copies" },
  { from: 3, colour: "--copies-3", label: "3 copies" },
  { from: 4, colour: "--copies-4", label: "4 or 5" },
  { from: 6, colour: "--copies-6", label: "6 or more" },
];

const paths = {
  dialable: "open port",
  cone: "behind NAT",
  symmetric: "behind strict NAT; may need a relay",
  unknown: "not known yet",
};

// getSoon gives up on a tracker that is frozen, so that the page does not go on showing old figures as current.
const getSoon = (path) => get(path, { signal: AbortSignal.timeout(20_000) });

const risksShown = 10;
// cards holds each model's part of the page, by the model's name.
const cards = new Map();

for (const figure of document.querySelectorAll(".chart")) figure.append($("#chart").content.cloneNode(true));
poll(refresh, () => 2000);

async function refresh() {
  const { status, load, load_interval_s: intervalS, problems, unseeded, enrolled_donors: gifts } = await getSoon("ui/state");
  for (const [name, slices] of Object.entries(status.ready ? unseeded : {})) {
    problems.push(`No seed offers ${count(slices, "slice")} of ${name}. Check that the seed is running, and has the model's files or can reach its web server.`);
  }
  if (isShortOfUpload(status.claims)) {
    problems.push("The swarm is short of upload, and chats are late. Raise the seed's limit, or find donors with room for the models in use.");
  }
  $("#problems").replaceChildren(...problems.map((problem) => element("p", problem.replaceAll("`", ""), "error")));
  const atRisk = sum(status.models, "at_risk");
  if (!status.ready) showLink("Catching up with the swarm: these counts are still too low", false);
  else if (problems.length > 0) showLink(`${count(problems.length, "problem")} · catalogue version ${status.catalog_version}`, false);
  else if (atRisk > 0) showLink(`${count(atRisk, "slice")} at risk · catalogue version ${status.catalog_version}`, false);
  else showLink(`Catalogue version ${status.catalog_version}`, true);
  showTotals(status);
  showClaims(status.claims);
  showGifts(gifts);
  showPaths(status.peers);
  showChart($("#seed"), load.map((l) => l.seed_bytes_per_s), intervalS);
  showChart($("#relay"), load.map((l) => l.relay_bytes_per_s), intervalS);

  const staged = (status.staged ?? []).map((m) => ({ ...m, name: `${m.name} (staged)` }));
  const models = [...status.models, ...staged];
  $("#no-models").hidden = models.length > 0;
  for (const [name, card] of cards) {
    if (models.some((m) => m.name === name)) continue;
    card.root.remove();
    cards.delete(name);
  }
  await Promise.all(models.map((model) => showModel(model, status)));
}

const sum = (items, key) => items.reduce((total, item) => total + item[key], 0);

function showTotals(status) {
  const chatters = sum(status.peers.filter((p) => p.role === "chatter"), "count");
  showFigure("peers", number(sum(status.peers, "count")), count(chatters, "chatter"));
  const suspects = status.suspects > 0 ? `; ${status.suspects} failed an audit` : "";
  const enrolment = status.enrols
    ? `${number(status.enrolled)} enrolled, and ${number(status.uncounted)} others do not count`
    : `none is enrolled, so anyone with an invite is ${status.keeps_surplus ? "counted" : "trusted"} as a donor`;
  showFigure("donors", number(status.donors), `in ${count(status.networks, "network")}${suspects}; ${enrolment}`);
  showFigure("disk", bytes(status.disk_bytes), `${bytes(status.free_bytes)} still free`);
  const { lack } = status;
  const remedy = `${count(lack.donors, "more donor")} with ${bytes(lack.donor_bytes)} each would give 3 copies of everything`;
  if (lack.bytes > 0) showFigure("lack", bytes(lack.bytes), remedy);
  else showFigure("lack", "–", status.ready ? "donors give enough" : "not known yet");
  showFigure("risk", status.ready ? number(sum(status.models, "at_risk")) : "–", "with fewer than 3 copies");
  showFigure("orders", number(status.orders), status.at_rest ? restingReason(status) : "onto donors' disks");
}

function restingReason(status) {
  if (sum(status.models, "at_risk") === 0) return "donors have nothing left to copy";
  return status.lack.bytes > 0 ? "donors have no room for the rest" : "no donor can take the slices that are at risk";
}

// A launch is short of upload if chats are this late while this share of it is in use.
const shortLateMs = 5000;
const shortShare = 0.8;
const isShortOfUpload = (claims) => claims.median_late_ms >= shortLateMs && claims.sent_bytes_per_s >= shortShare * claims.up_bytes_per_s && claims.up_bytes_per_s > 0;

function showClaims(claims) {
  const seconds = (ms) => `${number(Math.round(ms / 1000))} s`;
  const late = `late by ${seconds(claims.median_late_ms)} (median) and ${seconds(claims.p99_late_ms)} (p99), `;
  showFigure("waiting", number(claims.waiting_chats), `${claims.waiting_chats > 0 ? late : ""}as chatters claim`);
  showFigure("upload", `${bytes(claims.sent_bytes_per_s)}/s`, `of ${bytes(claims.up_bytes_per_s)}/s, as peers claim`);
}

function showGifts(gifts) {
  const figures = (gift) => [gift.disk_bytes, gift.held_bytes, gift.sent_bytes].map((n) => bytes(n));
  $("#enrolled").hidden = gifts.length === 0;
  $("#enrolled tbody").replaceChildren(...gifts.map((gift) => row(gift.name, ...(gift.online ? figures(gift) : ["away", "–", "–"]))));
}

function showPaths(census) {
  const tally = (reach, role) => number(sum(census.filter((p) => p.reach === reach && p.role === role), "count"));
  const rows = Object.entries(paths).map(([reach, words]) =>
    row(words, ...["chatter", "donor", "seed"].map((role) => tally(reach, role))),
  );
  $("#paths").replaceChildren(...rows);
}

function showChart(root, rates, intervalS) {
  const peak = Math.max(0, ...rates);
  const points = rates.map((rate, i) => `${(100 * i) / Math.max(1, rates.length - 1)},${98 - (90 * rate) / (peak || 1)}`);
  $("polyline", root).setAttribute("points", points.join(" "));
  $("path", root).setAttribute("d", `M0,100 ${points.join(" ")} 100,100z`);
  $(".now", root).textContent = `${bytes(rates.at(-1) ?? 0)}/s`;
  $(".span", root).textContent = `the last ${duration(rates.length * intervalS)}`;
  $("svg", root).ariaLabel = $(".peak", root).textContent = `peak ${bytes(peak)}/s`;
}

async function showModel(model, status) {
  if (!cards.has(model.name)) {
    const root = $("#models").appendChild($("#model").content.firstElementChild.cloneNode(true));
    cards.set(model.name, { root, map: new SliceMap($(".map", root), $(".legend", root), shades) });
  }
  const { root, map } = cards.get(model.name);
  const copied = model.least_copies >= 3;
  $(".name", root).textContent = model.name;
  const nextStep = model.manifest ? "release" : "announce";
  const verdict = status.keeps_surplus ? "copied, but not vouched for" : `ready to ${nextStep}`;
  $(".verdict", root).textContent = !status.ready ? "counting copies" : copied ? verdict : "too few copies";
  $(".verdict", root).classList.toggle("trouble", !copied);
  $(".size", root).textContent =
    `${count(model.slices, "slice")} · ${bytes(model.bytes)} · at least ${count(model.least_copies, "copy", "copies")} of each`;

  map.show(await getSoon(`ui/map?model=${encodeURIComponent(model.manifest ? `@${model.manifest}` : model.name)}`));
  const worst = (model.risks ?? []).slice(0, risksShown);
  $("details", root).hidden = worst.length === 0;
  $("summary", root).textContent = `${count(model.at_risk, "slice")} at risk`;
  $("tbody", root).replaceChildren(...worst.map((risk) => row(map.name(risk.index), risk.copies, risk.cause)));
}
