// The sections that come from GET /v1/status. Old data is never shown without its age.

// A current answer is older than this only if the requests have stopped returning.
const MAX_CURRENT_AGE_SECONDS = 8;
const MAX_SET_ASIDE_NOTICES = 3;
const STATE_TONES = { recovering: 'active', serving: 'good', stalled: 'bad', paused: 'warning', stopped: 'warning' };

// The newest progress of any answer: { progress, ageSeconds, receiveTime }. ageSeconds is null if unknown.
let newest = null;
let selectedDomain = null;

// The monotonic clock may stop while a laptop sleeps, and the wall clock may be set back.
const readClocks = () => [performance.now(), Date.now()];

function getAgeSeconds() {
  if (newest?.ageSeconds == null) return null;
  return newest.ageSeconds + Math.max(...readClocks().map((now, index) => now - newest.receiveTime[index])) / 1000;
}

function describeAge(seconds) {
  return seconds == null ? 'The data is of unknown age, and may precede a power cut.' : `The data is ${formatDuration(Math.round(seconds))} old.`;
}

function receiveStatus() {
  const { data: status, error } = statusPoller;
  const source = !error && (status.progress ? { progress: status.progress, age_seconds: status.progress.age_seconds } : status.last_known);
  const margin = newest?.progress.state === 'unknown' ? 0 : MAX_CURRENT_AGE_SECONDS;
  // Stored data has no blockers, so it replaces a leader's answer only if it is much newer.
  if (source?.progress && (status.progress || (source.age_seconds ?? Infinity) + margin <= (getAgeSeconds() ?? Infinity))) {
    newest = { progress: source.progress, ageSeconds: source.age_seconds, receiveTime: readClocks() };
  }
  refreshOutdatedCycles();
  showStatus();
}

// diagnoseConnection returns [tone, title, explanation], or null while the data is current.
function diagnoseConnection() {
  const { data: status, error } = statusPoller;
  const isRecent = (getAgeSeconds() ?? Infinity) <= MAX_CURRENT_AGE_SECONDS;
  if (error) return ['bad', 'No connection', `This page cannot reach Lumen (${error}). The recovery does not depend on it.`];
  if (status.progress) return isRecent ? null : ['warning', 'Not updating', 'The last request has not returned.'];
  if (status.nodes.every((node) => node.role === 'unreachable')) return ['bad', 'No ledger node answers', 'They are down, or unreachable from this host.'];
  if (status.nodes.length === 1 && status.nodes[0].role === 'follower' && !status.nodes[0].problem && isRecent) {
    return ['neutral', 'Follower', 'This node does not lead. lumen ui follows the leader.'];
  }
  if (status.leader) return ['warning', 'Quorum not confirmed', `${status.leader} leads, and cannot yet prove its data current.`];
  return ['bad', 'No quorum', 'Nothing new starts until the ledger nodes elect a leader. Running instances continue.'];
}

// A closed gate and standby are normal, so only the other holds stand out.
function createHold({ kind, summary, remedies }) {
  const tone = ['gate', 'standby'].includes(kind) ? 'neutral' : 'warning';
  return wrapIn(`p.notice.${tone}`, createBadge(tone, 'Hold'), ' ', wrapIn('bdi', summary),
    remedies?.length > 0 && wrapIn('span.command', ' — ', wrapIn('code', remedies[0].command), remedies[0].condition && ` (${remedies[0].condition})`));
}

function describePlan({ version, age_seconds: ageSeconds, sync }) {
  const confirmation = sync && (sync.confirmation_age_seconds == null
    ? ', and lumen sync has never confirmed it' : `, and lumen sync confirmed it ${formatDuration(Math.round(sync.confirmation_age_seconds))} ago`);
  const counts = { not_yet_applied: sync?.pending_count, set_aside: sync?.set_aside_count, without_a_node: sync?.unplaced_count };
  const drift = describeCounts(counts, Object.keys(counts));
  return `Plan version ${version} is ${formatDuration(Math.round(ageSeconds))} old${confirmation ?? ''}${drift && `: ${drift}`}.`;
}

