// What moved between two plans.

/** Pairing by distance looks at every pair of sites, so larger plans are paired only by their ids. */
const MAX_PAIRS = 1e8;

/** Ids last from a plan to the next, but are unrelated in two that were made afresh. */
function pairsById(before, after, distance, reach) {
  const byId = new Map(before.map((site) => [site.id, site]));
  const pairs = after.filter((to) => byId.has(to.id)).map((to) => ({from: byId.get(to.id), to}));
  const near = pairs.filter(({from, to}) => distance(from.at, to.at) <= reach);
  return 2 * near.length >= pairs.length ? pairs : [];
}

/** The closest pairs first, as the planner does when it passes ids on. */
function pairsByDistance(before, after, {distance, firstAxisUnit}, reach) {
  if (before.length * after.length > MAX_PAIRS) return [];
  const near = after.flatMap((to) => before
    .filter((from) => Math.abs(from.at[0] - to.at[0]) * firstAxisUnit <= reach)
    .map((from) => ({from, to, apart: distance(from.at, to.at)}))
    .filter(({apart}) => apart <= reach));
  const taken = new Set();
  return near.sort((a, b) => a.apart - b.apart).filter(({from, to}) => !taken.has(from) && !taken.has(to) && taken.add(from).add(to));
}

/** The pairs of sites that moved by over a tenth of the radius, and the sites that stayed, opened and closed. */
function movesBetween(before, after) {
  const metric = after.space === 'geo' ? sphere : EUCLIDEAN;
  const reach = Math.min(before.radius, after.radius);
  const pairs = pairsById(before.sites, after.sites, metric.distance, reach);
  const unpaired = (sites) => {
    const paired = new Set(pairs.flatMap(({from, to}) => [from, to]));
    return sites.filter((site) => !paired.has(site));
  };
  for (const pair of pairsByDistance(unpaired(before.sites), unpaired(after.sites), metric, reach)) pairs.push(pair);
  const moved = pairs.filter(({from, to}) => metric.distance(from.at, to.at) > reach / 10);
  return {moved, stayed: pairs.length - moved.length, threshold: reach / 10, opened: unpaired(after.sites), closed: unpaired(before.sites)};
}
