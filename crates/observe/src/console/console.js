// The console asks one gateway for /_epochal/status and for a search, over and over, and draws the answers.
// Whatever comes from the cluster goes into the page as text, never as markup.

const STATUS_PAUSE_MS = 250;
const SEARCH_PAUSE_MS = 1000;
const PATIENCE_MS = 3000;
/** The span of the chart, and of the rates. */
const HISTORY_MS = 30_000;
const STALL_MS = 3000;
/** Sealing runs at most six epochs ahead of the watermark, so a replica that keeps up lags by less than this. */
const BEHIND_EPOCHS = 10;
const HITS = 8;
const MAX_TERMS = 18;
/** A zone with more nodes than this shows the healthy ones as tiles. */
const MAX_CARDS = 4;

/** Every request of the console goes through here. */
async function ask(path, body) {
  const post = body && { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  const response = await fetch(path, { ...post, signal: AbortSignal.timeout(PATIENCE_MS) });
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error.reason);
  return answer;
}

const $ = (id) => document.getElementById(id);
const number = (value) => Math.round(value).toLocaleString("en");
const count = (value, one, many = `${one}s`) => `${number(value)} ${value === 1 ? one : many}`;
const some = (names) => names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
const byName = (a, b) => a.localeCompare(b, "en", { numeric: true });
const highest = (values) => values.reduce((a, b) => Math.max(a, b), 0);

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat().filter(Boolean));
  return element;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function show(id, tone, ...children) {
  $(id).className = tone;
  $(id).replaceChildren(...children.flat().filter(Boolean));
}