// A deferred sync is normal in a recovery, whose own notices come first.
function createSyncNotices({ state, problem, set_aside: items = [], set_aside_count: itemCount }) {
  const createNotice = (title, text) => wrapIn('p.notice.warning', createBadge('warning', title), ' ', wrapIn('bdi', text));
  return state !== 'deferred' && [
    state !== 'current' && createNotice(`Sync ${state}`, problem),
    items.slice(0, Math.min(itemCount, MAX_SET_ASIDE_NOTICES)).map((item) => createNotice('Set aside', item)),
  ];
}

function showFreshness() {
  if (!statusPoller.data && !statusPoller.error) return;
  const [status, problem] = [statusPoller.data, diagnoseConnection()];
  const state = newest?.progress.state ?? '';
  const isStale = problem !== null && problem[0] !== 'neutral';
  const [tone, title] = isStale ? problem : [STATE_TONES[state] ?? 'neutral', state.charAt(0).toUpperCase() + state.slice(1)];
  document.body.classList.toggle('stale', isStale);
  const stalls = !isStale && state !== 'stalled' && newest?.progress.stall_count > 0 && formatQuantity(newest.progress.stall_count, 'stall');
  const alarms = !isStale && newest?.progress.alarms?.length > 0 && formatQuantity(newest.progress.alarms.length, 'alarm');
  document.title = [alarms, title, stalls, status?.region, 'Lumen'].filter(Boolean).join(' · ');
  showContent('state', createBadge(tone, title), [alarms, stalls].map((text) => text && [' ', createBadge('bad', text)]));
  showContent('freshness', problem && wrapIn(`p.notice.${problem[0]}`,
    wrapIn('strong', `${problem[1]}. ${newest ? describeAge(getAgeSeconds()) : 'There is no data yet.'}`), ` ${problem[2]}`));
  if (newest) showSummary(newest.progress, isStale);
  const nodes = statusPoller.error ? [] : status.nodes;
  const getNodeTone = (node) => (node.role === 'unreachable' ? 'bad' : node.problem ? 'warning' : node.role === 'leader' ? 'good' : 'neutral');
  showContent('region', status?.region);
  showContent('nodes', nodes.map((node) => createBadge(getNodeTone(node), `${node.name} ${node.role}`)));
  showContent('notices',
    newest?.progress.alarms?.map((alarm) => createElement('p.notice.bad', { role: 'alert' }, createBadge('bad', 'Alarm'), ` ${alarm}`)),
    newest?.progress.holds?.map(createHold),
    newest?.progress.plan?.sync && createSyncNotices(newest.progress.plan.sync),
    nodes.filter((node) => node.problem).map((node) => wrapIn('p.notice', createBadge('warning', node.name), ` ${node.problem}`)),
    !isStale && Object.entries(sectionPollers).filter(([, poller]) => poller.error).map(([name, poller]) =>
      wrapIn('p.notice', createBadge('warning', `${name}: not updating`), ` ${poller.error}`)));
}

function createInstanceBar(counts) {
  return createBar(counts.total, [{ length: counts.ready, style: 'solid' }, { begin: counts.ready, length: counts.starting, style: 'pale' }]);
}

// describeCounts lists the nonzero counts whose keys are given.
function describeCounts(counts, keys) {
  return keys.filter((key) => counts[key] > 0).map((key) => `${formatCount(counts[key])}_${key}`.replaceAll('_', '\u00a0')).join(', ');
}

// describeInstances lists the disjoint states first, and then the counts that overlap them or lie outside the total.
function describeInstances({ total, ready, slow, preparing, held, removed, ...states }) {
  return [
    describeCounts(states, Object.keys(states)), slow > 0 && `${formatCount(slow)} of the starts are slow`,
    preparing > 0 && `${formatCount(preparing)} of the waiting are being prepared`,
    held > 0 && `a stop order covers ${formatCount(held)} of the ${formatCount(total)}`, removed > 0 && `${formatCount(removed)} removed ones still run`,
  ].filter(Boolean).join('; ');
}

