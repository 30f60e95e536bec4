// From the what-if form to the body of POST /v1/plans. The node validates the values.

const SPELLINGS = {lat: /^lat(itude)?$/, lon: /^(lon|lng|long|longitude)$/, x: /^x$/, y: /^y$/, z: /^z$/, w: /^w$/};

function fieldsOf(line) {
  return [...`${line},`.matchAll(/("(?:[^"]|"")*"|[^,]*),/g)].map(([, field]) => field.replace(/^"|"$/g, '').trim());
}

/** @param labelled whether to give objects, with the columns `id` and `name` if the file has them */
async function pointsIn(file, space, labelled) {
  const [header, ...rows] = (await file.text()).trimEnd().split(/\r?\n/).map(fieldsOf);
  const axes = axesOf(space);
  const columns = axes.map((axis) => header.findIndex((name) => SPELLINGS[axis].test(name.toLowerCase())));
  if (columns.includes(-1)) throw new Error(`${file.name} needs the columns ${axes.join(',')}.`);
  const points = rows.map((row, index) => columns.map((column) => {
    if (row.length !== header.length || !row[column] || !Number.isFinite(Number(row[column]))) {
      throw new Error(`${file.name}:${index + 2}: “${row.join(',')}” is not a point.`);
    }
    return Number(row[column]);
  }));
  const [id, name] = ['id', 'name'].map((label) => header.findIndex((it) => it.toLowerCase() === label));
  return labelled ? points.map((at, index) => depotOf(space, {at, id: rows[index][id], name: rows[index][name]})) : points;
}

const jsonIn = (file) => new Response(file).json().catch(() => Promise.reject(new Error(`${file.name} is not GeoJSON.`)));

function rangeIn(text) {
  const [first, last = first] = text.split('-').map(Number);
  if (last < first || last - first > 20_000) throw new Error(`“${text}” is not a range of partitions.`);
  return Array.from({length: last - first + 1}, (_, step) => first + step);
}

/**
 * @param pinned sites that stay, before any from a file
 * @param corners of an area drawn on the map, which takes the place of a file's
 */
async function questionIn(form, space, pinned, corners) {
  const field = form.elements;
  const points = (input, labelled) => input.files[0] && pointsIn(input.files[0], space, labelled);
  const polygons = (input) => input.files[0] && jsonIn(input.files[0]);
  const scope = {
    only: field.only.value.match(/\d+(-\d+)?/g)?.flatMap(rangeIn), within: await polygons(field.within), exclude: await polygons(field.exclude),
    ...(corners.length > 2 && {[field.drawn.value]: polygonOf(space, corners)}),
    allowPartial: field.allowPartial.checked, name: field.name.value || undefined,
  };
  const kept = [...pinned.map((site) => depotOf(space, site)), ...await points(field.fixed, true) ?? []];
  const mine = kept.length ? kept : undefined;
  if (field.goal.value === 'score') {
    if (!mine) throw new Error('Pin some depots, or choose a file under “My depots”, to score.');
    return {score: mine, ...scope};
  }
  // On a map a bare 30 would be metres; as text it is refused because it has no unit.
  const radius = (space !== 'geo' && Number(field.radius.value)) || field.radius.value;
  return {
    ...(field.goal.value === 'k' ? {k: Number(field.k.value)} : {radius}),
    seconds: Number(field.seconds.value), fresh: field.fresh.checked,
    fixed: mine, sites: await points(field.candidates) ?? field.sites.value, ...scope,
  };
}

function showFieldsOfGoal(form) {
  for (const label of form.querySelectorAll('[data-goal]')) label.hidden = label.dataset.goal !== form.elements.goal.value;
}
