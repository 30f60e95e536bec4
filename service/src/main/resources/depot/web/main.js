// Puts the page together: a file shows the plan embedded in it, and a node's page shows the
// cluster's plans.

const HEALTH_GAP_MS = 30_000;
const HEALTH_TIMEOUT_MS = 8_000;
/** A node gives the same density for ten seconds, so the one that comes with a plan may be older than that plan. */
const DENSITY_AGAIN_MS = 11_000;
const USUAL_SCHEDULE_NAME = 'nightly';
const MAX_SITES_READ_FOR_RULES = 5_000;
const PROGRESS_TICK_MS = 200;
const WHOLE_WORLD = [[-50, -150], [65, 150]];

const carried = JSON.parse($('carried').textContent);
const isServed = !carried.plan;

let [address, draft] = readAddress();
// Before anything is awaited, so that the draft misses no input.
$('question').addEventListener('input', ({target}) => draft.take(target));

// Without WebGL there is no map, but the panel still tells the whole answer.
const chart = await Chart.open().catch((failure) => {
  $('map').textContent = `This browser cannot draw the map: ${failure.message}`;
});
let space = carried.plan?.space;
let shown;
let compared;
let densityLayer;
let densityTimer;
/** What a click on the map does: 'look', 'edit' or 'draw'. */
let tool = 'look';
/** Rises whenever the page is sent to another plan, so that a late reply for an earlier one is dropped. */
let navigations = 0;
let newestListed;

function remember(changes, isStep = false) {
  writeAddress(Object.assign(address, changes), draft, isStep);
}

// Showing plans

function show(plan, other) {
  const isFirst = !shown;
  shown = plan;
  describePlan(plan, isServed ? downloadsOf(plan) : {'plan.json': () => new Blob([JSON.stringify(plan)])}, (at) => chart?.goTo(at));
  const givenAndNew = [...Map.groupBy(plan.sites, (site) => isGiven(plan, site)).values()].map((sites) => sites.map((site) => site.at));
  // A page that was opened with no drops shows the whole world.
  if (isFirst && densityLayer?.whole.squares.length === 0) chart.takeIn(givenAndNew, straightRadius(plan));
  chart?.frame(space, givenAndNew, straightRadius(plan), carried.basemap);
  chart?.show(plan);
  compareWith(other);
  showSites();
  showDraft();
  $('no-drops').hidden = true;
  if (space === 'geo' && isFirst) loadTowns().then(() => address.search && showSites());
}

function compareWith(other) {
  compared = other;
  const moves = other && movesBetween(other, shown, draft.pins);
  describeComparison(shown, other, moves, (at) => chart?.goTo(at));
  chart?.compareWith(shown, other, moves);
  remember({compare: other?.id});
  scrollToTop();
}

function showSites() {
  $('site-search').value = address.search;
  listSites(shown, address, {
    onSort(sort) {
      remember({sort});
      showSites();
    },
    onChoose(site) {
      chart?.goTo(site.at);
      choose(site);
    },
  });
}

function choose(site) {
  const actions = !site || !isServed ? {} : {
    [draft.pins.has(site.id) ? 'Unpin' : 'Pin']: () => {
      if (!draft.pins.delete(site.id)) draft.pins.add(site.id);
      showDraft();
      choose(site);
    },
    ...(chart?.sites.length > 1 && {Remove: () => score(chart.sites.filter(({id}) => id !== site.id))}),
  };
  chart?.choose(site, site && siteCard(shown, site, actions));
  remember({site: site?.id});
}

/** Makes the form, the marks on the map and the address follow the draft. */
function showDraft() {
  const {pins, area} = draft;
  if (isServed) fillForm($('question'), draft, shown, showDraft);
  const pinned = shown?.sites.filter((site) => pins.has(site.id)).length ?? 0;
  $('pinned').hidden = $('pin-key').hidden = pinned === 0;
  $('pinned-words').textContent = `Keeps ${counted(pinned, 'pinned depot')}, beside the new ones.`;
  $('drawn').hidden = area.length < 3;
  if (shown) chart?.drawPins(pins);
  const corners = tool === 'draw' ? area : [...area, ...area.slice(0, 1)];
  if (chart?.projection) chart.draw('sketch', area.length ? [outline([corners[0], ...corners], chart.projection)] : []);
  remember({});
}

