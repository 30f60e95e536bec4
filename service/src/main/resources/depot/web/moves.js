// What moved between two plans.

/** Pairing by distance looks at every pair of sites, so larger plans are paired only where near sites have the same id. */
const MAX_PAIRS = 1e8;

function pairsById(before, after) {
  const byId = new Map(before.map((site) => [site.id, site]));
  return after.filter((to) => byId.has(to.id)).map((to) => ({from: byId.get(to.id), to}));
}

/**
 * Two lists of depots may use the same ids for unrelated sites, so an id alone pairs only sites that were dragged:
 * one of the plans is then a score, in which at least half of the sites with a common id are pinned, or stand where they did.
 */
function draggedPairs(before, after, pins) {
  const pairs = before.kind === 'score' || after.kind === 'score' ? pairsById(before.sites, after.sites) : [];
  return 2 * pairs.filter(({from, to}) => pins.has(to.id) || String(from.at) === String(to.at)).length >= pairs.length ? pairs : [];
}

/** The closest pairs first, as the planner does when it passes ids on. */
function pairsByDistance(before, after, {distance, firstAxisUnit}, reach) {
  if (before.length * after.length > MAX_PAIRS) return pairsById(before, after).filter(({from, to}) => distance(from.at, to.at) <= reach);
  const near = after.flatMap((to) => before
    .filter((from) => Math.abs(from.at[0] - to.at[0]) * firstAxisUnit <= reach)
    .map((from) => ({from, to, apart: distance(from.at, to.at)}))
    .filter(({apart}) => apart <= reach));
  const taken = new Set();
  return near.sort((a, b) => a.apart - b.apart).filter(({from, to}) => !taken.has(from) && !taken.has(to) && taken.add(from).add(to));
}

/** The pairs of sites that were dragged, or moved by over a tenth of the radius, the farthest first, and the sites that stayed, opened and closed. */
function movesBetween(before, after, pins) {
  const metric = after.space === 'geo' ? sphere : EUCLIDEAN;
  const reach = Math.min(straightRadius(before), straightRadius(after));
  const pairs = draggedPairs(before, after, pins);
  const pairedById = pairs.length;
  const unpaired = (sites) => {
    const paired = new Set(pairs.flatMap(({from, to}) => [from, to]));
    return sites.filter((site) => !paired.has(site));
  };
  for (const pair of pairsByDistance(unpaired(before.sites), unpaired(after.sites), metric, reach)) pairs.push(pair);
  const moved = pairs.map((pair, index) => ({...pair, apart: metric.distance(pair.from.at, pair.to.at), byHand: index < pairedById && pins.has(pair.to.id)}))
    .filter(({apart, byHand}) => apart > (byHand ? 0 : reach / 10)).sort((a, b) => b.apart - a.apart);
  return {moved, stayed: pairs.length - moved.length, threshold: reach / 10, opened: unpaired(after.sites), closed: unpaired(before.sites)};
}
