// The panel beside the map. Text from the cluster only ever becomes text nodes.

const $ = (id) => document.getElementById(id);

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** The form and the archive are below the answer, which would otherwise change out of sight. */
const scrollToTop = () => document.querySelector('aside').scrollTo(0, 0);

/** Wraps an event handler so that its failure is shown on the page. */
const attempt = (action) => async (event) => {
  event?.preventDefault();
  $('trouble').hidden = true;
  try {
    await action(event);
  } catch (failure) {
    Object.assign($('trouble'), {hidden: false, textContent: failure.message});
    scrollToTop();
  }
};

const link = (text, action) => element('button', {className: 'link', type: 'button', onclick: attempt(action)}, text);

function fillTable(id, headings, rows) {
  const row = (tag, cells) => element('tr', {}, ...cells.map((cell) => element(tag, {}, cell)));
  $(id).replaceChildren(row('th', headings), ...rows.map((cells) => row('td', cells)));
}

function save(name, blob) {
  const href = URL.createObjectURL(blob);
  element('a', {href, download: name}).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

const titleOf = (plan) => `Plan ${plan.id}${plan.name ? ` “${plan.name}”` : ''}`;

/** @param downloads from a file's name to a function that gives its blob */
function describePlan(plan, downloads, goTo) {
  $('plan').hidden = false;
  $('no-plan').hidden = true;
  $('plan-title').textContent = titleOf(plan);
  $('headline').textContent = headline(plan);
  $('figures').replaceChildren(...figures(plan).map(([name, value]) => element('div', {}, element('dt', {}, name), element('dd', {}, value))));
  const suspects = (plan.suspects ?? []).slice(0, 8).map((it) => link(`depot ${it.site} (${counted(it.drops, 'drop')})`, () => goTo(it.at)));
  $('suspects').replaceChildren(...(suspects.length ? [`Isolated, and perhaps bad geocodes (${count(plan.suspects.length)}): `, ...suspects] : []));
  $('show-farthest').onclick = () => goTo(plan.farthestDrop.at);
  $('notes').replaceChildren(...notes(plan).map((note) => element('li', {}, note)));
  $('warnings').replaceChildren(...warnings(plan).map(([style, text]) => element('p', {className: `banner ${style}`}, text)));
  $('fixed-key').hidden = !plan.sites[0].fixed;
  $('suspect-key').hidden = suspects.length === 0;
  $('area-key').hidden = ringsOf(plan).length === 0;
  $('show-farthest').hidden = !plan.farthestDrop;
  $('downloads').replaceChildren(...Object.entries(downloads).map(([name, blob]) => link(name, async () => save(name, await blob()))));
}

function describeComparison(plan, other) {
  $('comparison').hidden = $('other-key').hidden = !other;
  if (!other) return;
  const row = (name, figure) => [name, figure(plan), figure(other)];
  fillTable('comparison-table', ['', titleOf(plan), titleOf(other)], [
    row('Depots', (it) => count(it.sites.length)),
    row('Radius', (it) => length(it.space, it.radius)),
    row('Factor', (it) => factorText(it.factor)),
    row('Drops', (it) => count(it.drops) + (it.complete ? '' : ' (partial)')),
  ]);
  // This compares every pair of sites, so it is done only for plans of moderate size.
  const affordable = plan.sites.length * other.sites.length <= 25e6;
  const {distance} = projectionOf(plan);
  const stayed = (site) => other.sites.some((theirs) => distance(site.at, theirs.at) <= plan.radius / 10);
  $('comparison-note').textContent = affordable
    ? `${count(plan.sites.filter(stayed).length)} of plan ${plan.id}’s depots are within ${length(plan.space, plan.radius / 10)} of one of plan ${other.id}’s.`
    : '';
}

function describeHealth(status) {
  Object.assign($('health-badge'), {hidden: false, textContent: `cluster ${status.state}`, className: `badge ${status.state}`});
  if (!status.nodes) return;
  const unhealthy = status.partitions.filter((group) => group.state !== 'healthy');
  $('health-words').textContent = `${counted(status.drops, 'drop')} in ${counted(status.partitionCount, 'partition')} on ` +
    `${counted(status.nodes.length, 'node')}. ${unhealthy.slice(0, 20).map((group) => `Partition ${group.partition} is ${group.state}.`).join(' ')}`;
  const worstFirst = status.nodes.toSorted((a, b) => (a.state === 'ready') - (b.state === 'ready')).slice(0, 100);
  fillTable('nodes', ['Node', 'State', 'Replicas', 'Stored'],
    worstFirst.map((node) => [
      node.id, node.state === 'ready' ? node.state : element('b', {className: 'ailing'}, node.state),
      ...(node.state === 'unreachable' ? ['–', '–'] : [count(node.replicas), `${count(Math.ceil(node.storedBytes / 1e6))} MB`]),
    ]));
}
