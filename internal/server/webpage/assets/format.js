const COUNT_FORMAT = new Intl.NumberFormat('en-US');
const COMPACT_FORMAT = new Intl.NumberFormat('en-US', { notation: 'compact', maximumSignificantDigits: 3 });

const formatCount = (count) => COUNT_FORMAT.format(count);

const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;

// formatPercent rounds away from 100, so that only the whole is 100%.
function formatPercent(share) {
  if (!Number.isFinite(share)) return '–';
  return `${share > 1 ? Math.ceil(100 * share - 1e-9) : Math.floor(100 * share + 1e-9)}%`;
}

function formatWatts(watts) {
  const [divisor, unit] = watts >= 1e6 ? [1e6, 'MW'] : watts >= 1e3 ? [1e3, 'kW'] : [1, 'W'];
  return `${Number((watts / divisor).toPrecision(4))} ${unit}`;
}

function formatDuration(seconds) {
  if (seconds == null) return '–';
  if (seconds < 10) return `${Number(seconds.toPrecision(2))} s`;
  const whole = Math.round(seconds);
  const units = [[Math.floor(whole / 86400), 'd'], [Math.floor(whole / 3600) % 24, 'h'], [Math.floor(whole / 60) % 60, 'min'], [whole % 60, 's']];
  const first = units.findIndex(([count]) => count > 0);
  return units.slice(first, first + 2).filter(([count]) => count > 0).flat().join(' ');
}

// shortenName keeps both ends, because generated names differ in their last characters.
function shortenName(name, length) {
  const headLength = Math.floor((length - 1) / 3);
  return name.length <= length ? name : `${name.slice(0, headLength)}…${name.slice(headLength + 1 - length)}`;
}
