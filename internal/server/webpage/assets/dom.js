// Elements are built from nodes and text only. The page's policy forbids every API that parses markup.

const SVG_TAGS = new Set(['svg', 'g', 'path', 'rect', 'line', 'circle', 'text', 'title']);

const findElement = (id) => document.getElementById(id);

const listNodes = (children) => children.flat(Infinity).filter((child) => child || child === 0);

// createElement takes "tag.class1.class2". It omits attributes and children that are null, undefined or false.
function createElement(selector, attributes, ...children) {
  const [tag, ...classes] = selector.split('.').filter(Boolean);
  const element = SVG_TAGS.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (value != null && value !== false) element.setAttribute(name, value);
  }
  element.append(...listNodes(children));
  return element;
}

// wrapIn is createElement without attributes.
const wrapIn = (selector, ...children) => createElement(selector, null, ...children);

// updateChildren changes only what differs, so a refresh keeps the focus, the selection and scroll positions.
function updateChildren(parent, ...children) {
  const nodes = listNodes(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const oldNodes = [...parent.childNodes];
  oldNodes.slice(nodes.length).forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) parent.append(node);
    else if (oldNode.nodeName !== node.nodeName) oldNode.replaceWith(node);
    else if (!oldNode.isEqualNode(node)) updateNode(oldNode, node);
  });
}

function updateNode(oldNode, node) {
  if (node instanceof Text) {
    oldNode.data = node.data;
    return;
  }
  for (const name of oldNode.getAttributeNames()) {
    if (!node.hasAttribute(name)) oldNode.removeAttribute(name);
  }
  for (const { name, value } of node.attributes) {
    if (oldNode.getAttribute(name) !== value) oldNode.setAttribute(name, value);
  }
  updateChildren(oldNode, [...node.childNodes]);
}

const showContent = (id, ...children) => updateChildren(findElement(id), children);

// createTable takes columns as [heading, getCell, className].
function createTable(columns, rows, emptyText) {
  if (!rows.length) return wrapIn('p.muted', emptyText);
  return wrapIn('table',
    wrapIn('thead', wrapIn('tr', columns.map(([heading, , className = '']) => createElement(`th.${className}`, { scope: 'col' }, heading)))),
    wrapIn('tbody', rows.map((row, index) =>
      wrapIn('tr', columns.map(([, getCell, className = '']) => wrapIn(`td.${className}`, getCell(row, index)))))));
}

// Each tone has a symbol, so that no state is shown by colour alone.
const TONE_SYMBOLS = { good: '✓', active: '►', warning: '▲', bad: '✕', neutral: '○' };

const createBadge = (tone, text) => wrapIn(`span.badge.${tone}`, createElement('span', { 'aria-hidden': true }, TONE_SYMBOLS[tone]), ' ', text);

const createStatistic = (label, value, ...details) => wrapIn('div.statistic', wrapIn('div.muted', label), wrapIn('div.value', value), details);

// createBar draws segments of { begin, length, style, label } on a scale from 0 to total.
function createBar(total, segments) {
  const toPercent = (value) => `${((100 * value) / (total || 1)).toFixed(2)}%`;
  return createElement('svg.bar', { 'aria-hidden': true }, segments.filter((segment) => segment.length > 0).map((segment) =>
    createElement(`rect.${segment.style}`, { x: toPercent(segment.begin ?? 0), width: toPercent(segment.length), height: '100%' },
      segment.label && wrapIn('title', segment.label))));
}

function createCount(label, count, total, detail, bar = createBar(total, [{ length: count, style: 'solid' }])) {
  return createStatistic(label, [formatCount(count), wrapIn('span.muted', ` of ${formatCount(total)}`)], bar, wrapIn('div.muted', detail));
}

function createEventTable(events, timeColumn, emptyText) {
  return createTable([
    timeColumn,
    ['Action', (event) => [wrapIn('strong', event.action), ' ', event.target, event.effect && wrapIn('div.muted', event.effect)], 'wide-column'],
    ['Who', (event) => event.actor],
    ['Reason', (event) => wrapIn('bdi', event.reason)],
  ], events, emptyText);
}

// markLoaded records, for tests and benchmarks, the time from the navigation to the next paint.
function markLoaded() {
  requestAnimationFrame(() => setTimeout(() => { document.body.dataset.loadMilliseconds = Math.round(performance.now()); }));
}

// The fills .hatched and .dotted of the style sheet.
function definePatterns() {
  const definitions = createElement('svg.definitions', { 'aria-hidden': true });
  for (const [id, path] of [['hatched', 'M-1 1l2-2M0 6l6-6M5 7l2-2'], ['dotted', 'M3 1.5v3']]) {
    const pattern = document.createElementNS(definitions.namespaceURI, 'pattern');
    for (const [name, value] of Object.entries({ id, width: 6, height: 6, patternUnits: 'userSpaceOnUse' })) pattern.setAttribute(name, value);
    pattern.append(createElement('path', { d: path }));
    definitions.append(pattern);
  }
  document.body.append(definitions);
}
definePatterns();
