// Reads a CSV file of depots. It takes only plain files, and leaves any doubtful one to the command line.
// oxlint-disable no-unused-vars -- the page joins its scripts into one module, and others call these.

const SPELLINGS = {lat: /^lat(itude)?$/i, lon: /^(lon|lng|long|longitude)$/i, x: /^x$/i, y: /^y$/i, z: /^z$/i, w: /^w$/i};

/** A geometry beside the columns may be rounded to about 100 m. */
const GEOMETRY_TOLERANCE = 0.001;

/** @param {string[]} header @param {string[]} axes @returns {string | undefined} what is wrong with it */
function faultOfHeader(header, axes) {
  const timesNamed = (axis) => header.filter((name) => SPELLINGS[axis].test(name)).length;
  const further = {y: 'z', z: 'w'}[axes.at(-1)];
  if (axes.some((axis) => timesNamed(axis) !== 1)) return `needs the columns ${axes.join(',')}, each once`;
  if (further && timesNamed(further)) return `has the column ${further}, but the drops have only ${axes.join(',')}`;
}

/**
 * @param {string} name @param {string} field @param {number[]} xy its row's point, longitude first
 * @param {boolean} hasDecimalPoint @returns {string | undefined} why the field is in doubt
 */
function doubtOf(name, field, xy, hasDecimalPoint) {
  if (/[\r\n]/.test(field)) return 'spans lines, so a stray quote may have swallowed rows';
  if (/^capacity$/i.test(name) && !hasDecimalPoint && /^\d{1,3}\.\d{3}$/.test(field)) return 'may be in thousands; write the capacity without a separator';
  if (/^(e?wk[tb]|(the_?)?geom(etry)?)$/i.test(name) && field) {
    const point = field.match(/POINT[^(]*\(\s*(\S+)\s+([^\s)]+)/i)?.slice(1);
    if (!point?.every((value, axis) => Math.abs(value - xy[axis]) <= GEOMETRY_TOLERANCE)) return 'may not be the point that the other columns give; keep only the right one';
  }
}

/**
 * The points of a file, and its other columns, from each one's name to its values.
 * @param {File | Response} file @param {string} space @returns {Promise<{points: number[][], columns: object}>}
 */
async function tableIn(file, space) {
  const text = await file.text();
  if (text.includes('\ufffd')) throw new Error(`${file.name} is not UTF-8; save it as “CSV UTF-8”.`);
  const {data: [header = [], ...rows], errors: [error], meta} = Papa.parse(text, {skipEmptyLines: 'greedy', transform: (field) => field.trim()});
  const axes = axesOf(space);
  const fault = faultOfHeader(header, axes);
  if (fault) throw new Error(`${file.name} ${fault}.`);
  if (error) throw new Error(`${file.name}: ${error.message}.`);
  const columns = axes.map((axis) => header.findIndex((name) => SPELLINGS[axis].test(name)));
  const hasMark = (mark) => rows.some((row) => columns.some((column) => row[column]?.includes(mark)));
  const hasDecimalPoint = !hasMark(',') && (meta.delimiter === ',' || hasMark('.'));
  // A decimal comma is taken only in degrees, where it cannot be a separator of thousands.
  const number = (field) => (field ? Number(space === 'geo' ? field.replace(',', '.') : field) : NaN);
  const points = rows.map((row) => {
    const at = columns.map((column) => number(row[column]));
    if (row.length !== header.length || !at.every(Number.isFinite)) throw new Error(`${file.name}: “${row.join(',')}” is not a point.`);
    for (const [column, field] of row.entries()) {
      const doubt = doubtOf(header[column], field, space === 'geo' ? at.toReversed() : at, hasDecimalPoint);
      if (doubt) throw new Error(`${file.name}: “${field.slice(0, 80)}” in the column ${header[column]} ${doubt}.`);
    }
    return at;
  });
  const others = [...header.entries()].filter(([column, name]) => name && !columns.includes(column))
    .map(([column, name]) => [/^(id|name)$/i.test(name) ? name.toLowerCase() : name, rows.map((row) => row[column])]);
  return {points, columns: Object.fromEntries(others)};
}
