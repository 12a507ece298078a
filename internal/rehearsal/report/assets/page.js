const MAX_CAUSE_ROWS = 10;
const MAX_PATH_ROWS = 500;
const MAX_INFERENCE_ROWS = 500;
const MAX_MARKERS = 60;

const PROMISE_BADGES = { held: ['good', 'Held'], partly_shown: ['warning', 'Partly shown'], not_shown: ['neutral', 'Not shown'], violated: ['bad', 'Violated'] };

// The parts of a step of the critical path, in the order in which they are drawn.
const PATH_PARTS = [
  { label: 'Boot', style: 'grey', getSeconds: (step) => step.boot_seconds },
  { label: 'Waiting for power', style: 'hatched', getSeconds: (step) => step.power_seconds },
  { label: 'Waiting for a start limit', style: 'dotted', getSeconds: (step) => step.start_limits_seconds },
  { label: 'Waiting for an operator', style: 'warning-fill', getSeconds: (step) => step.operator_seconds },
  { label: 'No ledger quorum', style: 'bad-fill', getSeconds: (step) => step.ledger_seconds ?? 0 },
  { label: 'Other waits', style: 'pale', getSeconds: (step) => step.other_seconds },
  { label: 'Starting, and soft timeouts', style: 'solid', getSeconds: (step) => step.dependencies_seconds + step.starting_seconds },
];

const describeOmission = (items, limit) => items.length > limit && wrapIn('p.muted', `And ${formatCount(items.length - limit)} more, which the JSON lists.`);

function describeKind({ kind, speed, recovery, created, elapsed_seconds: elapsedSeconds }) {
  const atSpeed = speed === 1 ? '' : `, at speed ${speed}: times are scenario time`;
  const age = created ? ` and read ${formatDuration(elapsedSeconds)} after it began (${created})` : '';
  return {
    ledger: `Recovery ${recovery}, recorded by the ledger nodes${age}${atSpeed}`,
    drill: `Drill with real Lumen processes${atSpeed}`,
    simulation: 'Simulation on a virtual clock',
  }[kind];
}

// formatHeadline never says "serving" alone while a service is unserved.
function formatHeadline({ serving_seconds: servingSeconds, services_unserved: unservedCount, end_seconds: endSeconds, later_outage: laterOutage, lacks_leader: lacksLeader, verdict }) {
  if (verdict.violations > 0) return 'A promise was broken';
  if (laterOutage) return 'Not serving since a later outage';
  if (lacksLeader && servingSeconds == null) return 'No quorum: the present state is unknown';
  if (servingSeconds == null) return `Not serving after ${formatDuration(endSeconds)}`;
  return `${unservedCount > 0 ? 'Partly serving' : 'Serving'} after ${formatDuration(servingSeconds)}`;
}

function showSummary(report) {
  const { verdict, services, services_unserved: unservedCount, serving_seconds: servingSeconds, settled_seconds: settledSeconds } = report;
  const shownPromises = verdict.promises.filter((promise) => promise.status === 'held').map((promise) => promise.promise);
  showContent('narrative', report.summary.map((sentence) => wrapIn('p', sentence)));
  showContent('summary',
    wrapIn('div',
      wrapIn('div.headline', formatHeadline(report)),
      unservedCount > 0 && wrapIn('p', createBadge('bad', `${formatQuantity(unservedCount, 'service')} unserved`)),
      wrapIn('p', servingSeconds == null && settledSeconds != null && `The services that could start were ready after ${formatDuration(settledSeconds)}. `,
        report.priority0_seconds != null && `Priority 0 after ${formatDuration(report.priority0_seconds)}. `,
        report.complete_seconds != null && `Every startable instance after ${formatDuration(report.complete_seconds)}.`),
      wrapIn('p.muted', report.reasons.serving_seconds
        ? `Serving: ${report.reasons.serving_seconds}.`
        : `With these boots and starts, no order could take under ${formatDuration(report.tight_bound_seconds ?? report.bound_seconds)}.`)),
    createCount('Services ready', services.length - unservedCount, services.length),
    createCount('Instances ready', report.instances_ready, report.instances_declared, `${formatCount(report.instances_startable)} were startable`),
    createStatistic('Promises',
      createBadge(verdict.violations ? 'bad' : verdict.limitations.length ? 'warning' : 'good', formatQuantity(verdict.violations, 'violation')),
      wrapIn('div.muted', shownPromises.length ? `${shownPromises.join(', ')} shown to hold` : 'None is shown in full')));
}