/** Shows another of the cluster's plans, with the draft that goes with it and those ids pinned, as a step that Back undoes. */
async function step(plan, next, pins, other) {
  navigations++;
  draft = Object.assign(next, {pins: new Set(pins)});
  draft.plan ??= plan;
  remember({plan: plan.id, from: draft.plan.id === plan.id ? undefined : draft.plan.id, site: undefined}, true);
  show(plan, other);
  if (plan.kind !== 'score') {
    clearTimeout(densityTimer);
    densityTimer = setTimeout(() => shade(true).catch(() => {}), DENSITY_AGAIN_MS);
  }
  await Promise.all([listArchive(), shade(plan.kind !== 'score')]);
}

/** @param again whether to fetch the density even if it is already drawn */
async function shade(again = false) {
  if (!chart || (!again && densityLayer?.whole.squares.length)) return;
  await chart.whileBusy(async () => {
    const whole = isServed ? await getJson('/v1/density') : carried.density;
    if (!whole) return;
    if (densityLayer) return densityLayer.renew(whole);
    // Without a plan, the drops say where to look. A plot with neither has no scale yet.
    const points = whole.squares.length ? whole.squares.map((square) => square.slice(0, 2)) : space === 'geo' && WHOLE_WORLD;
    if (points) chart.frame(space, [points], whole.side, carried.basemap);
    if (points) densityLayer = new DensityLayer(chart, whole, isServed && ((box) => getJson(`/v1/density?box=${encodeURIComponent(box)}`)));
  });
}

async function listArchive(path = '/v1/plans?limit=10', newer = []) {
  const page = await getJson(path);
  const plans = [...newer, ...page.plans];
  newestListed = plans[0]?.id;
  $('no-plan').textContent = plans.length ? 'There is no latest plan of all the drops. Open one from the archive, or ask for one.' : 'There is no plan yet. Ask for one below.';
  const rules = new Map(plans.map((plan) => [plan.id, element('span', {}, plan.leftOut ? ' (some drops)' : '')]));
  fillTable('archive', ['Plan', 'New depots', 'Radius', 'Factor', ''], plans.map((plan) => [
    element('span', {}, link(`${plan.id} ${plan.name ?? ''}${plan.complete ? '' : ' PARTIAL'}${plan.allPartitions ? '' : ' (some partitions)'}`,
      () => fetchPlan(plan.id).then((whole) => step(whole, draft.startingFrom(whole), []))), rules.get(plan.id)),
    plan.kind === 'score' ? 'score' : count(plan.k), length(plan.byRoad ? 'time' : space, plan.radius), factorText(plan.factor),
    !shown ? '' : plan.id === shown.id ? 'shown' : link('compare', async () => compareWith(await fetchPlan(plan.id))),
  ]));
  Object.assign($('older'), {hidden: !page.next, onclick: attempt(() => listArchive(page.next, plans))});
  nameRules(plans, rules);
}

/** Other clients publish plans too. The health panel tells of a node that does not answer. */
async function renewArchive() {
  const page = await getJson('/v1/plans?limit=1').catch(() => undefined);
  if (page && page.plans[0]?.id !== newestListed) await listArchive().catch(() => {});
}

/** By a plan's id. */
const ruleWords = new Map();

/** The list does not state a plan's rules, so each plan is read once, in the background. A row that cannot be read stays as it is. */
async function nameRules(plans, elements) {
  for (const {id, k} of plans) {
    if (!ruleWords.has(id) && k <= MAX_SITES_READ_FOR_RULES) ruleWords.set(id, getJson(`/v1/plans/${id}`).then(ruleTags, () => void ruleWords.delete(id)));
    const tags = await ruleWords.get(id);
    if (tags?.length) elements.get(id).textContent = ` (${tags.join(', ')})`;
  }
}

