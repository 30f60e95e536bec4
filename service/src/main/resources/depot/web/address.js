// The whole view, kept after the # of the page's address, so that a link, a reload and Back restore it.

const DEFAULT_SORT = '-drops';

const numbersIn = (text) => (text ? text.split(',').map(Number).filter(Number.isFinite) : []);

function readAddress() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const [view, area] = [numbersIn(fields.get('view')), numbersIn(fields.get('area'))];
  const [plan, compare, site] = ['plan', 'compare', 'site'].map((name) => numbersIn(fields.get(name))[0]);
  return {
    plan, compare, site, view: view.length === 4 ? view : undefined,
    search: fields.get('search') ?? '', sort: fields.get('sort') ?? DEFAULT_SORT, pins: new Set(numbersIn(fields.get('pins'))),
    area: Array.from({length: area.length >> 1}, (_, corner) => area.slice(2 * corner, 2 * corner + 2)),
  };
}

/** @param isStep whether Back should return to the view before this one */
function writeAddress({plan, compare, site, view, search, sort, pins, area}, isStep) {
  const fields = {
    plan, compare, site, search, sort: sort === DEFAULT_SORT ? '' : sort, pins: [...pins], area: area.flat(),
    view: view?.map((value) => Number(value.toPrecision(8))),
  };
  const text = Object.entries(fields).filter(([, value]) => String(value ?? '') !== '')
    .map(([name, value]) => `${name}=${encodeURIComponent(value).replaceAll('%2C', ',')}`).join('&');
  history[isStep ? 'pushState' : 'replaceState'](null, '', `#${text}`);
}
