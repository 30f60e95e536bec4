// The area that each depot serves, and how full the depots are.
// oxlint-disable no-unused-vars -- the page joins its scripts into one module, and others call these.

/** Shares of a depot's capacity; and, where there is none, of the mean demand. */
const FULL_FROM = 0.98;
const NEARLY_EMPTY_BELOW = {ofCapacity: 0.1, ofMean: 0.01};

const TERRITORY_COLORS = ['#4e79a7', '#f28e2b', '#59a14f', '#e15759', '#76b7b2', '#edc948', '#b07aa1', '#9c755f', '#ff9da7', '#86bcb6', '#499894'];

/** A node draws a plan's territories when it is first asked, which by road may take minutes. */
const MAX_TERRITORY_TRIES = 60;

const demandOf = (site) => site.weight ?? site.drops;

const meanDemandOf = (plan) => (plan.weight ?? plan.drops) / plan.sites.length;

/** @returns {number|undefined} in the unit of the weights, if the plan states it */
function capacityOf(plan, site) {
  const {capacity, fixedCapacities, candidateCapacities} = plan.question ?? {};
  if (!capacity) return undefined;
  const column = Object.entries(site.columns ?? {}).find(([name]) => name.toLowerCase() === 'capacity')?.[1];
  const own = site.fixed ? fixedCapacities?.[plan.sites.indexOf(site)] : candidateCapacities && column;
  const days = String(capacity).endsWith('/day') ? plan.capacity / parseFloat(capacity) : 1;
  return (own ? days * parseFloat(own) : plan.capacity) || undefined;
}

/** @returns {string} 'full', 'empty' for one that nearly is, or nothing */
function fillOf(plan, site) {
  const [demand, capacity] = [demandOf(site), capacityOf(plan, site)];
  if (demand >= FULL_FROM * capacity) return 'full';
  return demand < (capacity ? NEARLY_EMPTY_BELOW.ofCapacity * capacity : NEARLY_EMPTY_BELOW.ofMean * meanDemandOf(plan)) ? 'empty' : '';
}

/** @param {function} isWanted whether to go on waiting @returns {Promise<Blob>} */
async function fetchTerritories(plan, isWanted = () => true) {
  for (let tries = 1; ; tries++) {
    try {
      return await (await call(`/v1/plans/${plan.id}/territories.geojson`)).blob();
    } catch (failure) {
      if (failure.status !== 503 || tries === MAX_TERRITORY_TRIES || !isWanted()) throw failure;
      await pause(RETRY_GAP_MS);
    }
  }
}

/** @param {Blob} file of `depot territories` @returns {Promise<object[]>} its features on the map */
async function territoriesIn(file, plan, projection) {
  const {issuedAt, features} = await jsonIn(file);
  if (Date.parse(issuedAt) !== Date.parse(plan.issuedAt)) throw new Error(`${file.name} does not have the territories of this plan. Write them with “depot territories”.`);
  const toMap = (point) => projection.toMap(plan.space === 'geo' ? point.toReversed() : point);
  return features.map(({geometry, properties: {site}}) => feature('MultiPolygon',
    geometry.coordinates.map((rings) => rings.map((corners) => corners.map(toMap))), {color: TERRITORY_COLORS[site % TERRITORY_COLORS.length]}));
}