async function listRoadMaps() {
  const {maps} = await getJson('/v1/roads');
  for (const {hash, names} of maps) if (names.length) roadMapNames.set(hash, names[0]);
  $('road-maps').replaceChildren(...maps.flatMap(({hash, names}) => (names.length ? names : [hash])).map((value) => element('option', {value})));
  showDraft();
}

/** Any what-if becomes the latest plan, so the nightly one is preferred, even if something else schedules it. */
async function openingPlan() {
  const [name = USUAL_SCHEDULE_NAME] = (await getJson('/v1/plans?limit=1')).scheduleNames;
  const unlessAbsent = (failure) => {
    if (failure.status !== 404 && failure.status !== 410) throw failure;
  };
  // The read token may be allowed other names, and not the usual one.
  const named = await getJson(`/v1/plans/latest?name=${encodeURIComponent(name)}`).catch((failure) => {
    if (failure.status === 403) $('login').hidden = true;
    else unlessAbsent(failure);
  });
  return named ?? getJson('/v1/plans/latest').catch(unlessAbsent);
}

function withoutComparison(failure) {
  Object.assign($('trouble'), {hidden: false, textContent: `The plan to compare with cannot be shown: ${failure.message}`});
}

function withoutQuestion(failure) {
  Object.assign($('trouble'), {hidden: false, textContent: `The form lacks the candidates and other rules of the plan that was edited: ${failure.message}`});
}

/** Makes the page what its address says. */
async function followAddress() {
  const {plan: id, from, compare, site, view, search} = address;
  if (search) $('sites').open = true;
  showDraft();
  const navigation = ++navigations;
  try {
    const plan = carried.plan ?? await (id === undefined ? openingPlan() : fetchPlan(id));
    const asked = plan && isServed && from !== undefined ? await fetchPlan(from).catch(withoutQuestion) : undefined;
    const other = plan && isServed && compare !== undefined ? await fetchPlan(compare).catch(withoutComparison) : undefined;
    if (navigation !== navigations) return;
    $('no-plan').hidden = Boolean(plan);
    if (plan) {
      address.plan = plan.id;
      draft.plan = asked ?? plan;
      show(plan, other);
      choose(plan.sites.find((it) => it.id === site));
    } else {
      await shade();
    }
    if (view && chart?.projection) chart.setView(view);
  } finally {
    if (isServed) await listArchive();
  }
  await shade();
}

// Asking

async function whatIf() {
  const pinned = shown?.sites.filter((site) => draft.pins.has(site.id)) ?? [];
  $('ask').disabled = true;
  const question = await questionIn(draft, space, pinned).finally(() => {
    $('ask').disabled = false;
  });
  await awaitWhatIf({seconds: question.seconds, measure: measureOf({...question, space}), pins: pinned.length}, question);
}