function showUnserved({ root_causes: rootCauses, stalls, left_out: leftOut }) {
  const rows = [
    ...[...Map.groupBy(rootCauses, (root) => root.cause)].map(([cause, roots]) => [
      roots.slice(0, 4).map((root) => root.service).join(', ') + (roots.length > 4 ? ` and ${formatCount(roots.length - 4)} more` : ''),
      `${formatQuantity(roots.flatMap((root) => root.unserved).length, 'service')} unserved`, cause,
    ]),
    ...stalls.map((stall) => [stall.service, `${formatQuantity(stall.instance_count, 'instance')} stalled`, `${stall.first_instance}: ${stall.cause}`]),
    ...leftOut.map((entry) => [entry.service, `${formatQuantity(entry.instance_count, 'instance')} left out`,
      `lack of power in domain ${entry.domain}; lumen budget set ${entry.domain} WATTS raises its budget`]),
  ];
  findElement('unserved-section').hidden = !rows.length;
  showContent('unserved',
    createTable([['Service', (row) => row[0]], ['Effect', (row) => row[1], 'nowrap'], ['Cause', (row) => row[2]]], rows.slice(0, MAX_CAUSE_ROWS)),
    describeOmission(rows, MAX_CAUSE_ROWS));
}

function showInferences({ suspected_cycles: cycles, windows, observed }) {
  const describeWindow = (found) => [createBadge(found.drain_count ? 'warning' : 'neutral', 'Window'),
    `The starts ${found.is_own ? 'of' : 'that need'} ${found.service}, from ${formatDuration(found.begin_seconds)}: ` +
      `${formatQuantity(found.drain_count, 'drain')}, last limit ${formatCount(found.limit)}, ${found.state}`, found.evidence];
  const rows = [
    ...cycles.map((names) => [createBadge('bad', 'Suspected cycle'), [...names, names[0]].join(' → '), 'Its edges are hard or observed, so none can be waived']),
    ...windows.filter((found) => found.drain_count > 0).map(describeWindow),
    ...observed.map((edge) => [createBadge('neutral', 'Observed edge'), `${edge.service} needs ${edge.dependency}`, edge.evidence]),
    ...windows.filter((found) => found.drain_count === 0).map(describeWindow),
  ];
  findElement('inference-section').hidden = !rows.length;
  showContent('inferences',
    createTable([['Kind', (row) => row[0], 'nowrap'], ['Finding', (row) => row[1]], ['Evidence', (row) => row[2]]], rows.slice(0, MAX_INFERENCE_ROWS)),
    describeOmission(rows, MAX_INFERENCE_ROWS));
}

function listMarkers({ actions, incidents }) {
  return [
    ...actions.map((action, index) => ({ seconds: action.seconds, label: `A${index + 1}`, title: `${action.action} ${action.target}` })),
    ...incidents.map((incident, index) => ({ seconds: incident.seconds, label: `I${index + 1}`, title: `${incident.subject}: ${incident.description}` })),
  ].slice(0, MAX_MARKERS).sort((a, b) => a.seconds - b.seconds);
}

function showTimeline(report) {
  const { timeline, actions, incidents } = report;
  showProgressChart(findElement('progress-chart'), timeline,
    { instances: report.instances_declared, services: report.services.length, machines: report.machines_declared }, { height: 240, markers: listMarkers(report) });
  showChart(findElement('starting-chart'), {
    label: 'Starts in progress over time', timeline, height: 120, formatTick: (count) => (Number.isInteger(count) ? COMPACT_FORMAT.format(count) : ''),
    lines: [{ label: 'Starts in progress', style: 'primary', values: timeline.instances_starting, formatValue: formatCount, isArea: true }],
  });
  const createTimeColumn = (letter) => ['Time', (row, index) => [wrapIn('span.muted', `${letter}${index + 1} `), formatDuration(row.seconds)], 'nowrap'];
  showContent('actions', createEventTable(actions, createTimeColumn('A'), 'No operator acted.'));
  showContent('incidents', createTable([
    createTimeColumn('I'),
    ['Incident', (incident) => incident.description],
    ['Where', (incident) => [incident.subject, incident.count > 1 && ` and ${formatCount(incident.count - 1)} more`,
      incident.last_seconds >= incident.seconds + 1 && `, until ${formatDuration(incident.last_seconds)}`]],
  ], incidents, 'Every machine booted, none fell silent, and no instance failed 3 attempts.'));
}

