// The bundled towns, and the depot that is nearest to one.
// oxlint-disable no-unused-vars -- the page joins its scripts into one module, and others call these.

const TOWNS_AT_ONCE = 5;

/** Of the many towns whose names begin alike, only the most populous are measured. */
const MAX_TOWNS_MEASURED = 60;

const US_STATES = {
  AL: 'Alabama', AK: 'Alaska', AZ: 'Arizona', AR: 'Arkansas', CA: 'California', CO: 'Colorado', CT: 'Connecticut',
  DE: 'Delaware', DC: 'District of Columbia', FL: 'Florida', GA: 'Georgia', HI: 'Hawaii', ID: 'Idaho', IL: 'Illinois',
  IN: 'Indiana', IA: 'Iowa', KS: 'Kansas', KY: 'Kentucky', LA: 'Louisiana', ME: 'Maine', MD: 'Maryland',
  MA: 'Massachusetts', MI: 'Michigan', MN: 'Minnesota', MS: 'Mississippi', MO: 'Missouri', MT: 'Montana', NE: 'Nebraska',
  NV: 'Nevada', NH: 'New Hampshire', NJ: 'New Jersey', NM: 'New Mexico', NY: 'New York', NC: 'North Carolina', ND: 'North Dakota',
  OH: 'Ohio', OK: 'Oklahoma', OR: 'Oregon', PA: 'Pennsylvania', RI: 'Rhode Island', SC: 'South Carolina', SD: 'South Dakota',
  TN: 'Tennessee', TX: 'Texas', UT: 'Utah', VT: 'Vermont', VA: 'Virginia', WA: 'Washington', WV: 'West Virginia',
  WI: 'Wisconsin', WY: 'Wyoming',
};

const COUNTRIES = new Intl.DisplayNames('en', {type: 'region'});

/** The most populous first. Empty until they are loaded. */
let towns = [];
let townsLoaded;

function loadTowns() {
  return townsLoaded ??= unzipped('towns').text().then((table) => {
    towns = table.trimEnd().split('\n').slice(1).map((line) => {
      const [lat, lon, population, name, region] = line.split('\t');
      return {at: [Number(lat), Number(lon)], population: Number(population), name, region};
    });
  });
}

/** Words with one space after each, so that "st louis" and "Saint Louis" find St. Louis. */
const townWords = (text) => `${searchable(text).replace(/\bd\.c\b/g, 'dc').replace(/[^\p{L}\p{N}]+/gu, ' ').replace(/\bsaint\b/g, 'st').trim()} `;

/** A town with its nearest depot in a straight line, and whether that is within the plan's radius. */
function depotOfTown(plan, town) {
  const {site, apart} = plan.sites.reduce((best, other) => {
    const distance = sphere.distance(town.at, other.at);
    return distance < best.apart ? {site: other, apart: distance} : best;
  }, {apart: Infinity});
  return {town, site, apart, isServed: apart <= straightRadius(plan)};
}

/** A town's name, followed by each way to write its state or country. */
function spellingsOf(town) {
  const [country, state] = town.region.split('-');
  const regions = state ? [`${state} USA`, `${US_STATES[state]} USA`, `${US_STATES[state]} ${COUNTRIES.of(country)}`] : [COUNTRIES.of(country)];
  return town.spellings ??= [town.region, ...regions].map((region) => townWords(`${town.name} ${region}`));
}

/** Why a town may not be served by the depot that is nearest in a straight line; empty if it is. */
function whyNotNearest(plan) {
  return (plan.roads && 'By road') || (plan.question?.capacity && 'Under the capacities') || '';
}

/** The towns whose name and region begin with a search: those that it names in full first, and of those the ones that the plan serves. */
function matchingTowns(plan, search) {
  const words = townWords(search);
  if (plan.space !== 'geo' || words.length < 3 || search.includes('#')) return [];
  const beginsWith = (text) => (town) => spellingsOf(town).some((spelling) => spelling.startsWith(text));
  const isWhole = beginsWith(words);
  const mayMatch = (town) => (town.words ??= townWords(town.name)).startsWith(words.trim()) || words.startsWith(town.words);
  const begun = towns.filter(mayMatch).filter(beginsWith(words.trim()));
  return begun.sort((a, b) => isWhole(b) - isWhole(a)).slice(0, MAX_TOWNS_MEASURED)
    .map((town) => depotOfTown(plan, town))
    .sort((a, b) => isWhole(b.town) - isWhole(a.town) || b.isServed - a.isServed).slice(0, TOWNS_AT_ONCE);
}

function listTowns(plan, found, onChoose) {
  fillTable('town-table', found.length ? ['Town', 'Nearest depot', 'In a straight line'] : [], found.map(({town, site, apart, isServed}) => [
    `${town.name} (${town.region})`, link(site.name ? `#${site.id} ${site.name}` : `#${site.id}`, () => onChoose(site)),
    length('geo', apart) + (isServed || plan.roads ? '' : ', beyond the radius'),
  ]));
  if (found.length && whyNotNearest(plan)) $('town-table').createCaption().textContent = `${whyNotNearest(plan)}, other depots than the nearest may serve a town.`;
}
