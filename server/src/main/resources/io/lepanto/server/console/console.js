// Signs in, polls the node once a second while the page is visible, and shows its answer.
// Text from the cluster reaches the page only through textContent, so it is never markup.

import {
  drawBars,
  drawChart,
  drawRing,
  findRingNode,
  HISTORY_LENGTH,
  roundUpScale,
} from "./drawing.js";

/**
 * These types mirror ConsoleState.java.
 *
 * @typedef {object} Load
 * @property {number} cpuPercent
 * @property {number} sessionCount
 * @property {number} commitRate
 * @property {number} diskBytesPerSecond
 * @property {number} networkBytesPerSecond
 * @property {number} freeDiskBytes
 *
 * @typedef {object} ClusterNode
 * @property {"up" | "recovering" | "unresponsive" | "down"} state
 * @property {number} scanShare
 * @property {Load} [load]
 *
 * @typedef {object} Recovery
 * @property {number} fragmentId
 * @property {number} nodeId
 * @property {string} role
 * @property {number} copiedBytes
 * @property {number} totalBytes
 *
 * @typedef {object} Query
 * @property {number} processId
 * @property {string} userName
 * @property {string} text
 * @property {string} plan
 * @property {number} elapsedMillis
 * @property {number} progress
 * @property {number} scanSkew
 * @property {number} memorySkew
 * @property {number[]} scannedRowCounts
 *
 * @typedef {object} ClusterState
 * @property {number} nodeId
 * @property {number} commitRate
 * @property {number} [commitP50Millis]
 * @property {number} [commitP99Millis]
 * @property {ClusterNode[]} nodes
 * @property {("healthy" | "degraded" | "unknown" | "unavailable")[]} fragmentStates
 * @property {Recovery[]} recoveries
 * @property {Query[]} queries
 */

/**
 * @typedef {object} Measure what the bars of the ring can show
 * @property {(node: ClusterNode) => number} getValue
 * @property {(value: number) => string} formatValue
 * @property {(maximum: number) => number} chooseScale
 * @property {number} [ownLimit] the value above which a node works for a failed one
 */

/** @typedef {Partial<Pick<ClusterState, "commitRate" | "commitP50Millis" | "commitP99Millis">>} Point */

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 10_000;
const MAX_FRESH_SECONDS = 3;
const TOKEN_KEY = "token";
const MAX_LISTED_RANGE_COUNT = 8;
const COMPACT_FORMAT = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

/** @type {Record<string, Measure>} */
const MEASURES = {
  scanShare: {
    getValue: (node) => node.scanShare,
    formatValue: (value) => `${value.toFixed(2)}×`,
    chooseScale: (maximum) => Math.max(1.25, maximum),
    ownLimit: 1,
  },
  cpu: {
    getValue: (node) => node.load?.cpuPercent ?? 0,
    formatValue: (value) => `${value}%`,
    chooseScale: () => 100,
  },
  commits: createRateMeasure("commitRate", (value) => COMPACT_FORMAT.format(value)),
  disk: createRateMeasure("diskBytesPerSecond", formatBytes),
  network: createRateMeasure("networkBytesPerSecond", formatBytes),
};

/** @type {Point[]} one for each poll interval, oldest first */
let points = [];
/** @type {ClusterState | undefined} */
let lastState;
let lastStateMillis = 0;
/** @type {number | undefined} */
let hoveredNodeId;

/**
 * @param {keyof Load} property
 * @param {(value: number) => string} formatAmount
 * @returns {Measure}
 */
function createRateMeasure(property, formatAmount) {
  return {
    getValue: (node) => node.load?.[property] ?? 0,
    formatValue: (value) => `${formatAmount(value)}/s`,
    chooseScale: (maximum) => roundUpScale(Math.max(1, maximum)),
  };
}

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @param {ParentNode} root
 */
function findElement(selector, type, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof type)) {
    throw new TypeError(`no ${type.name} matches selector=${selector}`);
  }
  return element;
}

/**
 * @param {string} selector
 * @param {string} text
 * @param {ParentNode} root
 */
