// A plan's question, from which each score and what-if starts. A field is kept unless it is named here.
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

/** A name of each of the cluster's road maps, by its hash, which is all that a plan states. */
const roadMapNames = new Map();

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

/** The form's fields as a plan's question fills them. @param {object} plan @returns {object} */
function fieldsOfPlan(plan) {
  const question = {only: plan.only, ...plan.question};
  return {
    ...Object.fromEntries(FORM_RULES.map((name) => [name, [question[name] ?? []].flat().join(', ')])),
    roads: roadMapNames.get(question.roads) ?? question.roads ?? '',
    cover: question.cover === undefined ? '' : `${Number((100 * question.cover).toPrecision(15))}%`,
    offMap: question.offMap === 'skip', allowPartial: Boolean(question.allowPartial),
    goal: plan.kind === 'fewest' ? 'radius' : 'k', k: String(plan.k || plan.sites.length), sites: question.sites === 'drops' ? 'drops' : 'anywhere',
    radius: question.radius ? question.radius + ({time: 's', geo: 'm'}[measureOf(plan)] ?? '') : '',
  };
}

/** The rules for which the form has no field, with the plan's own sites in `fixed`. @param {object} plan @param {Set<number>} pins @returns {object} */
function otherRulesOf(plan, pins) {
  const given = plan.sites.filter((site) => isGiven(plan, site) && !pins.has(site.id));
  const others = without({...plan.question, fixed: given.length ? given : undefined}, [...FIELDS_OF_ONE_SEARCH, ...FORM_RULES, 'space', 'candidateCapacities']);
  return Object.fromEntries(Object.entries(others).filter(([name, rule]) => rule !== undefined && !USUAL_VALUES[name]?.includes(rule)));
}

/**
 * A plan's candidates, as fields of a question. It has the columns only of those that it chose, so candidates with columns are refused.
 * @param {object} plan @returns {Promise<object>}
 */
async function candidatesOf(plan) {
  const {candidateCapacities} = plan.question;
  const chosen = plan.sites.filter((site) => !isGiven(plan, site));
  if (chosen.some(({name, columns = {}}) => name || Object.keys(without(columns, candidateCapacities ? ['capacity'] : [])).length)) {
    throw new Error(`Plan ${plan.id} has the names and columns only of the candidates that it chose. Choose their file again under “My depots, candidates and area”.`);
  }
  const {points} = await tableIn(await call(`/v1/plans/${plan.id}/candidate-sites.csv`), plan.space);
  const ids = new Map(chosen.map(({at, id}) => [String(at), String(id)]));
  return {sites: points, columns: {sites: {id: points.map((at) => ids.get(String(at)) ?? '')}}, candidateCapacities};
}
