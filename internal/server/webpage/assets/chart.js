// Charts over time. A negative value is an unknown sample, and is drawn as a gap.

const CHART_MARGIN = { left: 62, right: 14, top: 18, bottom: 24 };
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200, 86400];
const chartStates = new WeakMap();

// findRoundStep returns the lowest of 1, 2, 2.5 and 5 times a power of ten that is at least minimum.
function findRoundStep(minimum) {
  const magnitude = 10 ** Math.floor(Math.log10(minimum));
  return magnitude * [1, 2, 2.5, 5, 10].find((factor) => factor * magnitude >= minimum);
}

function listTicks(begin, end, step) {
  const ticks = [];
  for (let index = Math.ceil(begin / step); index * step <= end; index++) ticks.push(index * step);
  return ticks;
}

// traceValues returns path data through the known values. With baseline it closes each run as an area.
// With isStepped a value holds for its whole interval; otherwise it is that at the interval's end.
function traceValues(values, getX, getY, { isStepped, baseline } = {}) {
  let path = '';
  values.forEach((value, index) => {
    if (value < 0) return;
    const [left, right, y] = [getX(index), getX(index + 1), getY(value)].map((position) => position.toFixed(1));
    if (!(values[index - 1] >= 0)) path += baseline == null ? `M${left} ${y}` : `M${left} ${baseline}V${y}`;
    path += isStepped ? `V${y}H${right}` : `L${right} ${y}`;
    if (baseline != null && !(values[index + 1] >= 0)) path += `V${baseline}Z`;
  });
  return path;
}

// createAxes takes ticks as [position, label].
function createAxes(width, height, xTicks, yTicks) {
  return wrapIn('g.axes',
    yTicks.map(([y, label]) => [
      createElement('line', { x1: CHART_MARGIN.left, x2: width - CHART_MARGIN.right, y1: y, y2: y }),
      createElement('text', { x: CHART_MARGIN.left - 8, y: y + 4, 'text-anchor': 'end' }, label),
    ]),
    xTicks.map(([x, label]) => createElement('text', { x, y: height - 6, 'text-anchor': x > width - 36 ? 'end' : 'middle' }, label)));
}

// showChart draws chart in container, and keeps it fitted to its width. The pointer and the arrow keys move a
// cursor, whose values the legend shows. chart has:
//   label, timeline, height, formatTick, and optionally maximum and endSeconds
//   lines: [{ label, style, values, formatValue, isArea, isStepped }]
//   markers: [{ seconds, label, title }], optional
function showChart(container, chart) {
  if (!chartStates.has(container)) observeChart(container);
  chartStates.get(container).chart = chart;
  drawChart(container);
}

function observeChart(container) {
  const state = { cursor: null };
  chartStates.set(container, state);
  const moveCursor = (index) => {
    state.cursor = index == null ? null : Math.max(0, Math.min(state.sampleCount - 1, index));
    drawChart(container);
  };
  container.addEventListener('pointermove', (event) => moveCursor(state.findSample(event.clientX - container.getBoundingClientRect().left)));
  container.addEventListener('pointerleave', () => moveCursor(null));
  container.addEventListener('focusout', () => moveCursor(null));
  container.addEventListener('keydown', (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1, Home: -Infinity, End: Infinity }[event.key];
    if (!step) return;
    event.preventDefault();
    moveCursor((state.cursor ?? state.sampleCount - 1) + step * (event.shiftKey ? 10 : 1));
  });
  new ResizeObserver(() => requestAnimationFrame(() => drawChart(container))).observe(container);
}

