// Blockers, and the lists and links that the other sections share.

const expandedLists = new Set();

// limitList returns the items to show, and the button that shows or hides the rest.
function limitList(name, items, limit) {
  const isExpanded = expandedLists.has(name);
  const button = items.length > limit &&
    createElement('button.expand', { 'data-expand': name, 'aria-expanded': String(isExpanded) }, isExpanded ? 'Show fewer' : `Show ${items.length - limit} more`);
  return [isExpanded ? items : items.slice(0, limit), button];
}

const formatExplainHash = (target) => `#explain=${encodeURIComponent(target)}`;

const createExplainLink = (target, text) => createElement('a', { href: formatExplainHash(target) }, text);

const createSubjectLink = (subject) => (subject.kind === 'region' ? wrapIn('span', 'region') : createExplainLink(subject.target, subject.name));

function createRemedy(remedy) {
  return [
    wrapIn('div.remedy', wrapIn('code', remedy.command), createElement('button', { 'data-copy': remedy.command, 'aria-label': `Copy ${remedy.command}` }, 'Copy')),
    wrapIn('p.muted.condition', remedy.condition),
  ];
}

// createCause draws a cause or a blocker. In brief form it has at most one remedy, and only for a stall.
function createCause(cause, { isBrief, badge } = {}) {
  const remedies = (cause.remedies ?? []).slice(0, isBrief ? Number(cause.is_stall) : Infinity);
  return wrapIn('li',
    wrapIn('div.cause-head',
      badge, cause.is_stall && createBadge('bad', 'Stall'), wrapIn('strong', createSubjectLink(cause.subject)), wrapIn('span.muted', cause.kind.replaceAll('_', ' ')),
      'waiting_instances' in cause &&
        wrapIn('span.waiting', `holds ${formatQuantity(cause.waiting_services, 'service')}, ${formatQuantity(cause.waiting_instances, 'instance')}`)),
    wrapIn('p', cause.summary),
    !isBrief && cause.holders && createTable([
      ['Held by', (holder) => createSubjectLink(holder.subject)],
      ['State', (holder) => holder.state],
      ['Instances', (holder) => formatCount(holder.instance_count), 'number'],
      ['Power', (holder) => (holder.watts ? formatWatts(holder.watts) : '–'), 'number'],
    ], cause.holders),
    remedies.map(createRemedy));
}

function showBlockers(progress) {
  const listed = progress.blockers ?? [];
  const [blockers, button] = limitList('blockers', listed, progress.stall_count > 1 ? 4 : 5);
  const emptyText = progress.state === 'unknown' ? 'Unknown without a leader.' : 'Nothing is waiting.';
  showContent('blockers',
    blockers.length ? wrapIn('ol.causes', blockers.map((blocker) => createCause(blocker, { isBrief: true }))) : wrapIn('p.muted', emptyText),
    button, progress.blocker_count > listed.length && wrapIn('span.muted', ` of ${formatCount(progress.blocker_count)} in all`));
}

function createDecision(decision) {
  return wrapIn('li',
    wrapIn('div.cause-head', wrapIn('strong', createSubjectLink(decision.subject)), wrapIn('span.muted', decision.kind === 'min_ready' ? 'lower min_ready' : decision.kind),
      wrapIn('span.waiting', `holds ${formatQuantity(decision.waiting_services, 'service')}, frees ${formatCount(decision.freed_services)}`)),
    wrapIn('p', decision.summary), createRemedy(decision.remedy));
}

function showDecisions(progress) {
  const listed = progress.decisions ?? [];
  const [decisions, button] = limitList('decisions', listed, 3);
  findElement('decision-section').hidden = listed.length === 0;
  showContent('decisions', wrapIn('ol.causes', decisions.map(createDecision)),
    button, progress.decision_count > listed.length && wrapIn('span.muted', ` of ${formatCount(progress.decision_count)} in all`));
}

// Each kind has one command that ends it, so the commands follow the table.
function showInferences({ inferences = [], inference_counts: counts }) {
  findElement('inference-section').hidden = inferences.length === 0;
  if (inferences.length === 0) return;
  const [rows, button] = limitList('inferences', inferences, 5);
  const tones = { suspected_cycle: 'bad', collapse: 'warning' };
  const commands = new Map(inferences.flatMap((cause) => cause.remedies ?? []).filter(({ command }) => /^lumen (dependencies|inference )/.test(command))
    .map((remedy) => [remedy.command, remedy]));
  showContent('inference-counts',
    `${formatQuantity(counts.observed_edges, 'observed edge')}, ${formatQuantity(counts.suspected_cycles, 'suspected cycle')}, ${formatQuantity(counts.windows, 'window')}`);
  showContent('inferences',
    createTable([
      ['Kind', (cause) => createBadge(tones[cause.kind] ?? 'neutral', cause.kind.replaceAll('_', ' ')), 'nowrap'],
      ['Service', (cause) => createSubjectLink(cause.subject), 'nowrap'],
      ['Finding and evidence', (cause) => cause.summary],
    ], rows),
    button, [...commands.values()].map(createRemedy));
}
