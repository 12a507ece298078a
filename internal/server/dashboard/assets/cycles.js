// Cycles as graphs. The services stand in two columns, down the right and up the left, so no edges cross.

const CYCLE_LAYOUT = { width: 320, boxWidth: 128, boxHeight: 24, rowHeight: 52, padding: 10 };
const MAX_CYCLE_EDGES = 12;

// abbreviateCycle replaces the middle of a long cycle by one vertex. A broken edge comes first, so it stays.
function abbreviateCycle(edges) {
  const first = Math.max(0, edges.findIndex((edge) => edge.is_broken));
  const rotated = [...edges.slice(first), ...edges.slice(0, first)];
  if (edges.length <= MAX_CYCLE_EDGES) return rotated;
  return [...rotated.slice(0, MAX_CYCLE_EDGES - 1), { ...rotated.at(-1), from: `${edges.length - MAX_CYCLE_EDGES + 1} more services`, isOmission: true }];
}

function locateVertex(index, count) {
  const { width, boxWidth, boxHeight, rowHeight, padding } = CYCLE_LAYOUT;
  const rowCount = Math.ceil(count / 2);
  const isRight = index > 0 && index <= rowCount;
  const row = isRight ? index - 1 : (count - index) % count;
  return { x: isRight ? width - boxWidth / 2 - 1 : boxWidth / 2 + 1, y: padding + boxHeight / 2 + row * rowHeight };
}

// createEdge draws an arrow between the borders of two boxes. shift separates the two edges of a pair.
function createEdge(edge, from, to, shift) {
  const { boxWidth, boxHeight } = CYCLE_LAYOUT;
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  const inset = Math.min((boxWidth / 2 + 2) / Math.abs(dx), (boxHeight / 2 + 2) / Math.abs(dy));
  let tip = { x: to.x - inset * dx, y: to.y - inset * dy + shift, degrees: (Math.atan2(dy, dx) * 180) / Math.PI };
  let path = `M${from.x + inset * dx} ${from.y + inset * dy + shift}L${tip.x} ${tip.y}`;
  let label = dy ? { x: from.x + dx / 2 + 8, y: from.y + dy / 2 + (dx ? -4 : 4) } : { x: from.x + dx / 2, y: tip.y + (dx > 0 ? -6 : 15), 'text-anchor': 'middle' };
  if (!dx && !dy) {
    tip = { x: from.x + boxWidth / 2 + 2, y: from.y + 7, degrees: 180 };
    [path, label] = [`M${tip.x} ${from.y - 7}h20a7 7 0 0 1 0 14h-20`, { x: tip.x + 34, y: from.y + 4 }];
  }
  return wrapIn(`g.edge.${edge.is_soft ? 'soft' : ''}.${edge.is_broken ? 'broken' : ''}`,
    createElement('path', { d: path }),
    createElement('path', { d: 'M-6 -4L0 0L-6 4', transform: `translate(${tip.x} ${tip.y}) rotate(${tip.degrees})` }),
    edge.is_soft && createElement('text', label, edge.is_broken ? 'broken' : 'soft'));
}

function createVertex(edge, { x, y }) {
  const { boxWidth, boxHeight } = CYCLE_LAYOUT;
  const isService = !edge.isOmission && edge.from !== 'orchestrator';
  return createElement('g.vertex', { 'data-explain': isService && `service/${edge.from}` },
    wrapIn('title', edge.from),
    createElement('rect', { x: x - boxWidth / 2, y: y - boxHeight / 2, width: boxWidth, height: boxHeight, rx: 5 }),
    createElement('text', { x, y: y + 4, 'text-anchor': 'middle' }, shortenName(edge.from, 19)));
}

function createCycle(cycle) {
  const { width, boxHeight, padding } = CYCLE_LAYOUT;
  const edges = abbreviateCycle(cycle.edges);
  const points = edges.map((_, index) => locateVertex(index, edges.length));
  const height = Math.max(...points.map((point) => point.y)) + boxHeight / 2 + padding;
  const service = edges.find((edge) => edge.from !== 'orchestrator')?.from;
  const description = edges.map((edge) => `${edge.from} depends on ${edge.to}${edge.is_broken ? ' (broken)' : ''}`).join('; ');
  return wrapIn(cycle.is_refused ? 'figure.refused' : 'figure',
    wrapIn('figcaption', cycle.is_refused ? createBadge('bad', 'Refused') : createBadge('good', 'Broken at a soft edge'), ' ',
      service && createExplainLink(`service/${service}`, service)),
    createElement('svg', { viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': description },
      edges.map((edge, index) => createEdge(edge, points[index], points[(index + 1) % edges.length], edges.length === 2 ? 10 * index - 5 : 0)),
      edges.map((edge, index) => createVertex(edge, points[index]))));
}

function showCycles() {
  if (!cyclePoller.data) return;
  const [listed, totalCount] = [cyclePoller.data.cycles ?? [], cyclePoller.data.cycle_count];
  const [cycles, button] = limitList('cycles', listed, 8);
  showContent('cycles',
    cycles.length ? wrapIn('div.cycle-list', cycles.map(createCycle)) : wrapIn('p.muted', 'The declared dependencies have no cycle.'),
    button, totalCount > listed.length && wrapIn('span.muted', ` of ${formatCount(totalCount)} in all; lumen check lists them.`));
}
