// Puts the page together: a file shows the plan embedded in it, and a node's page shows the
// cluster's plans.

const HEALTH_GAP_MS = 30_000;

// Without WebGL there is no map, but the panel still tells the whole answer.
const chart = await Chart.open().catch((failure) => {
  $('map').textContent = `This browser cannot draw the map: ${failure.message}`;
});
let shown;
let space;

function show(plan, downloads) {
  shown = plan;
  describePlan(plan, downloads, (at) => chart?.goTo(at));
  chart?.show(plan);
  compareWith(null);
}

function compareWith(other) {
  describeComparison(shown, other);
  chart?.compareWith(other);
  scrollToTop();
}

async function showServed(plan) {
  const first = !shown;
  show(plan, downloadsOf(plan));
  history.replaceState(null, '', `#plan=${plan.id}`);
  await listArchive('/v1/plans?limit=10', []);
  if (first) chart?.shade(await getJson('/v1/density'));
}

async function listArchive(path, newer) {
  const page = await getJson(path);
  const plans = [...newer, ...page.plans];
  const fetched = (plan) => getJson(`/v1/plans/${plan.id}`);
  fillTable('archive', ['Plan', 'Depots', 'Radius', 'Factor', ''], plans.map((plan) => [
    link(`${plan.id} ${plan.name ?? ''}${plan.complete ? '' : ' PARTIAL'}${plan.allPartitions === false ? ' (some partitions)' : ''}`, async () => showServed(await fetched(plan))),
    plan.kind === 'score' ? 'score' : count(plan.k), length(space, plan.radius), factorText(plan.factor),
    !shown ? '' : plan.id === shown.id ? 'shown' : link('compare', async () => compareWith(await fetched(plan))),
  ]));
  Object.assign($('older'), {hidden: !page.next, onclick: attempt(() => listArchive(page.next, plans))});
}

async function whatIf() {
  const question = await questionIn($('question'), space);
  const bar = Object.assign($('progress').firstChild, {max: question.seconds || 1, value: 0});
  const busy = (is) => {
    $('ask').disabled = is;
    $('progress').hidden = $('withdraw').hidden = !is;
  };
  $('progress-words').textContent = 'Waiting for the first draft…';
  busy(true);
  try {
    await showServed(await ask(question, (withdraw) => ($('withdraw').onclick = attempt(withdraw)), (progress) => {
      bar.value = progress.seconds ?? 0;
      if (progress.radius === undefined) return;
      $('progress-words').textContent = `So far: ${figures({...progress, space}).map((figure) => figure.join(' ').toLowerCase()).join(', ')}`;
    }));
  } finally {
    busy(false);
  }
}

async function checkHealth() {
  describeHealth(await getJson('/v1/status').catch(() => ({state: 'unreachable'})));
}

// The plan that the address names; else the schedule's; else, while that has none, the latest.
async function openingPlan() {
  const id = /^#plan=(\d+)$/.exec(location.hash)?.[1];
  if (id) return getJson(`/v1/plans/${id}`);
  const [name] = (await getJson('/v1/plans?limit=1')).scheduleNames;
  if (!name) return getJson('/v1/plans/latest');
  return getJson(`/v1/plans/latest?name=${encodeURIComponent(name)}`).catch((failure) => {
    if (failure.status !== 404) throw failure;
    return getJson('/v1/plans/latest');
  });
}

async function connect() {
  ({space} = await getJson('/v1/partitions'));
  $('login').hidden = true;
  $('live').hidden = false;
  checkHealth();
  try {
    await showServed(await openingPlan());
    $('question').elements.k.value = shown.k || 1;
  } catch (failure) {
    await listArchive('/v1/plans?limit=10', []);
    if (failure.status !== 404 || location.hash) throw failure;
    $('no-plan').hidden = false;
  }
}

$('question').onchange = () => showFieldsOfGoal($('question'));
$('stop-comparing').onclick = () => compareWith(null);
$('health-badge').onclick = () => {
  Object.assign($('health'), {open: true}).scrollIntoView();
  checkHealth();
};
$('question').onsubmit = attempt(whatIf);
$('login').onsubmit = attempt(({target}) => {
  sessionStorage.setItem('token', target.elements.token.value);
  return connect();
});

const carried = carriedJson('carried');
if (carried) {
  show(carried.plan, {'plan.json': () => new Blob([JSON.stringify(carried.plan)])});
  if (carried.density) chart?.shade(carried.density);
} else {
  await attempt(connect)();
  // A request for a token is not shown as an error.
  if (!$('login').hidden && !sessionStorage.getItem('token')) $('trouble').hidden = true;
  // A status asks every node, so only a page that someone is looking at repeats it.
  setInterval(() => document.hidden || $('live').hidden || checkHealth(), HEALTH_GAP_MS);
}