/** Asks a question or, given none, goes on following the what-if that this tab asked before a reload. */
async function awaitWhatIf(running, question) {
  const {seconds, measure, pins} = running;
  const bounds = [];
  const editsAsAsked = {...draft.edits};
  let cancelled = false;
  const busy = (is) => {
    $('ask').disabled = is;
    $('progress').hidden = $('withdraw').hidden = !is;
  };
  const onAccepted = (request) => {
    sessionStorage.setItem('running', JSON.stringify({...running, request}));
    $('withdraw').onclick = attempt(() => {
      cancelled = true;
      return call(request.path, {method: 'DELETE'});
    });
  };
  const onProgress = (bound) => {
    if (bound.radius === undefined) return;
    bounds.push(bound);
    drawProgress(bounds, seconds, measure);
  };
  if (question) useTool('look');
  else onAccepted(running.request);
  $('progress-bar').max = seconds || 1;
  drawProgress(bounds, seconds, measure);
  busy(true);
  const startMillis = running.request?.askedAtMillis ?? Date.now();
  const tick = () => Object.assign($('progress-bar'), {value: (Date.now() - startMillis) / 1000});
  const ticker = setInterval(tick, PROGRESS_TICK_MS);
  tick();
  $('progress').scrollIntoView({block: 'nearest'});
  try {
    const answer = question ? ask(question, onAccepted, onProgress) : follow(running.request, onProgress);
    const plan = await answer.finally(() => sessionStorage.removeItem('running'));
    // The next what-if would otherwise take this plan's place under the name.
    delete draft.edits.name;
    const editedSince = Object.keys(draft.edits).filter((name) => draft.edits[name] !== editsAsAsked[name]);
    // A plan holds all of its question but the columns of the candidates; a score holds no rule for new depots.
    const next = plan.kind === 'score' ? draft : draft.startingFrom(plan, ['candidates', ...editedSince]);
    // Given depots come first and in their order, and the pinned ones first among them.
    await step(plan, next, plan.sites.slice(0, pins).map((site) => site.id));
  } catch (failure) {
    if (failure.body?.plan) await listArchive();
    failure.message = failure.message.replace(/Say --undated.*/, 'Say under “Dates” whether drops without a date count.')
      .replace(/, such as \[a position[^\]]*]/, ', such as one').replace('with --off-map skip', 'by the box under “By road”');
    if (!cancelled || failure.status !== 410) throw failure;
  } finally {
    clearInterval(ticker);
    busy(false);
  }
}

/** The sites that were moved or added since the plan that is shown. They are pinned with the step to their score, so that Back unpins them. */
const edited = [];

/** The sites of the score that is awaited. One that was added has a negative id until the cluster numbers it. */
let lastEdit = [];

/** A run of edits is compared with the plan from which it began. */
const scorer = new Scorer(attempt((plan) => {
  // A score has its sites in the order in which they were given.
  const ids = new Map(lastEdit.map((site, index) => [site.id, plan.sites[index].id]));
  // A score does not tell given depots from others, so they go on as pinned ones.
  const given = shown === draft.plan ? draft.kept.fixed ?? [] : [];
  const pins = [...given.map((site) => site.id), ...draft.pins, ...edited.splice(0)].filter((id) => ids.has(id)).map((id) => ids.get(id));
  const next = Object.assign(new Draft({...draft.edits, 'keep.fixed': false}, draft.pins, draft.area), {plan: draft.plan});
  return step(plan, next, pins, shown.kind === 'score' && compared ? compared : shown);
}));

/** Shows edited sites at once, and their score when it comes. */
async function score(sites, pin) {
  if (pin !== undefined) edited.push(pin);
  lastEdit = sites;
  choose(null);
  chart.drawSites(sites);
  await scorer.score(shown, sites).catch((failure) => {
    edited.length = 0;
    chart.drawSites(shown.sites);
    throw failure;
  });
}

const TOOL_HINTS = {
  look: '',
  edit: 'Drag a depot to move it, click one to pin or remove it, or click elsewhere to add one. Back undoes a step.',
  draw: 'Click each corner, then the button again. The next what-if uses the area.',
};

function useTool(name) {
  tool = name;
  for (const button of $('tools').querySelectorAll('button')) button.ariaPressed = String(button.value === name);
  Object.assign($('tool-hint'), {hidden: name === 'look', textContent: TOOL_HINTS[name]});
  if (chart) chart.map.getCanvas().style.cursor = name === 'look' ? '' : 'crosshair';
  if (name === 'draw') draft.area = [];
  showDraft();
}

function chooseDepotOf(town) {
  const {site} = depotOfTown(shown, town);
  if (!chart.map.getBounds().contains(sphere.toMap(site.at))) chart.goTo(site.at);
  remember({search: `${town.name} ${town.region}`});
  $('sites').open = true;
  showSites();
  choose(site);
}

