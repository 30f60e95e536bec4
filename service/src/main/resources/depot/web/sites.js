// The table of sites, and the card of one.

const ROWS_AT_ONCE = 25;

const optional = (value, format) => (value === undefined ? '–' : format(value));

const placeOf = (site) => site.name ?? site.town ?? pointText(site.at);

/** For each column: its heading, the value by which it sorts, and its text. */
const SITE_COLUMNS = {
  id: ['Id', (site) => site.id, String],
  place: ['Place', placeOf, String],
  drops: ['Drops', (site) => site.drops, count],
  weight: ['Weight', (site) => site.weight, count],
  radius: ['Farthest', (site) => site.radius, (value, space) => length(space, value)],
  nearestDrop: ['Nearest', (site) => site.nearestDrop, (value, space) => length(space, value)],
};

/** Without case or accents, so that "sao paulo" finds São Paulo. */
const searchable = (text) => text.normalize('NFD').replace(/\p{M}/gu, '').toLowerCase();

function matchingSites(plan, search) {
  const words = searchable(search).split(/\s+/).filter(Boolean);
  return plan.sites.filter((site) => {
    const text = searchable([`#${site.id}`, site.name, site.town, isGiven(plan, site) && 'given', ...Object.values(site.columns ?? {})].filter(Boolean).join(' '));
    return words.every((word) => (/^#\d+$/.test(word) ? text.split(' ').includes(word) : text.includes(word)));
  });
}

/** @param sort a key of SITE_COLUMNS, after a minus for the greatest first */
function listSites(plan, {search, sort}, {onSort, onChoose}, rows = ROWS_AT_ONCE) {
  const sortKey = sort.replace(/^-/, '');
  const sign = sort === sortKey ? 1 : -1;
  const [, valueOf] = SITE_COLUMNS[Object.hasOwn(SITE_COLUMNS, sortKey) ? sortKey : 'id'];
  const compare = sortKey === 'place' ? new Intl.Collator().compare : (a = -1, b = -1) => a - b;
  const found = matchingTowns(plan, search);
  listTowns(plan, found, onChoose);
  const columns = Object.entries(SITE_COLUMNS).filter(([key]) => key !== 'weight' || plan.weight);
  const serving = found[0]?.isServed && !whyNotNearest(plan) ? [found[0].site] : [];
  const sites = [...new Set([...serving, ...matchingSites(plan, search).sort((a, b) => sign * compare(valueOf(a), valueOf(b)))])];
  const headings = columns.map(([key, [heading]]) => {
    const first = key === 'id' || key === 'place' ? key : `-${key}`;
    if (key !== sortKey) return link(heading, () => onSort(first));
    return link(`${heading}${sign > 0 ? '↑' : '↓'}`, () => onSort(sign > 0 ? `-${key}` : key));
  });
  fillTable('site-table', headings, sites.slice(0, rows).map((site) => columns.map(([key, [, value, format]]) => {
    const text = optional(value(site), (it) => format(it, measureOf(plan)));
    return key === 'place' ? link(isGiven(plan, site) ? `○ ${text}` : text, () => onChoose(site)) : text;
  })));
  $('site-count').textContent = `${count(Math.min(rows, sites.length))} of ${counted(sites.length, 'site')}`;
  Object.assign($('more-sites'), {hidden: sites.length <= rows, onclick: () => listSites(plan, {search, sort}, {onSort, onChoose}, 4 * rows)});
}

/** @param actions from the text of a button to what it does */
function siteCard(plan, site, actions) {
  const lines = [...siteWords(plan, site), ...Object.entries(site.columns ?? {}).map(([name, value]) => `${name}: ${value}`)];
  return element('div', {},
    element('b', {}, `Depot ${site.id}${site.name ? ` “${site.name}”` : ''}`), ' ',
    ...lines.map((line) => element('div', {}, `${line} `)),
    ...Object.entries(actions).map(([text, action]) => link(text, action)));
}
