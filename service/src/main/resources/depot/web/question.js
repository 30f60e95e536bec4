// From a draft to the body of POST /v1/plans. The node validates the values.

function depotsIn({points, columns}, space) {
  return points.map((at, index) => {
    const {id, name, ...others} = Object.fromEntries(Object.entries(columns).map(([column, values]) => [column, values[index]]));
    return depotOf(space, {at, id, name, columns: others});
  });
}

const jsonIn = (file) => new Response(file).json().catch(() => Promise.reject(new Error(`${file.name} is not GeoJSON.`)));

/** GeoJSON of any kind, with one more polygon. */
const joined = (area, polygon) => collection([...(area.features ?? [area]), polygon].map((it) => (it.type === 'Feature' ? it : {type: 'Feature', geometry: it})), area.crs);

function rangeIn(text, kind) {
  const [first, last = first] = text.split('-').map(Number);
  if (!/^\d+(-\d+)?$/.test(text) || last < first || last - first > 20_000) throw new Error(`“${text}” is not a range of ${kind}.`);
  return Array.from({length: last - first + 1}, (_, step) => first + step);
}

const rangesIn = (text, kind) => text.replace(/\s*[-–]\s*/g, '-').match(/[^,\s]+/g)?.flatMap((range) => rangeIn(range, kind));

/** @param pinned sites that stay, before any from a file */
async function questionIn(draft, space, pinned) {
  const {fields: field, area: corners, plan} = draft;
  const {fixed: given = [], sites: keptSites, direction, perCandidate, ...rules} = draft.kept;
  const [depots, candidates] = await Promise.all([field.fixed, field.candidates].map((file) => file && tableIn(file, space)));
  const polygons = (name) => (field[name] ? jsonIn(field[name]) : rules[name]);
  const scope = {
    only: rangesIn(field.only, 'partitions'), within: await polygons('within'), exclude: await polygons('exclude'),
    since: field.since || undefined, until: field.until || undefined, last: field.last.trim() || undefined,
    months: rangesIn(field.months, 'months'), undated: field.undated || undefined,
    cover: field.cover.trim() || undefined, leaveOut: field.leaveOut ? Number(field.leaveOut) : undefined,
    capacity: field.capacity.trim() || undefined,
    ...(field.roads.trim() && {roads: field.roads.trim(), direction, offMap: field.offMap ? 'skip' : 'refuse'}),
    allowPartial: field.allowPartial, name: field.name || undefined,
  };
  if (corners.length > 2) {
    const name = field.drawn;
    scope[name] = scope[name] ? joined(scope[name], polygonOf(space, corners)) : polygonOf(space, corners);
  }
  const kept = [...[...pinned, ...given].map((site) => depotOf(space, site)), ...(depots ? depotsIn(depots, space) : [])];
  const mine = kept.length ? kept : undefined;
  if (field.goal === 'score') {
    if (!mine) throw new Error('Pin some depots, or choose a file under “My depots”, to score.');
    return {...without(rules, FIELDS_OF_NEW_DEPOTS), score: mine, ...scope};
  }
  if (candidates && field.sites === 'drops') throw new Error('Sites stand either at drops or at the candidates of a file. Set Sites to “anywhere”, or leave the file out.');
  // On a map a bare 30 would be metres; as text it is refused because it has no unit.
  const radius = (space !== 'geo' && Number(field.radius)) || field.radius;
  const {sites = field.sites, columns, candidateCapacities} =
    candidates ? {sites: candidates.points, columns: {sites: candidates.columns}} : keptSites ? await candidatesOf(plan) : {};
  return {
    ...without(rules, field.fresh ? ['from', 'maxMoved'] : []), ...(scope.capacity && Array.isArray(sites) && {candidateCapacities, perCandidate}),
    ...(field.goal === 'k' ? {k: Number(field.k)} : {radius}),
    seconds: Number(field.seconds), fresh: field.fresh, fixed: mine, sites, columns, ...scope,
  };
}