async function clickMap(event) {
  if (tool === 'draw') {
    draft.area.push(chart.pointAt(event));
    return showDraft();
  }
  const site = shown && chart.siteNear(event.point);
  const town = shown && !site && tool === 'look' && chart.townAt(event.point);
  if (town) return chooseDepotOf(town);
  if (site || tool === 'look' || !shown || !isFlat(shown) || chart.popup.isOpen()) return choose(site);
  const id = [...edited, ...chart.sites.map((it) => it.id)].reduce((least, it) => Math.min(least, it), 0) - 1;
  await score([...chart.sites, {id, at: chart.pointAt(event)}], id);
}

async function checkHealth() {
  await getJson('/v1/status', {signal: AbortSignal.timeout(HEALTH_TIMEOUT_MS)}).then(describeHealth, describeSilence);
}

async function connect() {
  ({space} = await getJson('/v1/partitions'));
  $('login').hidden = true;
  $('live').hidden = false;
  $('sign-out').hidden = !storedToken();
  $('tools').hidden = !chart;
  checkHealth();
  await followAddress();
  // The field takes any name without the list.
  if (space === 'geo') listRoadMaps().catch(() => {});
}

/** A page that is opened during an outage fills itself once that is over. */
async function connectWhenPossible() {
  await connect().catch((failure) => {
    if (failure.status === NO_ANSWER || failure.status >= 500) setTimeout(() => shown || attempt(connectWhenPossible)(), RETRY_GAP_MS);
    throw failure;
  });
  const running = JSON.parse(sessionStorage.getItem('running'));
  if (running && !$('ask').disabled) attempt(() => awaitWhatIf(running))();
}

// Events

if (chart) {
  chart.map.on('click', attempt(clickMap));
  chart.map.on('moveend', () => chart.projection && remember({view: chart.view()}));
  chart.popup.on('close', () => {
    chart.draw('chosen', []);
    remember({site: undefined});
  });
  allowDragging(chart, () => tool === 'edit' && shown, (site, at) =>
    attempt(() => score(chart.sites.map((it) => (it.id === site.id ? {...it, at} : it)), site.id))());
}
$('tools').onclick = ({target}) => target.value && useTool(target.value === tool ? 'look' : target.value);
$('site-search').oninput = ({target}) => {
  remember({search: target.value});
  showSites();
};
$('unpin').onclick = () => {
  draft.pins.clear();
  showDraft();
};
$('clear-area').onclick = () => {
  draft.area = [];
  showDraft();
};
$('question').oninput = showDraft;
// The browser cannot point at a bad field in a closed section, and would stop the form without a word.
$('question').addEventListener('invalid', ({target}) => target.closest('details')?.setAttribute('open', ''), true);
$('question').onsubmit = attempt(whatIf);
$('stop-comparing').onclick = () => compareWith(undefined);
$('health-badge').onclick = async () => {
  Object.assign($('health'), {open: true}).scrollIntoView();
  await checkHealth();
  $('health').scrollIntoView();
};
$('login').onsubmit = attempt(({target}) => {
  sessionStorage.setItem('token', target.elements.token.value);
  return connectWhenPossible();
});
$('sign-out').onclick = () => {
  sessionStorage.clear();
  location.reload();
};
$('own-url').textContent = location.origin;
addEventListener('hashchange', attempt(({newURL}) => {
  // The page may have written its own address since, as it does when the map stops moving.
  [address, draft] = readAddress(newURL);
  return followAddress();
}));

await attempt(isServed ? connectWhenPossible : followAddress)();
if (isServed) {
  // A request for a token is not shown as an error.
  if (!$('login').hidden && !storedToken()) $('trouble').hidden = true;
  // A status asks every node, so only a page that someone is looking at repeats it.
  setInterval(() => document.hidden || $('live').hidden || Promise.all([checkHealth(), renewArchive()]), HEALTH_GAP_MS);
}
