// The whole view, kept after the # of the page's address, so that a link, a reload and Back restore it.

const DEFAULT_SORT = '-drops';

const numbersIn = (text) => (text ? text.split(',').map(Number).filter(Number.isFinite) : []);

/** A link cannot hold a file, and must not have its reader plan under a name. */
const isInAddress = (name) => name.startsWith('keep.') || (Object.hasOwn(BLANK_FIELDS, name) && name !== 'name');

/** @returns the view, and the draft without its plan, whose id is the view's `from` if it is not the shown one */
function readAddress(url = location.href) {
  const fields = new URLSearchParams(new URL(url).hash.slice(1));
  const [view, area] = [numbersIn(fields.get('view')), numbersIn(fields.get('area'))];
  const [plan, from, compare, site] = ['plan', 'from', 'compare', 'site'].map((name) => numbersIn(fields.get(name))[0]);
  const edits = [...fields].filter(([name]) => isInAddress(name)).map(([name, text]) => [name, typeof BLANK_FIELDS[name] === 'string' ? text : text === 'true']);
  return [
    {plan, from, compare, site, view: view.length === 4 ? view : undefined, search: fields.get('search') ?? '', sort: fields.get('sort') ?? DEFAULT_SORT},
    new Draft(Object.fromEntries(edits), new Set(numbersIn(fields.get('pins'))),
      Array.from({length: area.length >> 1}, (_, corner) => area.slice(2 * corner, 2 * corner + 2))),
  ];
}

/** @param isStep whether Back should return to the view before this one */
function writeAddress({plan, from, compare, site, view, search, sort}, {edits, pins, area}, isStep) {
  const fields = {
    plan, from, compare, site, search, sort: sort === DEFAULT_SORT ? '' : sort, pins: [...pins], area: area.flat(),
    view: view?.map((value) => Number(value.toPrecision(8))),
  };
  const text = [...Object.entries(fields).filter(([, value]) => String(value ?? '') !== ''), ...Object.entries(edits).filter(([name]) => isInAddress(name))]
    .map(([name, value]) => `${encodeURIComponent(name)}=${encodeURIComponent(value).replaceAll('%2C', ',')}`).join('&');
  history[isStep ? 'pushState' : 'replaceState'](null, '', `#${text}`);
}