function drawChart(container) {
  const state = chartStates.get(container);
  const { label, timeline, height, lines, formatTick, maximum, endSeconds = 0, markers = [] } = state.chart;
  const width = Math.max(280, container.clientWidth);
  const [plotWidth, bottom] = [width - CHART_MARGIN.left - CHART_MARGIN.right, height - CHART_MARGIN.bottom];
  state.sampleCount = lines[0].values.length;

  const getSeconds = (index) => timeline.start_seconds + index * timeline.interval_seconds;
  const [begin, end] = [getSeconds(0), Math.max(getSeconds(state.sampleCount), endSeconds)];
  const highest = maximum ?? (Math.max(0, ...lines.flatMap((line) => line.values)) || 1);
  const valueStep = findRoundStep(highest / 4);
  const top = maximum ?? highest * 1.04;
  const toX = (seconds) => CHART_MARGIN.left + (plotWidth * (seconds - begin)) / (end - begin);
  const getX = (index) => toX(getSeconds(index));
  const getY = (value) => bottom - ((bottom - CHART_MARGIN.top) * value) / top;
  const minimumStep = ((end - begin) * 80) / plotWidth;
  const timeStep = TIME_STEPS.find((step) => step >= minimumStep) ?? 86400 * findRoundStep(minimumStep / 86400);
  state.findSample = (x) => Math.floor((x - getX(0)) / (getX(1) - getX(0)));

  const createRule = (style, x, title) => createElement(`line.${style}`, { x1: x, x2: x, y1: CHART_MARGIN.top - 3, y2: bottom }, title && wrapIn('title', title));
  let lastLabelX = -Infinity;
  const createMarker = (marker) => {
    const x = toX(marker.seconds);
    const hasRoom = x - lastLabelX > 18;
    if (hasRoom) lastLabelX = x;
    return [createRule('marker', x, marker.title), hasRoom && createElement('text', { x, y: 11, 'text-anchor': x > width - 70 ? 'end' : 'middle' }, marker.label)];
  };
  const sample = Math.min(state.cursor ?? Infinity, state.sampleCount - 1);
  updateChildren(container,
    createElement('svg.chart', { viewBox: `0 0 ${width} ${height}`, height, tabindex: 0, role: 'img', 'aria-label': `${label}. Arrow keys read its values.` },
      createAxes(width, height,
        listTicks(begin, end, timeStep).map((seconds) => [toX(seconds), formatDuration(seconds)]),
        listTicks(0, top, valueStep).map((value) => [getY(value), formatTick(value)])),
      lines.map(({ style, values, isArea, isStepped }) => [
        isArea && createElement('path.area', { d: traceValues(values, getX, getY, { isStepped, baseline: bottom }) }),
        createElement(`path.line.${style}`, { d: traceValues(values, getX, getY, { isStepped }) }),
      ]),
      markers.filter((marker) => marker.seconds >= begin && marker.seconds <= end).map(createMarker),
      state.cursor != null && createRule('cursor', getX(sample + 1))),
    createElement('div.legend', { 'aria-live': state.cursor == null ? 'off' : 'polite' },
      lines.map((line) => wrapIn('span',
        createElement('svg.swatch', { 'aria-hidden': true }, createElement(`path.line.${line.style}`, { d: 'M0 6H22' })),
        `${line.label} `, wrapIn('strong', line.values[sample] < 0 ? 'unknown' : line.formatValue(line.values[sample], sample)))),
      wrapIn('span.muted', `at ${formatDuration(getSeconds(sample + 1))}`)));
}

// showProgressChart draws the shares of totals = { instances, services, machines } over time.
function showProgressChart(container, timeline, totals, options) {
  const createLine = (label, style, counts, total) => ({
    label, style, isArea: style === 'primary', values: counts.map((count) => Math.min(1, count / (total || 1))),
    formatValue: (_, sample) => formatCount(counts[sample]),
  });
  showChart(container, {
    label: 'Progress over time', timeline, maximum: 1, formatTick: formatPercent, ...options,
    lines: [
      createLine('Instances ready', 'primary', timeline.instances_ready, totals.instances),
      createLine('Services ready', 'secondary', timeline.services_ready, totals.services),
      createLine('Machines up', 'tertiary', timeline.machines_up, totals.machines),
    ],
  });
}
