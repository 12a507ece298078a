// Each service's start_estimate against the median of its actual starts.

const MAX_SERVICE_ROWS = 15;
const SCATTER_TICKS = [0.1, 1, 10, 60, 600, 3600, 86400];

// Each order lists the highest value first.
const SERVICE_ORDERS = {
  'most above its estimate': (service) => (service.median_seconds ?? -1e12) - service.estimate_seconds,
  'most below its estimate': (service) => service.estimate_seconds - (service.median_seconds ?? 1e12),
  'last to be ready': (service) => service.ready_seconds ?? 1e12,
  'slowest instance': (service) => service.slowest_seconds ?? 0,
  'failed attempts': (service) => service.failed_attempts,
};

function showScatter(services) {
  const [width, height] = [400, 340];
  const pairs = services.filter((service) => service.median_seconds != null)
    .map((service) => [service.estimate_seconds, service.median_seconds].map((seconds) => Math.max(seconds, SCATTER_TICKS[0])));
  if (!pairs.length) {
    showContent('scatter', wrapIn('p.muted', 'No start has succeeded.'));
    return;
  }
  const values = Float64Array.from(pairs.flat()).sort();
  const [low, high] = [SCATTER_TICKS.findLast((tick) => tick <= values[0]), values.at(-1) * 1.3];
  const toShare = (seconds) => Math.log(seconds / low) / Math.log(high / low);
  const getX = (seconds) => Math.round(CHART_MARGIN.left + toShare(seconds) * (width - CHART_MARGIN.left - CHART_MARGIN.right));
  const getY = (seconds) => Math.round(height - CHART_MARGIN.bottom - toShare(seconds) * (height - CHART_MARGIN.bottom - CHART_MARGIN.top));
  const listAxisTicks = (getPosition) => SCATTER_TICKS.filter((tick) => tick >= low && tick <= high).map((tick) => [getPosition(tick), formatDuration(tick)]);
  const points = new Set(pairs.map(([estimate, actual]) => `M${getX(estimate)} ${getY(actual)}h0`));
  const ratios = Float64Array.from(pairs, ([estimate, actual]) => actual / estimate).sort();
  const formatRatio = (quantile) => ratios[Math.floor(quantile * ratios.length)].toFixed(2);
  showContent('scatter',
    createElement('svg.chart', { viewBox: `0 0 ${width} ${height}`, height, role: 'img', 'aria-label': 'Median start time against start_estimate' },
      createAxes(width, height, listAxisTicks(getX), listAxisTicks(getY)),
      createElement('path.points', { d: [...points].join(''), 'stroke-width': pairs.length > 1000 ? 1.5 : 6 }),
      createElement('path.line.limit', { d: `M${getX(low)} ${getY(low)}L${getX(high)} ${getY(high)}` }),
      createElement('text', { x: CHART_MARGIN.left, y: 11 }, '↑ median start time'),
      createElement('text', { x: getX(high), y: getY(low) - 6, 'text-anchor': 'end' }, 'start_estimate →')),
    wrapIn('p', `A service above the line took longer than estimated. The median service took ${formatRatio(0.5)} times its estimate, `,
      `and 8 in 10 took ${formatRatio(0.1)} to ${formatRatio(0.9)} times.`));
}

function showServices(services) {
  const [query, getRank] = [findElement('filter').value.trim().toLowerCase(), SERVICE_ORDERS[findElement('order').value]];
  const matches = services.filter((service) => service.name.toLowerCase().includes(query)).sort((a, b) => getRank(b) - getRank(a));
  const createDurationColumn = (heading, key) => [heading, (service) => formatDuration(service[key]), 'number'];
  showContent('services',
    createTable([
      ['Service', (service) => service.name],
      ['Priority', (service) => service.priority, 'number'],
      createDurationColumn('Estimate', 'estimate_seconds'), createDurationColumn('Median', 'median_seconds'), createDurationColumn('Slowest', 'slowest_seconds'),
      ...services.some((service) => service.prepared_count) ? [
        ['Prepared', (service) => formatCount(service.prepared_count ?? 0), 'number'], createDurationColumn('Median preparation', 'median_prepare_seconds'),
      ] : [],
      ['Failed attempts', (service) => formatCount(service.failed_attempts), 'number'],
      ['Instances ready', (service) => `${formatCount(service.ready_count)} of ${formatCount(service.instance_count)}`, 'number'],
      createDurationColumn('Ready at', 'ready_seconds'),
    ], matches.slice(0, MAX_SERVICE_ROWS), 'No service matches.'),
    describeOmission(matches, MAX_SERVICE_ROWS));
}

function showEstimates({ services }) {
  showContent('order', Object.keys(SERVICE_ORDERS).map((name) => wrapIn('option', name)));
  for (const id of ['filter', 'order']) findElement(id).addEventListener('input', () => showServices(services));
  showScatter(services);
  showServices(services);
}