function setText(selector, text, root = document) {
  const element = findElement(selector, HTMLElement, root);
  // Replacing equal text would clear the user's selection.
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

/** @param {number | undefined} millis */
function formatMillis(millis) {
  if (millis === undefined) {
    return "–";
  }
  return millis < 1000 ? `${Number(millis.toPrecision(2))} ms` : `${(millis / 1000).toFixed(1)} s`;
}

/**
 * Returns the indexes of the elements that satisfy `predicate` as "node 3" or "nodes 3–7, 9", or
 * an empty string if there are none.
 * @template T
 * @param {string} noun
 * @param {T[]} elements
 * @param {(element: T) => boolean} predicate
 */
function formatMatches(noun, elements, predicate) {
  const matches = elements.map(predicate);
  const ranges = [];
  for (let first = matches.indexOf(true); first >= 0; ) {
    const end = [...matches, false].indexOf(false, first);
    ranges.push(end - first === 1 ? `${first}` : `${first}–${end - 1}`);
    first = matches.indexOf(true, end);
  }
  const count = matches.filter(Boolean).length;
  const rest = ranges.length > MAX_LISTED_RANGE_COUNT ? ` … (${count} in all)` : "";
  const list = ranges.slice(0, MAX_LISTED_RANGE_COUNT).join(", ");
  return count === 0 ? "" : `${noun}${count === 1 ? "" : "s"} ${list}${rest}`;
}

/** @param {ClusterNode} node */
function getNodeColor(node) {
  return node.state === "unresponsive" ? "down" : node.state;
}

/**
 * @param {string} color
 * @param {string} text
 */
function showSummary(color, text) {
  findElement("#summary", HTMLElement).className = color;
  setText("#summary", text);
}

/** @param {ClusterState} state */
function showProblems({ nodes, fragmentStates }) {
  const unavailable = formatMatches("fragment", fragmentStates, (state) => state === "unavailable");
  const unknown = formatMatches("fragment", fragmentStates, (state) => state === "unknown");
  const degraded = formatMatches("fragment", fragmentStates, (state) => state === "degraded");
  /** @type {[string, string, string][]} */
  const problems = [
    ["down", "Refusing statements", unavailable],
    ["down", "Down", formatMatches("node", nodes, (node) => node.state === "down")],
    [
      "down",
      "Not answering",
      formatMatches("node", nodes, (node) => node.state === "unresponsive"),
    ],
    [
      "recovering",
      "Recovering",
      formatMatches("node", nodes, (node) => node.state === "recovering"),
    ],
    ["covering", "State unknown", unknown],
    ["covering", "Serving without a home copy in its role", degraded],
    [
      "covering",
      "Scanning more than their own share",
      formatMatches("node", nodes, (node) => node.scanShare > 1),
    ],
  ];
  const items = problems
    .filter(([, , subjects]) => subjects !== "")
    .map(([className, label, subjects]) =>
      Object.assign(document.createElement("li"), {
        className,
        textContent: `${label}: ${subjects}`,
      }),
    );
  findElement("#problems", HTMLElement).replaceChildren(...items);
  if (unavailable !== "") {
    showSummary("down", `Unavailable: ${unavailable}`);
  } else if (unknown !== "") {
    showSummary("covering", `Unknown: ${unknown}`);
  } else if (items.length > 0) {
    showSummary("covering", "Degraded, with all data available");
  } else {
    showSummary("up", "Healthy");
  }
}

/** @param {ClusterState} state */
function showRing({ nodes }) {
  const measure = /** @type {Measure} */ (
    MEASURES[findElement("#measure", HTMLSelectElement).value]
  );
  const scale = measure.chooseScale(Math.max(...nodes.map(measure.getValue)));
  const ringNodes = nodes.map((node) => ({
    color: getNodeColor(node),
    value: measure.getValue(node),
    ownValue: Math.min(measure.getValue(node), measure.ownLimit ?? Number.POSITIVE_INFINITY),
    valueText: node.load ? measure.formatValue(measure.getValue(node)) : node.state,
    isMarked: node.state !== "up",
  }));
  const upCount = nodes.filter((node) => node.state === "up").length;
  drawRing(findElement("#ring", HTMLCanvasElement), ringNodes, scale, [
    `${upCount.toLocaleString("en")} / ${nodes.length.toLocaleString("en")}`,
    "nodes up",
    `full bar: ${measure.formatValue(scale)}`,
  ]);
}

/** @param {ClusterState} state */
function showNodeDetail({ nodes }) {
  const cpuPercents = nodes.map((node) => node.load?.cpuPercent ?? -1);
  const nodeId = hoveredNodeId ?? cpuPercents.indexOf(Math.max(...cpuPercents));
  const { state, scanShare, load } = /** @type {ClusterNode} */ (nodes[nodeId]);
  const facts = load
    ? [
        `scan share ${scanShare.toFixed(2)}×`,
        `CPU ${load.cpuPercent}%`,
        `sessions ${load.sessionCount.toLocaleString("en")}`,
        `${load.commitRate.toLocaleString("en")} commits/s`,
        `disk ${formatBytes(load.diskBytesPerSecond)}/s`,
        `network ${formatBytes(load.networkBytesPerSecond)}/s`,
        `${formatBytes(load.freeDiskBytes)} free`,
      ]
    : [];
  const label = hoveredNodeId === undefined ? "Busiest is node" : "Node";
  const parts = [`${label} ${nodeId}: ${state}`, ...facts];
  setText("#node-detail", parts.map((part) => part.replaceAll(" ", "\u00a0")).join(" · "));
}

/** @param {ClusterState} state */
function showCommits(state) {
  const getSeries = (/** @type {string} */ color, /** @type {keyof Point} */ property) => ({
    color,
    values: points.map((point) => point[property]),
  });
  setText("#commit-rate", `${Math.round(state.commitRate).toLocaleString("en")} /s`);
  setText("#commit-p50", `p50 ${formatMillis(state.commitP50Millis)}`);
  setText("#commit-p99", `p99 ${formatMillis(state.commitP99Millis)}`);
  drawChart(
    findElement("#rate-chart", HTMLCanvasElement),
    [getSeries("up", "commitRate")],
    (value) => COMPACT_FORMAT.format(value),
  );
  drawChart(
    findElement("#latency-chart", HTMLCanvasElement),
    [getSeries("covering", "commitP99Millis"), getSeries("up", "commitP50Millis")],
    formatMillis,
  );
}

/** @param {ClusterState} state */
function showRecoveries({ recoveries }) {
  const items = recoveries.map(({ fragmentId, nodeId, role, copiedBytes, totalBytes }) => {
    const item = document.createElement("li");
    item.append(`Fragment ${fragmentId} on node ${nodeId}: ${role}`);
    if (totalBytes > 0) {
      item.append(
        `, ${formatBytes(copiedBytes)} of ${formatBytes(totalBytes)}`,
        Object.assign(document.createElement("progress"), { value: copiedBytes / totalBytes }),
      );
    }
    return item;
  });
  findElement("#recoveries", HTMLElement).replaceChildren(...items);
  findElement("#recovery-panel", HTMLElement).hidden = items.length === 0;
}

/**
 * Keeps one item for each session, so that an open plan stays open.
 * @param {ClusterState} state
 */
function showQueries({ queries }) {
  const list = findElement("#queries", HTMLElement);
  const itemIds = queries.map((query) => `query-${query.processId}`);
  for (const item of [...list.children].filter(({ id }) => !itemIds.includes(id))) {
    item.remove();
  }
  findElement("#no-queries", HTMLElement).hidden = queries.length > 0;
  for (const query of queries) {
    const item =
      list.querySelector(`#query-${query.processId}`) ?? appendQueryItem(list, query.processId);
    const rowCount = query.scannedRowCounts.reduce((sum, count) => sum + count, 0);
    const facts = [
      `${Math.round(100 * query.progress)}%`,
      formatMillis(query.elapsedMillis),
      `${COMPACT_FORMAT.format(rowCount)} rows scanned`,
      query.userName,
      `pid ${query.processId}`,
    ];
    setText(".text", query.text, item);
    setText(".full-text", query.text, item);
    setText(".plan", query.plan, item);
    setText(".facts", facts.join(" · "), item);
    setText(
      ".skew",
      `skew: scan ${query.scanSkew.toFixed(1)}×, memory ${query.memorySkew.toFixed(1)}×`,
      item,
    );
    findElement("progress", HTMLProgressElement, item).value = query.progress;
    drawBars(findElement("canvas", HTMLCanvasElement, item), query.scannedRowCounts);
  }
}

/**
 * @param {HTMLElement} list
 * @param {number} processId
 */
function appendQueryItem(list, processId) {
  const template = findElement("#query-template", HTMLTemplateElement);
  const item = findElement("li", HTMLElement, document.importNode(template.content, true));
  item.id = `query-${processId}`;
  findElement("details:last-child", HTMLDetailsElement, item).open = list.children.length === 0;
  findElement(".cancel", HTMLElement, item).addEventListener("click", async () =>
    setText(".error", await sendCommand(`cancel?${processId}`), item),
  );
  return list.appendChild(item);
}

function showSource() {
  if (lastState) {
    const ageSeconds = Math.floor((Date.now() - lastStateMillis) / 1000);
    const age = ageSeconds > MAX_FRESH_SECONDS ? `, ${ageSeconds} s ago` : "";
    setText("#source", `as seen by node ${lastState.nodeId}${age}`);
  }
}

function showState() {
  if (lastState) {
    showSource();
    for (const show of [showRing, showNodeDetail, showCommits, showRecoveries, showQueries]) {
      show(lastState);
    }
  }
}

/** @param {boolean} isSignedIn */
function showPage(isSignedIn) {
  findElement("#login", HTMLElement).hidden = isSignedIn;
  findElement("#dashboard", HTMLElement).hidden = !isSignedIn;
}

/**
 * @param {string} path
 * @param {string} method
 * @param {string} authorization
 */
function sendRequest(path, method, authorization) {
  return fetch(`console/${path}`, {
    method,
    headers: { Authorization: authorization },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
}

/**
 * Posts with the login's token, and returns the reason for a failure or an empty string.
 * @param {string} path
 */
async function sendCommand(path) {
  try {
    const response = await sendRequest(path, "POST", `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`);
    return response.ok ? "" : await response.text();
  } catch {
    return "This node does not answer.";
  }
}

/** @param {string} message */
function endLogin(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  setText("#login-error", message);
  showPage(false);
}

/** @returns {Promise<Point>} */
async function refreshState() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token === null || document.hidden) {
    return {};
  }
  const main = findElement("main", HTMLElement);
  try {
    const response = await sendRequest("state", "GET", `Bearer ${token}`);
    if (response.status === 401) {
      endLogin("The login has ended: the node restarted, the role changed, or 12 hours passed.");
      return {};
    }
    lastState = /** @type {ClusterState} */ (await response.json());
    lastStateMillis = Date.now();
  } catch {
    main.className = "stale";
    showSummary("down", "This node does not answer. Every other node serves the same console.");
    return {};
  }
  main.className = "";
  showProblems(lastState);
  const { commitRate, commitP50Millis, commitP99Millis } = lastState;
  return { commitRate, commitP50Millis, commitP99Millis };
}

async function pollForever() {
  let lastMillis = performance.now();
  for (;;) {
    const point = await refreshState();
    // A slow answer or a sleeping tab leaves a gap, so that the time axis stays true.
    const intervalCount = Math.floor((performance.now() - lastMillis) / POLL_INTERVAL_MILLIS);
    const gapLength = intervalCount > 2 ? Math.min(HISTORY_LENGTH, intervalCount - 1) : 0;
    lastMillis = performance.now();
    points = [...points, ...Array(gapLength).fill({}), point].slice(-HISTORY_LENGTH);
    showState();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}

/** @param {SubmitEvent} event */
async function signIn(event) {
  event.preventDefault();
  const password = findElement("#password", HTMLInputElement);
  const credentials = `${findElement("#role", HTMLInputElement).value}:${password.value}`;
  const encoded = btoa(String.fromCharCode(...new TextEncoder().encode(credentials)));
  password.value = "";
  try {
    const response = await sendRequest("login", "POST", `Basic ${encoded}`);
    const text = (await response.text()).trim();
    setText("#login-error", response.ok ? "" : text);
    if (response.ok) {
      sessionStorage.setItem(TOKEN_KEY, text);
      showPage(true);
    }
  } catch {
    setText("#login-error", "This node does not answer.");
  }
}

/** @param {MouseEvent} event */
function trackPointer(event) {
  if (lastState) {
    const ring = findElement("#ring", HTMLCanvasElement);
    hoveredNodeId =
      event.type === "mousemove" ? findRingNode(event, ring, lastState.nodes.length) : undefined;
    showNodeDetail(lastState);
  }
}

findElement("#login", HTMLFormElement).addEventListener("submit", signIn);
findElement("#measure", HTMLElement).addEventListener("change", showState);
findElement("#ring", HTMLElement).addEventListener("mousemove", trackPointer);
findElement("#ring", HTMLElement).addEventListener("mouseleave", trackPointer);
findElement("#sign-out", HTMLElement).addEventListener("click", async () =>
  endLogin(await sendCommand("logout")),
);
addEventListener("resize", showState);
setInterval(showSource, POLL_INTERVAL_MILLIS);
showPage(sessionStorage.getItem(TOKEN_KEY) !== null);
await pollForever();
