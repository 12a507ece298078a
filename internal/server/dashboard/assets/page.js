// The pollers, the two plain tables, and the page's keys.

const MAX_LISTED_EVENTS = 200;

const statusPoller = new Poller(2000, receiveStatus);
const timelinePoller = new Poller(4000, showProgress);
const mapPoller = new Poller(10000, showPower);
const domainPoller = new Poller(4000, showPower);
const pathPoller = new Poller(5000, showCriticalPath);
const eventPoller = new Poller(5000, showEvents);
const cyclePoller = new Poller(30000, showCycles);
const sectionPollers = {
  Progress: timelinePoller, 'Power map': mapPoller, 'Power chart': domainPoller, 'Critical path': pathPoller, Events: eventPoller, Cycles: cyclePoller,
};

function showCriticalPath() {
  if (!pathPoller.data) return;
  const allSteps = pathPoller.data.steps ?? [];
  const pendingSteps = allSteps.filter((step) => step.remaining_seconds > 0 || step.ready < step.min_ready);
  const [steps, button] = limitList('path', pendingSteps.slice(0, 500), 12);
  const endSeconds = pendingSteps.reduce((end, step) => Math.max(end, step.remaining_seconds), 0);
  const createStepBar = ({ remaining_seconds: remaining, start_seconds: start }) =>
    createBar(endSeconds, [{ begin: Math.max(0, remaining - start), length: Math.min(remaining, start), style: 'solid' }]);
  showContent('critical-path',
    createTable([
      ['Service', (step) => createExplainLink(`service/${step.service}`, step.service), 'nowrap'],
      ['Ready / needed', (step) => `${formatCount(step.ready)} / ${formatCount(step.min_ready)}`, 'number'],
      ['Start takes', (step) => formatDuration(step.start_seconds), 'number'],
      ['Ready in', (step) => formatDuration(step.remaining_seconds), 'number'],
      ['', createStepBar, 'wide-column'],
    ], steps, pathPoller.data.is_current ? 'No chain of starts is under way.' : 'Unknown without a leader.'),
    button, pendingSteps.length > steps.length && wrapIn('span.muted', ` It ends at ${pendingSteps.at(-1).service} in ${formatDuration(endSeconds)}.`));
}

// Only a plan change alters the cycles. It is an event, and if it refuses or admits a service, the status shows it sooner.
let cycleSourceKey = null;

function refreshOutdatedCycles() {
  const services = newest?.progress.services;
  const key = [services?.total, services?.refused, services?.blocked, eventPoller.data?.events.at(-1)?.ledger_index].join();
  if (key !== cycleSourceKey && cyclePoller.data) cyclePoller.refresh();
  cycleSourceKey = key;
}

function showEvents() {
  if (!eventPoller.data) return;
  refreshOutdatedCycles();
  const [events, button] = limitList('events', eventPoller.data.events.slice(-MAX_LISTED_EVENTS).reverse(), 8);
  const formatTime = (event) => (event.time ? `${new Date(event.time).toISOString().slice(5, 19).replace('T', ' ')}` : `entry ${event.ledger_index}`);
  showContent('events', createEventTable(events, ['Time (UTC)', formatTime, 'nowrap'], 'No operator has acted.'), button);
}

async function handleClick(event) {
  const element = event.target.closest('[data-expand], [data-copy], [data-explain]');
  const { expand, copy, explain } = element?.dataset ?? {};
  if (explain) location.hash = formatExplainHash(explain);
  if (copy) element.textContent = await navigator.clipboard.writeText(copy).then(() => 'Copied', () => 'Not copied');
  if (expand) {
    if (!expandedLists.delete(expand)) expandedLists.add(expand);
    [showStatus, showCriticalPath, showEvents, showCycles].forEach((showSection) => showSection());
  }
}

function handleKey(event) {
  const input = findElement('search');
  if (event.key === '/' && (event.target !== input || !input.value) && !event.ctrlKey && !event.metaKey) {
    event.preventDefault();
    input.focus();
    input.select();
  } else if (event.key === 'Escape') {
    if (event.target !== input) return closePanel();
    input.value = '';
    input.blur();
  }
}

async function startPage() {
  document.addEventListener('click', handleClick);
  document.addEventListener('keydown', handleKey);
  window.addEventListener('hashchange', openExplainedTarget);
  new ResizeObserver(([entry]) => findElement('panel').style.setProperty('--top-height', `${entry.contentRect.height}px`)).observe(findElement('top'));
  observeSearch();
  observePowerMap(findElement('power'), selectDomain);
  openExplainedTarget();
  setInterval(showFreshness, 1000);
  await Promise.all([
    statusPoller.follow('status'), timelinePoller.follow('timeline?power=false'), mapPoller.follow(`timeline?samples=${TILE_SAMPLES}`),
    pathPoller.follow('critical-path'), eventPoller.follow(`events?limit=${MAX_LISTED_EVENTS}`), cyclePoller.follow('cycles'),
  ]);
  markLoaded();
}
