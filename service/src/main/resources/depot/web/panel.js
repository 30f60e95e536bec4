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
  event?.preventDefault?.();
  $('trouble').hidden = true;
  try {
    await action(event);
  } catch (failure) {
    Object.assign($('trouble'), {hidden: false, textContent: failure.message, outage: failure.status === NO_ANSWER && failure.message});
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
  $('plan').hidden = $('sites').hidden = false;
  $('no-plan').hidden = true;
  $('plan-title').textContent = titleOf(plan);
  $('headline').textContent = headline(plan);
  $('figures').replaceChildren(...figures(plan).map(([name, value]) => element('div', {}, element('dt', {}, name), element('dd', {}, value))));
  $('spread').replaceChildren(...spread(plan).flatMap(([name, value]) => [element('dt', {}, name), element('dd', {}, value)]));
  const suspects = (plan.suspects ?? []).slice(0, 8).map((it) => link(`depot ${plan.sites[it.site].id} (${counted(it.drops, 'drop')})`, () => goTo(it.at)));
  $('suspects').replaceChildren(...(suspects.length ? [`Isolated, and perhaps bad geocodes (${count(plan.suspects.length)}): `, ...suspects] : []));
  $('show-farthest').onclick = () => goTo(plan.farthestDrop.at);
  $('notes').replaceChildren(...notes(plan).map((note) => element('li', {}, note)));
  $('warnings').replaceChildren(...warnings(plan).map(([style, text]) => element('p', {className: `banner ${style}`}, text)));
  $('density-scope').textContent = plan.leftOut || plan.only ? ', with those that the plan leaves out' : '';
  $('fixed-key').hidden = !isGiven(plan, plan.sites[0]);
  $('suspect-key').hidden = suspects.length === 0;
  $('area-key').hidden = ringsOf(plan).length === 0;
  $('show-farthest').hidden = !plan.farthestDrop;
  $('downloads').replaceChildren(...Object.entries(downloads).map(([name, blob]) => link(name, async () => save(name, await blob()))));
  // The command wrote it beside this page.
  if (carried.density !== undefined && plan.question?.capacity) $('downloads').append(element('a', {href: 'assignment.csv', download: ''}, 'assignment.csv'));
}

function listChanges(plan, moves, goTo, rows = ROWS_AT_ONCE) {
  const changes = [
    ...moves.moved.map(({to, apart}) => [to, `moved ${length(plan.space, apart, Math.round)}`]),
    ...moves.opened.map((site) => [site, 'opened']), ...moves.closed.map((site) => [site, 'closed']),
  ];
  fillTable('changes', changes.length ? ['Id', 'Place', 'Change'] : [],
    changes.slice(0, rows).map(([site, change]) => [String(site.id), link(placeOf(site), () => goTo(site.at)), change]));
  $('save-changes').onclick = () => save('changes.csv', new Blob([Papa.unparse([
    ['id', 'place', ...axesOf(plan.space), 'change'], ...changes.map(([site, change]) => [site.id, placeOf(site), ...site.at, change]),
  ], {escapeFormulae: true})]));
  Object.assign($('more-changes'), {hidden: changes.length <= rows, onclick: () => listChanges(plan, moves, goTo, 4 * rows)});
}

function describeComparison(plan, other, moves, goTo) {
  // The plan's own count is from the plan that it started from, and includes the sites that opened.
  $('movement').textContent = other ? '' : movementWords(plan);
  $('comparison').hidden = $('other-key').hidden = !other;
  if (!other) return;
  const row = (name, figure) => [name, figure(plan), figure(other)];
  fillTable('comparison-table', ['', titleOf(plan), titleOf(other)], [
    row('Depots', (it) => count(it.sites.length)),
    row('Radius', (it) => length(measureOf(it), it.radius)),
    ...(plan.cover || other.cover ? [row(plan.question?.capacity || other.question?.capacity ? 'Drops not served within it' : 'Drops beyond it', (it) => count(it.cover?.beyond.drops ?? 0))] : []),
    ...(plan.question?.capacity || other.question?.capacity ? [row('Capacity', capacityWords)] : []),
    row('Factor', (it) => factorText(it.factor)),
    row('Mean distance', (it) => (it.distances ? length(measureOf(it), it.distances.mean.value) : '–')),
    row('Greatest demand', (it) => (it.demand ? count(it.demand.greatest) : '–')),
    ...(plan.weight || other.weight ? [row('Greatest weight', (it) => (it.demand ? count(weightsOf(it).at(-1)) : '–'))] : []),
    row('Drops', (it) => count(it.drops) + (it.complete ? '' : ' (partial)')),
  ]);
  $('comparison-note').textContent = `From plan ${other.id}: ${counted(moves.moved.length, 'depot')} moved ${moves.moved.some(({apart}) => apart <= moves.threshold) ? 'by hand or ' : ''}by over ${length(plan.space, moves.threshold)}, ` +
    `${count(moves.stayed)} stayed, ${count(moves.opened.length)} opened and ${count(moves.closed.length)} closed.`;
  listChanges(plan, moves, goTo);
}
