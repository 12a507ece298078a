// Search, and the panel that explains one subject. The address holds the subject, so Back and links work.

const SEARCH_DELAY_MS = 120;

const searchPoller = new Poller(5000, showMatches);
const explanationPoller = new Poller(3000, showExplanation);
const instancePoller = new Poller(5000, showExplanation);
let activeMatchIndex = 0;
let elementBeforePanel = null;

const getExplainedTarget = () => new URLSearchParams(location.hash.slice(1)).get('explain');

function showMatches() {
  const { data, error } = searchPoller;
  const matches = data?.matches ?? [];
  findElement('matches').hidden = !data && !error;
  findElement('search').setAttribute('aria-expanded', matches.length > 0);
  findElement('search').setAttribute('aria-activedescendant', matches.length ? `match-${activeMatchIndex}` : '');
  showContent('matches',
    matches.map((match, index) => createElement('a',
      { id: `match-${index}`, role: 'option', tabindex: -1, href: formatExplainHash(match.target), 'aria-selected': String(index === activeMatchIndex) },
      wrapIn('strong', match.name), wrapIn('span.muted', ` ${match.kind} · ${match.summary}`))),
    error && wrapIn('p', error),
    data && !matches.length && wrapIn('p', 'No name contains this text.'),
    data?.match_count > matches.length && wrapIn('p', `${formatCount(data.match_count - matches.length)} more match. Type more of the name.`));
}

function searchFor(query) {
  return searchPoller.follow(query ? `search?q=${encodeURIComponent(query)}` : null).then(showMatches);
}

function observeSearch() {
  const input = findElement('search');
  let timer;
  input.addEventListener('input', () => {
    clearTimeout(timer);
    activeMatchIndex = 0;
    timer = setTimeout(() => searchFor(input.value.trim()), SEARCH_DELAY_MS);
  });
  input.addEventListener('blur', () => {
    clearTimeout(timer);
    searchFor('');
  });
  // Otherwise the blur would remove a match before its click.
  findElement('matches').addEventListener('mousedown', (event) => event.preventDefault());
  input.addEventListener('keydown', async (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const [query, matchCount] = [input.value.trim(), searchPoller.data?.matches?.length];
    if (step && matchCount) {
      event.preventDefault();
      activeMatchIndex = (activeMatchIndex + step + matchCount) % matchCount;
      showMatches();
      findElement(`match-${activeMatchIndex}`).scrollIntoView({ block: 'nearest' });
    } else if (event.key === 'Enter' && query) {
      // The list may still be that of a shorter query.
      const result = await fetchJSON(`search?q=${encodeURIComponent(query)}`).catch(() => null);
      location.hash = formatExplainHash(result?.matches?.[activeMatchIndex]?.target ?? query);
      openExplainedTarget();
    }
  });
}

function createInstanceDetail() {
  const { data: detail, error } = instancePoller;
  if (!detail) return error && wrapIn('p.muted', `No details from the agent: ${error}`);
  const createOutput = (heading, text) => text && [wrapIn('p.muted', heading), wrapIn('pre', text)];
  return [
    wrapIn('h3', `${detail.instance} on `, createExplainLink(`machine/${detail.machine}`, detail.machine), `: ${detail.phase.replaceAll('_', ' ')}`),
    error && wrapIn('p', createBadge('warning', 'Not updating'), ` ${error}`),
    createOutput('What blocks the launch', detail.launch_wait),
    createOutput('Last exit', detail.last_exit), createOutput('Probe error', detail.probe_error),
    createOutput('Probe output', detail.probe_output), createOutput('End of its log', detail.log_tail),
  ];
}

// findInstanceToInspect returns the instance whose agent knows more than the ledger, if there is one.
function findInstanceToInspect({ subject, chain, others }) {
  const cause = [...(chain ?? []).slice(-1), ...(others ?? [])].find(({ kind }) => ['starting', 'slow_start', 'slow_preparation', 'crash_loop', 'failing_probe'].includes(kind));
  return cause?.instance ?? (subject.kind === 'instance' ? subject.name : null);
}

function showExplanation() {
  const { data, error } = explanationPoller;
  const instance = data && findInstanceToInspect(data);
  instancePoller.follow(instance ? `instances/${instance.split('/').map(encodeURIComponent).join('/')}` : null);
  if (!data) {
    showContent('explanation', wrapIn('h2', getExplainedTarget()), wrapIn('p', error ?? 'Asking the ledger…'));
    return;
  }
  const createList = (heading, causes, getBadge) => causes?.length > 0 &&
    [wrapIn('h3', heading), wrapIn('ol.causes', causes.map((cause, index) => createCause(cause, { badge: getBadge?.(index) })))];
  const getChainBadge = (index) => (index < data.chain.length - 1 ? wrapIn('span.muted', '↓') : createBadge(data.is_stall ? 'bad' : 'active', 'Root cause'));
  showContent('explanation',
    wrapIn('h2', data.subject.name, ' ', wrapIn('span.muted', data.subject.kind)),
    error && wrapIn('p', createBadge('warning', 'Not updating'), ` ${error}`),
    !error && !data.is_current && wrapIn('p', createBadge('warning', 'Not current'), ` ${describeAge(data.age_seconds)}`),
    wrapIn('p', !error && data.is_stall && [createBadge('bad', 'Stall'), ' '], data.summary),
    createInstanceBar(data.instances),
    !error && [createList('Why it waits', data.chain, getChainBadge), createInstanceDetail(), createList('Other causes', data.others), createList('Notes', data.notes)]);
}

function openExplainedTarget() {
  const [target, panel] = [getExplainedTarget(), findElement('panel')];
  if (target && panel.hidden) elementBeforePanel = document.activeElement;
  panel.hidden = !target;
  if (target) findElement('search').value = ''; // The focus returns there.
  explanationPoller.follow(target ? `explain?target=${encodeURIComponent(target)}` : null);
  showExplanation();
  (target ? panel : elementBeforePanel)?.focus({ preventScroll: true });
  if (target?.startsWith('domain/')) selectDomain(target.slice('domain/'.length));
}

function closePanel() {
  if (!getExplainedTarget()) return;
  history.pushState(null, '', location.pathname); // An empty hash would scroll to the top.
  openExplainedTarget();
}
