// Draws the console's canvases. Lengths are in CSS pixels, and colors are CSS variable names.

/**
 * @typedef {object} RingNode
 * @property {string} color
 * @property {number} value the length of its bar, in the unit of the ring's scale
 * @property {number} ownValue the part of `value` that is not work for a failed node
 * @property {string} valueText
 * @property {boolean} isMarked whether it needs the operator's attention
 */

/**
 * @typedef {object} Series
 * @property {string} color
 * @property {(number | undefined)[]} values oldest first; undefined leaves a gap
 */

export const HISTORY_LENGTH = 120;

const FULL_TURN = 2 * Math.PI;
const MAX_LABELLED_NODE_COUNT = 24;
const MAX_MARKER_LABEL_COUNT = 12;
const PAINT_ORDER = [
  "background",
  "up-bar",
  "recovering-bar",
  "down-bar",
  "covering",
  "up",
  "recovering",
  "down",
];

// Radii of the ring, as shares of half the canvas.
const BAND_INNER_RADIUS = 0.46;
const BAND_OUTER_RADIUS = 0.56;
const BAR_INNER_RADIUS = 0.575;
const BAR_OUTER_RADIUS = 0.86;

/** @param {string} name */
function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

/**
 * Clears a canvas, and matches its resolution to its size on the screen.
 * @param {HTMLCanvasElement} canvas
 */
function prepareCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.textBaseline = "middle";
  return { context, width, height };
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {string} text
 * @param {[number, number]} position
 * @param {string} color
 * @param {string} font the weight and size
 */
function drawText(context, text, position, color, font) {
  context.font = `${font} system-ui, sans-serif`;
  context.fillStyle = getColor(color);
  context.fillText(text, ...position);
}

/**
 * Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`.
 * @param {number} value positive
 */
export function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) ?? 10);
}

/**
 * Draws node 0 at the top and its successors clockwise: an inner band in the color of each node's
 * state, and an outer bar for its value.
 * @param {HTMLCanvasElement} canvas
 * @param {RingNode[]} nodes
 * @param {number} scale the value of a bar of full length
 * @param {[string, string, string]} captions the lines in the center
 */
export function drawRing(canvas, nodes, scale, captions) {
  const { context, width } = prepareCanvas(canvas);
  const radius = width / 2;
  const step = FULL_TURN / nodes.length;
  const isLabelled = nodes.length <= MAX_LABELLED_NODE_COUNT;
  const halfAngle = step / 2 - (step * radius > 12 ? 2.5 / radius : 0);
  const getAngle = (/** @type {number} */ nodeId) => nodeId * step - FULL_TURN / 4;
  /** @type {(nodeId: number, share: number) => [number, number]} */
  const getPosition = (nodeId, share) => [
    Math.cos(getAngle(nodeId)) * share * radius,
    Math.sin(getAngle(nodeId)) * share * radius,
  ];
  // Sectors of one color form one path, since separate fills leave moire patterns between them.
  /** @type {Map<string, Path2D>} */
  const pathsByColor = new Map();
  /** @type {(nodeId: number, inner: number, outer: number, color: string, half?: number) => void} */
  const addSector = (nodeId, inner, outer, color, half = halfAngle) => {
    const angle = getAngle(nodeId);
    const sector = new Path2D();
    sector.arc(0, 0, outer * radius, angle - half, angle + half);
    sector.arc(0, 0, inner * radius, angle + half, angle - half, true);
    const path = pathsByColor.get(color) ?? new Path2D();
    path.addPath(sector);
    pathsByColor.set(color, path);
  };
  const getBarRadius = (/** @type {number} */ value) =>
    BAR_INNER_RADIUS + Math.min(1, value / scale) * (BAR_OUTER_RADIUS - BAR_INNER_RADIUS);
  context.translate(radius, radius);
  context.textAlign = "center";

  for (const [nodeId, node] of nodes.entries()) {
    addSector(nodeId, BAR_INNER_RADIUS, BAR_OUTER_RADIUS, "background");
    addSector(nodeId, BAR_INNER_RADIUS, getBarRadius(node.ownValue), `${node.color}-bar`);
    if (node.value > node.ownValue) {
      addSector(nodeId, getBarRadius(node.ownValue), getBarRadius(node.value), "covering");
    }
    addSector(nodeId, BAND_INNER_RADIUS, BAND_OUTER_RADIUS, node.color);
    // One sector among a thousand is too thin to notice, so a marked node gets a longer needle.
    if (node.isMarked && !isLabelled) {
      addSector(
        nodeId,
        BAND_INNER_RADIUS - 0.02,
        0.88,
        node.color,
        Math.max(halfAngle, 1.5 / radius),
      );
    }
  }
  for (const color of PAINT_ORDER) {
    context.fillStyle = getColor(color);
    context.fill(pathsByColor.get(color) ?? new Path2D());
  }

  if (isLabelled) {
    const bandRadius = (BAND_INNER_RADIUS + BAND_OUTER_RADIUS) / 2;
    for (const [nodeId, node] of nodes.entries()) {
      drawText(context, `${nodeId}`, getPosition(nodeId, bandRadius), "background", "700 14px");
      const color = node.isMarked ? node.color : "text";
      drawText(context, node.valueText, getPosition(nodeId, 0.68), color, "600 13px");
    }
  } else {
    const tickInterval = roundUpScale(nodes.length / 12);
    for (let nodeId = 0; nodeId <= nodes.length - tickInterval / 2; nodeId += tickInterval) {
      drawText(context, `${nodeId}`, getPosition(nodeId, 0.4), "muted", "11px");
    }
    const markedIds = [...nodes.keys()].filter((nodeId) => nodes[nodeId]?.isMarked);
    let labelledId = Number.NEGATIVE_INFINITY;
    for (const nodeId of markedIds) {
      const color = nodes[nodeId]?.color ?? "down";
      if (markedIds.length <= MAX_MARKER_LABEL_COUNT && (nodeId - labelledId) * step > 0.13) {
        drawText(context, `${nodeId}`, getPosition(nodeId, 0.95), color, "700 13px");
        labelledId = nodeId;
      }
    }
  }
  drawText(context, captions[0], [0, -0.07 * radius], "text", `700 ${0.09 * radius}px`);
  drawText(context, captions[1], [0, 0.05 * radius], "muted", "14px");
  drawText(context, captions[2], [0, 0.05 * radius + 22], "muted", "12px");
}