// describeReplacements returns '' if there are none, and none is due.
function describeReplacements({ total, due_services: dueCount, due_seconds: dueSeconds, unplaced_services: unplacedCount, ...states }, isStale) {
  return [
    total > 0 && describeCounts(states, Object.keys(states)),
    !isStale && dueCount > 0 && `due for ${formatQuantity(dueCount, 'service')} within ${formatDuration(Math.round(dueSeconds))}`,
    !isStale && unplacedCount > 0 && `none can be placed for ${formatQuantity(unplacedCount, 'service')}`,
  ].filter(Boolean).join('; ');
}

// A forecast is not precise to the second, and a figure that flickers is tiring.
const formatForecast = (seconds) => formatDuration(seconds < 90 ? 5 * Math.ceil(seconds / 5) : 60 * Math.round(seconds / 60));

function describeOutlook({ state, forecast, services, waits_for: waitsFor, serving_seconds: servingSeconds }) {
  switch (state) {
    case 'serving': return servingSeconds == null ? 'The region is serving' : `Serving after ${formatDuration(servingSeconds)}`;
    case 'stalled': return 'Stalled: nothing is making progress';
    case 'paused': return 'Paused: nothing new starts';
    case 'stopped': return 'Stopped by an operator';
    case 'unknown': return 'The present state is unknown';
    case 'standby': return 'Handed over, in standby';
    default:
      if (waitsFor || !(forecast?.serving_seconds > 0)) return 'Recovering';
      return `${services.refused + services.blocked > 0 ? 'Partly serving' : 'Serving'} in about ${formatForecast(forecast.serving_seconds)}`;
  }
}

function showSummary(progress, isStale) {
  const { forecast, services, instances, machines } = progress;
  const isUnderWay = !isStale && ['recovering', 'stalled'].includes(progress.state);
  const [rate, elapsed] = [progress.ready_per_second, formatDuration(Math.round(progress.elapsed_seconds))];
  const replacements = describeReplacements(progress.replacements ?? {}, isStale);
  showContent('summary',
    wrapIn('div',
      wrapIn('div.headline', describeOutlook(isStale ? { state: 'unknown' } : progress)),
      isUnderWay && progress.waits_for && wrapIn('p', `It waits for this, with no known end: ${progress.waits_for}.`),
      !isStale && progress.stall_count > 0 && progress.state !== 'stalled' && wrapIn('p', createBadge('bad', formatQuantity(progress.stall_count, 'stall')),
        isUnderWay ? ' may delay this: see the blockers.' : ': see the blockers.'),
      wrapIn('p', isStale ? getAgeSeconds() != null && `These figures are from ${elapsed} into the recovery.` : `Began ${elapsed} ago. `,
        isUnderWay && (progress.idle_seconds >= 30 || rate <= 0
          ? `Nothing has become ready for ${formatDuration(Math.round(progress.idle_seconds))}.`
          : `${formatQuantity(Number((60 * rate).toPrecision(2)), 'instance')} ready per minute.`)),
      replacements && wrapIn('p', `Replacements: ${replacements}.`),
      isUnderWay && forecast?.serving_seconds > 0 && wrapIn('p.muted',
        progress.waits_for && `The other services in about ${formatForecast(forecast.serving_seconds)}. `,
        !progress.waits_for && forecast.priority0_seconds > 0 && `Priority 0 in about ${formatForecast(forecast.priority0_seconds)}. `,
        forecast.bottleneck && `Bottleneck: ${forecast.bottleneck}.`),
      progress.plan?.version > 0 && wrapIn('p.muted', describePlan(progress.plan))),
    createCount('Services ready', services.ready, services.total, describeCounts(services, ['refused', 'blocked'])),
    createCount('Instances ready', instances.ready, instances.total, describeInstances(instances), createInstanceBar(instances)),
    createCount('Machines up', machines.confirmed, machines.total, describeCounts(machines, ['suspended', 'unregistered'])));
}

