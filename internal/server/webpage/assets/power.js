// The power map: one tile for each domain, grouped by parent, with its draw against its budget over time.

const FULL_SHARE = 0.95;
const MAX_TILES = 1024;
const TILE_SAMPLES = 30;

// listBudgets restores the repeats that a series omits.
const listBudgets = (series) => series.draw_watts.map((_, index) => series.budget_watts[index] ?? series.budget_watts.at(-1));

const divideWatts = (draw, budget) => (draw === 0 ? 0 : draw / budget);

const listShares = (series) => listBudgets(series).map((budget, index) => (budget < 0 ? -1 : divideWatts(series.draw_watts[index], budget)));

function showPowerChart(container, timeline, series, options) {
  showChart(container, {
    label: `Draw and budget of ${series.name} over time`, timeline, height: 200, formatTick: formatWatts, ...options,
    lines: [
      { label: 'Draw', style: 'primary', values: series.draw_watts, formatValue: formatWatts, isArea: true, isStepped: true },
      { label: 'Budget', style: 'limit', values: listBudgets(series), formatValue: formatWatts, isStepped: true },
    ],
  });
}

// createSparkline draws the share of the budget in use. Its top edge is the budget.
function createSparkline(series) {
  const shares = series ? listShares(series) : [];
  const factor = Math.ceil(shares.length / TILE_SAMPLES);
  const peaks = [];
  for (let index = 0; index < shares.length; index += factor) peaks.push(Math.min(1, Math.max(...shares.slice(index, index + factor))));
  const path = traceValues(peaks, (index) => (60 * index) / peaks.length, (share) => 20 - 20 * share, { isStepped: true, baseline: 20 });
  return createElement('svg', { viewBox: '0 0 60 20', preserveAspectRatio: 'none', 'aria-hidden': true }, createElement('path', { d: path }));
}

function classifyTile({ share, isDark }) {
  if (share > 1) return ['over', `✕ ${formatPercent(share)}`, 'over its budget'];
  if (isDark) return ['dark', '○ dark', 'no machine is up'];
  if (share >= FULL_SHARE) return ['full', `▲ ${formatPercent(share)}`, 'full'];
  return ['', formatPercent(share), 'has headroom'];
}

// showPowerMap takes domains as { name, parent, share, isDark, series }. The map is one tab stop.
function showPowerMap(container, domains, selectedName) {
  const parentNames = new Set(domains.map((domain) => domain.parent));
  const groups = new Map();
  for (const domain of domains.slice(0, MAX_TILES)) {
    const isParent = parentNames.has(domain.name);
    const key = isParent ? domain.name : domain.parent;
    if (!groups.has(key)) groups.set(key, { leaves: [] });
    if (isParent) groups.get(key).head = domain;
    else groups.get(key).leaves.push(domain);
  }
  const createTile = (domain, nameLength) => {
    const [style, value, description] = classifyTile(domain);
    const label = `${domain.name}: ${formatPercent(domain.share)} of its budget, ${description}`;
    const isSelected = domain.name === selectedName;
    return createElement(`button.tile.${style}`,
      { 'data-domain': domain.name, title: label, 'aria-label': label, 'aria-pressed': String(isSelected), tabindex: isSelected ? 0 : -1 },
      wrapIn('span.name', shortenName(domain.name, nameLength)), wrapIn('span.plot', createSparkline(domain.series), wrapIn('span.share', value)));
  };
  const isDense = domains.length > 60;
  const ancestors = [...groups.values()].filter((group) => !group.leaves.length).map((group) => createTile(group.head, 18));
  container.classList.toggle('dense', isDense);
  updateChildren(container,
    wrapIn('div.ancestors', ancestors),
    [...groups.values()].filter((group) => group.leaves.length).map(({ head, leaves }) =>
      wrapIn('div.group', head && createTile(head, 18), wrapIn('div.leaves', leaves.map((leaf) => createTile(leaf, isDense ? 9 : 18))))),
    domains.length > MAX_TILES && wrapIn('p.muted', `The map shows ${formatCount(MAX_TILES)} of ${formatCount(domains.length)} domains.`));
}

// observePowerMap calls selectDomain after a click on any [data-domain] in section, and after an arrow key on a tile.
function observePowerMap(section, selectDomain) {
  section.addEventListener('click', (event) => {
    const name = event.target.closest('[data-domain]')?.dataset.domain;
    if (name) selectDomain(name);
  });
  section.addEventListener('keydown', (event) => {
    const next = event.target.matches('.tile') && findAdjacentTile([...section.querySelectorAll('.tile')], event.target, event.key);
    if (!next) return;
    event.preventDefault();
    next.focus();
    selectDomain(next.dataset.domain);
  });
}

function findAdjacentTile(tiles, tile, key) {
  const index = tiles.indexOf(tile);
  const direction = { ArrowUp: -1, ArrowDown: 1 }[key];
  if (!direction) return tiles[{ ArrowLeft: index - 1, ArrowRight: index + 1, Home: 0, End: tiles.length - 1 }[key]];
  const getDistance = (other) => 1000 * Math.abs(other.offsetTop - tile.offsetTop) + Math.abs(other.offsetLeft - tile.offsetLeft);
  return tiles.filter((other) => direction * (other.offsetTop - tile.offsetTop) > 0).sort((a, b) => getDistance(a) - getDistance(b))[0];
}

const createDomainButton = (domain) => createElement('button.link', { 'data-domain': domain.name }, domain.name);
