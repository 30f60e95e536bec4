// From the what-if form to the body of POST /v1/plans. The node validates the values.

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

/**
 * @param shown the plan whose other rules are kept
 * @param pinned sites that stay, before any from a file
 * @param corners of an area drawn on the map, which is joined with a file's or the plan's
 */
async function questionIn(form, space, shown, pinned, corners) {
  const field = form.elements;
  const [depots, candidates] = await Promise.all([field.fixed, field.candidates].map(({files: [file]}) => file && tableIn(file, space)));
  const {fixed: given = [], direction, candidateCapacities, perCandidate, ...rules} = await keptRules(shown, Boolean(candidates) || field.sites.value === 'drops');
  const polygons = (input) => (input.files[0] ? jsonIn(input.files[0]) : rules[input.name]);
  const scope = {
    only: rangesIn(field.only.value, 'partitions'), within: await polygons(field.within), exclude: await polygons(field.exclude),
    since: field.since.value || undefined, until: field.until.value || undefined, last: field.last.value.trim() || undefined,
    months: rangesIn(field.months.value, 'months'), undated: field.undated.value || undefined,
    cover: field.cover.value.trim() || undefined, leaveOut: field.leaveOut.value ? Number(field.leaveOut.value) : undefined,
    capacity: field.capacity.value.trim() || undefined,
    ...(field.roads.value.trim() && {roads: field.roads.value.trim(), direction, offMap: field.offMap.checked ? 'skip' : 'refuse'}),
    allowPartial: field.allowPartial.checked, name: field.name.value || undefined,
  };
  if (corners.length > 2) {
    const name = field.drawn.value;
    scope[name] = scope[name] ? joined(scope[name], polygonOf(space, corners)) : polygonOf(space, corners);
  }
  const kept = [...[...new Set([...pinned, ...(depots ? [] : given)])].map((site) => depotOf(space, site)), ...(depots ? depotsIn(depots, space) : [])];
  const mine = kept.length ? kept : undefined;
  if (field.goal.value === 'score') {
    if (!mine) throw new Error('Pin some depots, or choose a file under “My depots”, to score.');
    return {...without(rules, FIELDS_OF_NEW_DEPOTS), score: mine, ...scope};
  }
  // On a map a bare 30 would be metres; as text it is refused because it has no unit.
  const radius = (space !== 'geo' && Number(field.radius.value)) || field.radius.value;
  return {
    ...without(rules, field.fresh.checked ? ['from', 'maxMoved'] : []), ...(scope.capacity && {candidateCapacities}),
    ...(scope.capacity && (candidates ?? rules.sites) && {perCandidate}),
    ...(field.goal.value === 'k' ? {k: Number(field.k.value)} : {radius}),
    seconds: Number(field.seconds.value), fresh: field.fresh.checked,
    fixed: mine, sites: candidates?.points ?? rules.sites ?? field.sites.value, columns: candidates ? {sites: candidates.columns} : rules.columns, ...scope,
  };
}

/** A hidden field is disabled too, since a bad value in it would stop the form without a word. */
function showFieldsOfGoal(form) {
  for (const label of form.querySelectorAll('[data-goal]')) label.hidden = label.control.disabled = label.dataset.goal !== form.elements.goal.value;
}