function showVerdict({ verdict }) {
  showContent('verdict',
    verdict.first_violations.map((violation) =>
      wrapIn('p', createBadge('bad', `${violation.promise} ${violation.rule}`), ` at ${formatDuration(violation.seconds)}: ${violation.message}`)),
    verdict.limitations.map((limitation) => wrapIn('p', createBadge('warning', 'Incomplete'), ` ${limitation}`)),
    createTable([
      ['Promise', (promise) => [wrapIn('strong', promise.promise), ` ${promise.title}`]],
      ['Verdict', (promise) => createBadge(...PROMISE_BADGES[promise.status])],
      ['What the record can show', (promise) => promise.basis],
    ], verdict.promises),
    wrapIn('p.muted', `${formatQuantity(verdict.events_checked, 'event')} and ${formatQuantity(verdict.lookups_checked, 'answered lookup')} checked.`));
}

function showCriticalPath({ critical_path: { total, steps } }) {
  const createStepBar = (step, index) => {
    let end = steps[index - 1]?.ready_seconds ?? 0;
    return createBar(steps.at(-1).ready_seconds, PATH_PARTS.map(({ label, style, getSeconds }) => {
      const length = getSeconds(step);
      end += length;
      return { begin: end - length, length, style, label: `${label}: ${formatDuration(length)}` };
    }));
  };
  showContent('path-legend', PATH_PARTS.map(({ label, style, getSeconds }) => wrapIn('span',
    createElement('svg.key', { 'aria-hidden': true }, createElement(`rect.${style}`, { width: 22, height: 12 })), `${label} `, wrapIn('strong', formatDuration(getSeconds(total))))));
  showContent('critical-path',
    createTable([
      ['Instance', (step) => [step.instance, wrapIn('span.muted', ` on ${step.machine}`)]],
      ['Ready at', (step) => formatDuration(step.ready_seconds), 'number'],
      ['', createStepBar, 'wide-column'],
      ['Start took', (step) => formatDuration(step.dependencies_seconds + step.starting_seconds), 'number'],
      ['Waited', (step) => formatDuration(step.power_seconds + step.start_limits_seconds + step.operator_seconds + (step.ledger_seconds ?? 0) + step.other_seconds), 'number'],
      ['Constraint', (step) => step.constraint],
    ], steps.slice(0, MAX_PATH_ROWS), 'No instance became ready.'),
    describeOmission(steps, MAX_PATH_ROWS));
}

function showPower(report) {
  const { timeline } = report;
  const domains = timeline.domains.map((series) => {
    const shares = listShares(series);
    const fullSeconds = shares.filter((share) => share >= FULL_SHARE).length * timeline.interval_seconds;
    return { name: series.name, parent: series.parent, series, share: Math.max(...shares), fullSeconds };
  });
  const selectDomain = (name) => {
    showContent('domain', name);
    showPowerChart(findElement('power-chart'), timeline, domains.find((domain) => domain.name === name).series, { markers: listMarkers(report) });
    showPowerMap(findElement('power-map'), domains, name);
  };
  showContent('fullest', createTable([
    ['Domains that were full longest', createDomainButton],
    ['Full for', (domain) => formatDuration(domain.fullSeconds), 'number'],
    ['Peak', (domain) => formatWatts(Math.max(...domain.series.draw_watts)), 'number'],
    ['Of budget', (domain) => formatPercent(domain.share), 'number'],
  ], domains.toSorted((a, b) => b.fullSeconds - a.fullSeconds || b.share - a.share).slice(0, 7), 'No domain is declared.'));
  observePowerMap(findElement('power'), selectDomain);
  if (domains.length) selectDomain(domains[0].name);
}

async function startPage() {
  const compressed = Uint8Array.from(atob(document.body.dataset.payload), (character) => character.charCodeAt(0));
  const encoded = await new Response(new Blob([compressed]).stream().pipeThrough(new DecompressionStream('gzip'))).blob();
  const report = JSON.parse(await encoded.text());
  document.title = `${report.region} · Lumen report`;
  showContent('region', report.region);
  showContent('kind', describeKind(report));
  findElement('download').addEventListener('click', () => createElement('a', { href: URL.createObjectURL(encoded), download: 'report.json' }).click());
  for (const showSection of [showSummary, showUnserved, showInferences, showTimeline, showVerdict, showCriticalPath, showPower, showEstimates]) showSection(report);
  markLoaded();
}