async function repeat(pauseMs, work) {
  for (;;) {
    if (!document.hidden) await work();
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

// The cluster

/** What was seen lately, oldest first. */
const samples = [];

async function watch() {
  try {
    const status = await ask("/_epochal/status");
    if (!status.progress) return unheard("This gateway cannot reach the coordinator");
    const zones = byZone(status);
    remember(status, zones);
    $("cluster").className = "";
    showHealth(status);
    showProgress(status, zones);
    show("zones", "", zones.map(drawZone));
    showHeat(status);
  } catch (error) {
    unheard(`The gateway at ${location.host} does not answer: ${error.message}`);
  }
}

function unheard(reason) {
  $("cluster").className = "unheard";
  show("health", "bad", reason);
}

/** Each zone with its nodes, and each node with its replicas. A lag of null is that of one that has yet to rejoin. */
function byZone({ nodes, progress, leader }) {
  const named = new Map(nodes.map((node) => [node.name, { ...node, leads: node.name === leader, replicas: [] }]));
  for (const set of progress.replica_sets) {
    for (const { node, durable_epoch: durable } of set.replicas) {
      const lag = durable === null ? null : Math.max(0, progress.sealed - durable);
      named.get(node)?.replicas.push({ set: set.name, lag });
    }
  }
  const all = [...named.values()].sort((a, b) => byName(a.name, b.name));
  return [...new Set(all.map((node) => node.zone))].sort(byName).map((name, place) => {
    const nodes = all.filter((node) => node.zone === name);
    const lags = nodes.flatMap((node) => node.replicas.map((replica) => replica.lag));
    const durable = lags.length === 0 || lags.includes(null) ? null : progress.sealed - highest(lags);
    return { name, colour: `zone-${place % 3}`, nodes, durable };
  });
}

function remember({ watermark, shards }, zones) {
  const time = performance.now();
  const durable = new Map(zones.map((zone) => [zone.name, zone.durable]));
  samples.push({ time, watermark, durable, shards });
  while (samples[0].time < time - HISTORY_MS) samples.shift();
}

const STATES = { serving: "serving", catching_up: "catching up", failed: "failed", unreachable: "not answering", draining: "stopping" };
const isStalled = (progress) => progress.watermark_age_ms > STALL_MS;

function showHealth({ nodes, progress, leader, available }) {
  const troubles = Object.entries(STATES).flatMap(([state, words]) => {
    const names = nodes.filter((node) => node.state === state).map((node) => node.name);
    return state === "serving" || names.length === 0 ? [] : [`${some(names.sort(byName))} ${words}`];
  });
  if (isStalled(progress)) {
    const cause = leader && progress.held_by.length > 0 ? `waiting for ${some(progress.held_by)}` : "no epochs are sealed";
    show("health", "bad", `The watermark has stood for ${number(progress.watermark_age_ms / 1000)} s: ${cause}`);
  } else if (!available) {
    show("health", "bad", `No majority: ${troubles.join("; ") || "the coordinator has no leader"}`);
  } else if (troubles.length > 0) {
    show("health", "warn", `${troubles.join("; ")}. The others carry on.`);
  } else {
    show("health", "good", `${count(nodes.length, "node")}, all serving`);
  }
}

function showProgress({ watermark, progress, leader }, zones) {
  const [first, last] = [samples[0], samples.at(-1)];
  const recent = samples.find((sample) => sample.time > last.time - STALL_MS);
  const figures = {
    "Epochs a second": recent === last ? "–" : number((1000 * (watermark - recent.watermark)) / (last.time - recent.time)),
    "Sealed, not visible": number(Math.max(0, progress.sealed - watermark)),
    "Pins": number(progress.pins),
    "Leader": leader ?? "none",
  };
  show("watermark", `${isStalled(progress) ? "bad" : "good"} ${watermark >= 1e6 ? "long" : ""}`, watermark === null ? "–" : number(watermark));
  show("figures", "", Object.entries(figures).flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));

  const x = (time) => 600 - (600 * (last.time - time)) / HISTORY_MS;
  const y = (epoch) => 140 - (134 * Math.max(0, epoch - first.watermark)) / Math.max(10, watermark - first.watermark);
  const area = `${x(first.time)},150 ${samples.map((it) => `${x(it.time)},${y(it.watermark)}`).join(" ")} 600,150`;
  // Each zone's line is that of its slowest replica. They are set apart a little, or one would hide the others.
  const lines = zones.map(({ name, colour }, place) => {
    const known = samples.filter((sample) => sample.durable.get(name) != null);
    const points = known.map((sample) => `${x(sample.time)},${Math.max(0, y(sample.durable.get(name))) + 3 * place}`);
    return svg("polyline", { class: colour, points: points.join(" ") });
  });
  $("chart").replaceChildren(svg("polygon", { points: area }), ...lines);
  show("legend", "", zones.map(({ name, colour }) => html("span", { class: colour }, `zone ${name}`)));
}

function toneOf({ state, replicas }) {
  if (state === "unreachable" || state === "failed") return "bad";
  return state === "serving" && replicas.every(({ lag }) => lag !== null && lag < BEHIND_EPOCHS) ? "good" : "warn";
}

function drawZone({ name, colour, nodes }) {
  const troubled = nodes.filter((node) => toneOf(node) !== "good");
  const carded = nodes.length <= MAX_CARDS ? nodes : troubled.slice(0, MAX_CARDS);
  const tiles = nodes.filter((node) => !carded.includes(node)).map((node) => {
    const lags = node.replicas.map(({ set, lag }) => `\n${set}: ${lag ?? "?"}`).join("");
    return html("i", { class: toneOf(node), title: `${node.name}, ${STATES[node.state]}${lags}` });
  });
  const tiled = tiles.length > 0 && html("div", { class: "tiles" }, tiles);
  return html("div", { class: `zone ${colour}` }, html("h3", {}, `zone ${name}`), carded.map(drawNode), tiled);
}

function drawNode(node) {
  const replicas = node.replicas.map(({ set, lag }) => {
    const bar = html("i", {});
    bar.style.setProperty("--share", `${lag === null ? 100 : Math.min(100, 4 + 32 * Math.log10(1 + lag))}%`);
    const figure = html("span", { class: "lag" }, lag === null ? "?" : number(lag));
    return html("div", { class: "replica" }, html("span", {}, set), bar, figure);
  });
  const note = node.leads ? "leader" : replicas.length === 0 && node.roles.join(", ");
  const name = html("span", {}, node.name, note && html("small", {}, note));
  const head = html("h4", {}, name, html("span", { class: "state" }, STATES[node.state]));
  const reason = node.reason && html("p", { class: "reason" }, node.reason);
  return html("div", { class: `node ${toneOf(node)}`, "data-name": node.name }, head, reason, replicas);
}

function showHeat({ split_terms, shards }) {
  const index = $("index").value;
  const splits = split_terms.filter((split) => split.index === index && split.pieces.length > 1);
  splits.sort((a, b) => b.pieces.length - a.pieces.length || byName(a.term, b.term));
  const terms = splits.slice(0, MAX_TERMS).map(({ field, term, pieces }) => {
    const parts = [`${field}: `, html("b", {}, term), html("small", {}, `×${pieces.length}`)];
    return html("li", { class: "term", title: `On shards ${pieces.join(", ")}` }, parts);
  });
  const rest = splits.length > MAX_TERMS && html("li", { class: "term" }, `and ${splits.length - MAX_TERMS} more`);
  show("heat-note", "", index && `of ${index}, each split over several shards`);
  show("terms", "", terms.length > 0 ? terms : html("li", {}, "No term is hot enough to be split."), rest);

  const own = (all) => all.filter((shard) => shard.index === index);
  const then = samples.find((sample) => own(sample.shards).length > 0) ?? samples[0];
  const before = new Map(own(then.shards).map((shard) => [shard.shard, shard]));
  const pieces = new Set(splits.flatMap((split) => split.pieces));
  const loads = ["written", "read"].map((verb) => {
    const growth = (shard) => shard[`postings_${verb}`] - (before.get(shard.shard) ?? shard)[`postings_${verb}`];
    return drawLoad(verb, own(shards).map((shard) => [shard.shard, Math.max(0, growth(shard))]), pieces);
  });
  show("loads", "", loads);
}

function drawLoad(verb, loads, pieces) {
  const [most, total] = [highest(loads.map(([, load]) => load)), loads.reduce((sum, [, load]) => sum + load, 0)];
  const bars = loads.map(([shard, load]) => {
    const height = load / Math.max(1, most);
    return svg("rect", { class: pieces.has(shard) ? "piece" : "", x: shard, y: 1 - height, width: 0.75, height });
  });
  const width = highest(loads.map(([shard]) => shard)) + 1;
  const skew = total > 0 ? `busiest ${((most * loads.length) / total).toFixed(1)} × the mean` : "none lately";
  const caption = html("p", {}, html("span", {}, `Postings ${verb}, by shard`), html("span", {}, skew));
  return html("div", { class: "load" }, svg("svg", { viewBox: `0 0 ${width} 1`, preserveAspectRatio: "none" }, bars), caption);
}

// Tasks

async function watchTasks() {
  // The cluster's part of the page tells of a gateway that does not answer.
  const { tasks } = await ask("/_tasks?detailed&group_by=none&timeout=2s").catch(() => ({ tasks: [] }));
  $("jobs").hidden = tasks.length === 0;
  show("tasks", "", tasks.map(drawTask));
}

function drawTask({ node, id, description, status }) {
  const counts = ["created", "updated", "deleted", "noops", "version_conflicts"];
  const done = counts.reduce((sum, name) => sum + (status[name] ?? 0), 0);
  const bar = html("i", {});
  bar.style.setProperty("--share", `${Math.min(100, (100 * done) / Math.max(1, status.total ?? 0))}%`);
  const figures = [status.total !== undefined && `${number(done)} of ${number(status.total)}`, status.phase];
  const name = html("span", { title: description }, `${node}:${id} ${description}`);
  return html("div", { class: "replica" }, name, bar, html("span", {}, figures.filter(Boolean).join(", ")));
}

// Searching

/** The names of each index's text fields. */
let textFields = new Map();
/** The highest epoch seen. Sending it keeps answers from going back in time, and lets a cut-off gateway answer stale. */
let minEpoch = 0;
let searchesBegun = 0;
let versionsShown = new Map();

function textFieldsOf(properties = {}, prefix = "") {
  return Object.entries(properties).flatMap(([name, field]) => {
    const isSearchable = field.type === "text" && field.index !== false;
    return isSearchable ? [prefix + name] : textFieldsOf(field.properties, `${prefix}${name}.`);
  });
}

async function learnIndexes() {
  const indexes = Object.entries(await ask(`/_mapping?min_epoch=${minEpoch}&timeout=2s`));
  textFields = new Map(indexes.map(([name, { mappings }]) => [name, textFieldsOf(mappings.properties)]));
  const [names, chosen] = [[...textFields.keys()].sort(byName), $("index").value];
  if (names.join() === [...$("index").options].map((option) => option.value).join()) return;
  show("index", "", names.map((name) => new Option(name, name, false, name === chosen)));
}

/** Every word must be in some field, and the last may be unfinished. */
function queryFor(words, fields) {
  if (words.length === 0) return { match_all: {} };
  if (fields.length === 0) return { match_none: {} };
  const clause = (word, place) => {
    const unfinished = place === words.length - 1 ? [{ multi_match: { query: word, fields, type: "bool_prefix" } }] : [];
    return { bool: { should: [{ multi_match: { query: word, fields } }, ...unfinished] } };
  };
  return { bool: { must: words.map(clause) } };
}

async function search({ isNew }) {
  const turn = ++searchesBegun;
  try {
    if (!isNew) await learnIndexes();
    const index = $("index").value;
    if (!index) return showNoHits("", "There is no index yet.");
    const words = $("words").value.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? [];
    const body = { query: queryFor(words, textFields.get(index)), size: HITS, version: true };
    const answer = await ask(`/${encodeURIComponent(index)}/_search?min_epoch=${minEpoch}&timeout=2s`, body);
    minEpoch = Math.max(minEpoch, answer.epoch);
    if (turn === searchesBegun) showAnswer(answer, words, textFields.get(index), isNew);
  } catch (error) {
    if (turn === searchesBegun) showNoHits("bad", error.message);
  }
}

function showNoHits(tone, reason) {
  show("answer", tone, reason);
  show("hits", "");
}

function showAnswer({ hits: { total, hits }, took, epoch, stale }, words, fields, isNew) {
  const matches = `${total.relation === "gte" ? "over " : ""}${count(total.value, "match", "matches")} in ${took} ms`;
  const badge = html("span", { class: `epoch ${stale ? "warn" : "good"}` }, `epoch ${number(epoch)}`, stale && ", stale");
  show("answer", "", html("span", {}, matches), badge);
  const hasChanged = (hit) => !isNew && versionsShown.get(hit._id) !== hit._version;
  show("hits", "", hits.map((hit) => drawHit(hit, words, fields, hasChanged(hit))));
  versionsShown = new Map(hits.map((hit) => [hit._id, hit._version]));
}

/** Its title, name or shortest text is the heading, other texts a line below, and all else a line below that. */
function drawHit({ _id, _source }, words, fields, hasChanged) {
  const isText = ([name, value]) => fields.includes(name) && typeof value === "string";
  const rank = ([name, text]) => (["title", "name"].includes(name) ? 0 : text.length);
  const texts = Object.entries(_source).filter(isText).sort((a, b) => rank(a) - rank(b)).map(([, text]) => text);
  const plain = (value) => [value].flat().map((it) => (typeof it === "object" ? JSON.stringify(it) : it)).join(", ");
  const facts = Object.entries(_source).filter((entry) => !isText(entry) && plain(entry[1]) !== "");
  const marked = (text) =>
    text.slice(0, 300).split(/([\p{L}\p{N}]+)/u).map((part) => {
      return words.some((word) => part.toLowerCase().startsWith(word)) ? html("mark", {}, part) : part;
    });
  return html(
    "li",
    { class: hasChanged ? "changed" : "", title: `_id ${_id}` },
    html("h3", {}, marked(texts[0] ?? _id)),
    html("p", {}, marked(texts.slice(1).join(" "))),
    html("p", {}, facts.flatMap(([name, value]) => [name, html("b", {}, plain(value))])),
  );
}

$("form").addEventListener("input", () => search({ isNew: true }));
repeat(STATUS_PAUSE_MS, watch);
repeat(SEARCH_PAUSE_MS, watchTasks);
repeat(SEARCH_PAUSE_MS, () => search({ isNew: false }));