/**
 * Returns the node under the pointer, if it is on the ring.
 * @param {MouseEvent} event
 * @param {HTMLCanvasElement} canvas
 * @param {number} nodeCount
 */
export function findRingNode(event, canvas, nodeCount) {
  const radius = canvas.clientWidth / 2;
  const [x, y] = [event.offsetX - radius, event.offsetY - radius];
  const share = Math.hypot(x, y) / radius;
  const turns = Math.atan2(x, -y) / FULL_TURN + 1;
  return share >= BAND_INNER_RADIUS && share <= 1
    ? Math.round(turns * nodeCount) % nodeCount
    : undefined;
}

/**
 * Draws the last HISTORY_LENGTH values of each series on a common scale from zero.
 * @param {HTMLCanvasElement} canvas
 * @param {Series[]} seriesList
 * @param {(value: number) => string} formatValue
 */
export function drawChart(canvas, seriesList, formatValue) {
  const { context, width, height } = prepareCanvas(canvas);
  const [left, top, bottom] = [52, 7, height - 18];
  const scale = roundUpScale(
    Math.max(1, ...seriesList.flatMap(({ values }) => values.map((value) => value ?? 0))),
  );
  const getY = (/** @type {number} */ value) => bottom - (value / scale) * (bottom - top);
  context.textAlign = "right";
  for (const value of [0, scale / 2, scale]) {
    drawText(context, formatValue(value), [left - 6, getY(value)], "muted", "11px");
    context.fillStyle = getColor("line");
    context.fillRect(left, getY(value), width - left, 1);
  }
  drawText(context, "now", [width, height - 6], "muted", "11px");
  context.textAlign = "left";
  drawText(context, "2 min ago", [left, height - 6], "muted", "11px");
  for (const { color, values } of seriesList) {
    context.beginPath();
    for (const [index, value] of values.entries()) {
      const x = width - ((values.length - 1 - index) / (HISTORY_LENGTH - 1)) * (width - left);
      if (value !== undefined) {
        context[values[index - 1] === undefined ? "moveTo" : "lineTo"](x, getY(value));
      }
    }
    context.strokeStyle = getColor(color);
    context.lineWidth = 2;
    context.lineJoin = "round";
    context.stroke();
  }
}

/**
 * Draws one bar for each value. Those over twice the mean are highlighted.
 * @param {HTMLCanvasElement} canvas
 * @param {number[]} values
 */
export function drawBars(canvas, values) {
  const { context, width, height } = prepareCanvas(canvas);
  const scale = Math.max(1, ...values);
  const mean = values.reduce((sum, value) => sum + value, 0) / values.length;
  const step = width / values.length;
  const barWidth = step > 4 ? step - 2 : Math.max(step, 1.5);
  for (const [index, value] of values.entries()) {
    const barHeight = Math.max(1, (value / scale) * height);
    context.fillStyle = getColor(value > 2 * mean ? "covering" : "up-bar");
    context.fillRect(index * step, height - barHeight, barWidth, barHeight);
  }
}
