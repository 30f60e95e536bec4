// The shown plan's question, from which each score and what-if starts. A field is kept unless it is named here.
// oxlint-disable no-unused-vars -- the page joins its scripts into one module, and others call these.

/** These say what was to be found, and how one search went about it. */
const FIELDS_OF_ONE_SEARCH = ['k', 'radius', 'score', 'seconds', 'factor', 'threads', 'oneRound', 'fresh', 'name', 'fixedCapacities'];

/** These limit new depots, of which a score has none. */
const FIELDS_OF_NEW_DEPOTS = ['fixed', 'sites', 'candidateCapacities', 'perCandidate', 'from', 'maxMoved', 'shortenTrips', 'epsilon'];

const FORM_RULES = ['cover', 'leaveOut', 'capacity', 'only', 'since', 'until', 'months', 'undated', 'roads', 'offMap', 'allowPartial'];

const KEPT_WORDS = {
  fixed: 'given depots', sites: 'candidate sites', within: 'area', exclude: 'excluded area', from: 'starting sites', maxMoved: 'limit on moves',
  shortenTrips: 'shorter trips', direction: 'direction of the drives', perCandidate: 'depots for each candidate',
};

/** The values that a question has if it does not name the field. */
const USUAL_VALUES = {epsilon: [0.1], direction: ['from'], sites: ['anywhere', 'drops']};

/** @param {object} object @param {string[]} names @returns {object} */
const without = (object, names) => Object.fromEntries(Object.entries(object).filter(([name]) => !names.includes(name)));

/** What a score of other depots is asked with. Their own capacities are among their columns. @param {object} plan @returns {object} */
function rulesOfScore({question = {}, only, capacity}) {
  const rules = {only, ...without(question, [...FIELDS_OF_ONE_SEARCH, ...FIELDS_OF_NEW_DEPOTS])};
  // A multiple of the mean would change with the number of depots.
  return String(question.capacity).endsWith('x') ? {...rules, capacity} : rules;
}

/** What the form's fields were last filled with. */
let filled = {};

/**
 * Fills the form with a plan's question, and lists what it has no field for. A field stays as it was typed if this plan agrees with the last.
 * @param {HTMLFormElement} form @param {object} plan @param {Set<number>} pins
 */
function startFrom(form, plan, pins) {
  const field = form.elements;
  const question = {only: plan.only, ...plan.question};
  const values = {
    ...filled, ...Object.fromEntries(FORM_RULES.map((name) => [name, [question[name] ?? []].flat().join(', ')])),
    cover: question.cover === undefined ? '' : `${Number((100 * question.cover).toPrecision(15))}%`,
    offMap: question.offMap === 'skip', allowPartial: Boolean(question.allowPartial),
    ...(plan.kind !== 'score' && {goal: plan.kind === 'fewest' ? 'radius' : 'k', sites: question.sites === 'drops' ? 'drops' : 'anywhere'}),
    ...(question.radius && {radius: question.radius + ({time: 's', geo: 'm'}[measureOf(plan)] ?? '')}),
  };
  for (const [name, value] of Object.entries(values)) {
    if (value !== (filled[name] ?? '')) field[name][typeof value === 'boolean' ? 'checked' : 'value'] = value;
  }
  if (field.since.value) field.last.value = '';
  filled = values;
  showFieldsOfGoal(form);

  const given = plan.sites.filter((site) => isGiven(plan, site) && !pins.has(site.id));
  const others = without({...question, fixed: given.length ? given : undefined}, [...FIELDS_OF_ONE_SEARCH, ...FORM_RULES, 'space', 'candidateCapacities']);
  $('kept').replaceChildren(...Object.entries(others).filter(([name, rule]) => rule !== undefined && !USUAL_VALUES[name]?.includes(rule)).map(([name, rule]) =>
    element('label', {className: 'check'}, element('input', {type: 'checkbox', checked: true, value: name, rule}), ` Keep this plan's ${KEPT_WORDS[name] ?? name}`)));
}

/**
 * The listed fields that are still ticked, with the plan's own sites in `fixed`.
 * @param {object} plan @param {boolean} hasCandidates whether the form has others @returns {Promise<object>}
 */
async function keptRules(plan, hasCandidates) {
  const {sites, ...rules} = Object.fromEntries([...$('kept').querySelectorAll(':checked')].map(({value, rule}) => [value, rule]));
  if (!sites || hasCandidates) return rules;
  const {points} = await tableIn(await call(`/v1/plans/${plan.id}/candidate-sites.csv`), plan.space);
  return {...rules, sites: points, columns: {sites: columnsOfChosen(plan, points)}, candidateCapacities: plan.question.candidateCapacities};
}

/**
 * The candidates' names and other columns. A plan has only those of the candidates that it chose.
 * @param {object} plan @param {number[][]} points @returns {Object<string, string[]>}
 */
function columnsOfChosen(plan, points) {
  const rows = new Map(plan.sites.filter((site) => !isGiven(plan, site)).map(({at, id, name, columns = {}}) =>
    [String(at), {...without(columns, plan.question.candidateCapacities ? ['capacity'] : []), id: columns.id ?? String(id), ...(name && {name})}]));
  const names = new Set([...rows.values()].flatMap(Object.keys));
  return Object.fromEntries([...names].map((name) => [name, points.map((at) => rows.get(String(at))?.[name] ?? '')]));
}