function showProgress() {
  if (!newest) return;
  const { priorities, forecast, instances, services, machines, elapsed_seconds: elapsedSeconds } = newest.progress;
  const formatReady = (counts) => `${formatCount(counts.ready)} of ${formatCount(counts.total)}`;
  showContent('priorities', createTable([
    ['Priority', (row) => row.priority],
    ['Services ready', (row) => formatReady(row.services), 'number'],
    ['Instances ready', (row) => formatReady(row.instances), 'number'],
    ['', (row) => createInstanceBar(row.instances), 'wide-column'],
  ], priorities ?? [], 'No service is declared.'));
  if (!timelinePoller.data) return;
  const markers = forecast?.serving_seconds > 0 ? [{ seconds: elapsedSeconds + forecast.serving_seconds, label: 'forecast' }] : [];
  // A coarse end keeps the axis still while the forecast varies.
  const endSeconds = markers.length ? 1.15 ** Math.ceil(Math.log(markers[0].seconds) / Math.log(1.15)) : 0;
  showProgressChart(findElement('progress-chart'), timelinePoller.data,
    { instances: instances.total, services: services.total, machines: machines.total }, { height: 190, markers, endSeconds });
}

function selectDomain(name) {
  selectedDomain = name;
  domainPoller.follow(`timeline?domain=${encodeURIComponent(name)}`);
  showPower();
}

function showPower() {
  if (!newest?.progress.domains?.length) return;
  const seriesByName = new Map(mapPoller.data?.domains.map((series) => [series.name, series]));
  const domains = newest.progress.domains.map((domain) => ({
    ...domain, share: divideWatts(domain.draw_watts, domain.budget_watts), series: seriesByName.get(domain.name),
    peakWatts: Math.max(domain.draw_watts, ...(seriesByName.get(domain.name)?.draw_watts ?? [])),
    isDark: domain.machines.total > 0 && domain.machines.confirmed === 0,
  }));
  const selected = domains.find((domain) => domain.name === selectedDomain);
  if (!selected) {
    selectDomain(domains.find((domain) => !domain.parent).name);
    return;
  }
  showPowerMap(findElement('power-map'), domains, selectedDomain);
  showContent('fullest', createTable([
    ['Fullest domains', createDomainButton],
    ['Draw', (domain) => formatWatts(domain.draw_watts), 'number'],
    ['Peak', (domain) => formatWatts(domain.peakWatts), 'number'],
    ['Budget', (domain) => formatWatts(domain.budget_watts), 'number'],
    ['Stranded', (domain) => (domain.stranded_watts ? formatWatts(domain.stranded_watts) : '–'), 'number'],
    ['In use', (domain) => (domain.share > 1 ? createBadge('bad', formatPercent(domain.share)) : formatPercent(domain.share)), 'number'],
  ], domains.toSorted((a, b) => b.share - a.share).slice(0, 7)));
  showContent('domain', wrapIn('p', wrapIn('strong', createExplainLink(`domain/${selected.name}`, selected.name)),
    ` draws ${formatWatts(selected.draw_watts)} of ${formatWatts(selected.budget_watts)}, and peaked at ${formatWatts(selected.peakWatts)} `,
    wrapIn('span.muted', `(${formatWatts(selected.idle_watts)} idle, ${formatWatts(selected.starting_watts)} starting, ${formatWatts(selected.stranded_watts)} on silent machines)`)));
  // The map's coarse series stands in until the detailed one arrives.
  const [timeline, series] = domainPoller.data ? [domainPoller.data, domainPoller.data.domains[0]] : [mapPoller.data, selected.series];
  findElement('power-chart').hidden = !series;
  if (series) showPowerChart(findElement('power-chart'), timeline, series);
}

function showStatus() {
  showFreshness();
  if (!newest) return;
  showDecisions(newest.progress);
  showBlockers(newest.progress);
  showInferences(newest.progress);
  showProgress();
  showPower();
}
